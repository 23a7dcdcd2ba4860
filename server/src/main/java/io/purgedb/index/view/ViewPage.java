package io.purgedb.index.view;

import java.util.Comparator;
import java.util.List;

/**
 * The answer to a {@link ViewRequest} from a set of shards.
 *
 * @param rows in scan order, without a gap. A group has one for each shard
 * @param isComplete whether no row follows
 * @param totalRowCount the rows of the view or of its partition
 * @param offset those of them that precede the first range in scan order
 */
public record ViewPage(List<ViewRow> rows, boolean isComplete, long totalRowCount, long offset) {
  /** Combines pages of disjoint shards. Rows past the end of an incomplete page are left out. */
  public static ViewPage mergePages(List<ViewPage> pages, boolean isDescending) {
    Comparator<ViewRow> order = ViewRow.getScanOrder(isDescending);
    ViewRow boundary =
        pages.stream()
            .filter(page -> !page.isComplete)
            .map(page -> page.rows.getLast())
            .min(order)
            .orElse(null);
    return new ViewPage(
        pages.stream()
            .flatMap(page -> page.rows.stream())
            .filter(row -> boundary == null || order.compare(row, boundary) <= 0)
            .sorted(order)
            .toList(),
        boundary == null,
        pages.stream().mapToLong(ViewPage::totalRowCount).sum(),
        pages.stream().mapToLong(ViewPage::offset).sum());
  }

  /** Returns an incomplete page of {@code leadingRows}. */
  public ViewPage withLeadingRows(List<ViewRow> leadingRows) {
    return new ViewPage(leadingRows, false, totalRowCount, offset);
  }
}
