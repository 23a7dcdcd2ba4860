package io.purgedb.index.view;

import io.purgedb.model.Partition;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The first rows or groups of {@code ranges}, one range after the other, in one copy.
 *
 * @param groupLevel the number of elements of an array key that identify a group; 0 for one group
 *     in each range, or {@link #NO_REDUCTION}
 * @param maxBytes the size after which no further row starts
 * @param mayBlockReads whether a legal hold may block the reads of a document in the view
 * @param defersLargeValues whether a value above {@code maxBytes} is replaced by its size; see
 *     {@link ViewRow#deferValue}
 * @param resumedRowCount the rows to skip among those with the key and the id at which the first
 *     range starts
 */
public record ViewRequest(
    long indexId,
    @Nullable Partition partition,
    List<ViewRange> ranges,
    boolean isDescending,
    int groupLevel,
    int maxRowCount,
    int maxBytes,
    boolean mayBlockReads,
    boolean defersLargeValues,
    int resumedRowCount) {
  public static final int NO_REDUCTION = -1;

  /** Returns the request for the value of {@code deferred}, which was the first row. */
  public ViewRequest createRequestThrough(ViewRow deferred) {
    List<ViewRange> leadingRanges = new ArrayList<>(ranges.subList(0, deferred.rangeIndex()));
    leadingRanges.add(
        ranges.get(deferred.rangeIndex()).endAfter(deferred.position(), isDescending));
    return new ViewRequest(
        indexId,
        partition,
        leadingRanges,
        isDescending,
        groupLevel,
        1,
        maxBytes,
        mayBlockReads,
        /* defersLargeValues= */ false,
        resumedRowCount);
  }
}
