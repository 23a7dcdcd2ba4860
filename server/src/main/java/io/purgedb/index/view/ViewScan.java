package io.purgedb.index.view;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.index.segment.RegionReader;
import io.purgedb.index.view.ReductionPlan.Reduction;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Partition;
import io.purgedb.script.ScriptResult;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Merges the parts of one copy's view into one page, on any thread. */
final class ViewScan {
  private final ViewRequest request;
  private final List<PartCursor> cursors;

  /** Is null if no reduction needs more than the number of its rows. */
  private final @Nullable ReductionPlan plan;

  private final List<ViewRow> rows = new ArrayList<>();
  private long sizeBytes;
  private int remainingSkipCount;

  ViewScan(
      ViewRequest request, List<PartRows> parts, RegionReader regions, @Nullable Reducer reducer) {
    this.request = request;
    this.remainingSkipCount = request.resumedRowCount();
    this.cursors = parts.stream().map(part -> new PartCursor(part, regions, request)).toList();
    this.plan =
        reducer == null || reducer == BuiltInReducer.COUNT ? null : new ReductionPlan(reducer);
  }

  /**
   * Throws if the map function failed on a document of the request's partition, or skipped one
   * because of a failure. Returns nothing if it skipped one, although no failure remains.
   *
   * @param unreadableIds documents whose rows the caller omits, so that their failures do not count
   */
  Optional<ViewPage> readPage(Set<String> unreadableIds) throws IOException {
    byte[] failure = findFailure(unreadableIds);
    if (failure != null) {
      throw new MapFailureException(ViewTerms.getFailedId(failure), createError(failure));
    }
    Partition partition = request.partition();
    byte[] skippedPrefix =
        ViewTerms.createSkippedTerm(partition == null ? new byte[0] : partition.getLowerBound());
    if (findLiveTerm(skippedPrefix, _ -> true) != null) {
      failure = findFailure(Set.of());
      if (failure == null) {
        return Optional.empty();
      }
      throw createError(failure);
    }
    long totalRowCount = 0;
    long offset = 0;
    ViewRange first = request.ranges().getFirst();
    for (PartCursor cursor : cursors) {
      totalRowCount += cursor.countRows(ViewRange.ALL);
      offset +=
          cursor.countRows(
              request.isDescending()
                  ? new ViewRange(first.upper(), ViewRange.ALL.upper())
                  : new ViewRange(ViewRange.ALL.lower(), first.lower()));
    }
    boolean isComplete = scanRanges();
    if (plan != null) {
      plan.computePending();
    }
    return Optional.of(endAtLargeValue(new ViewPage(rows, isComplete, totalRowCount, offset)));
  }

  private byte @Nullable [] findFailure(Set<String> ignoredIds) throws IOException {
    Partition partition = request.partition();
    return findLiveTerm(
        new byte[] {ViewTerms.FAILURE_NAMESPACE},
        term -> {
          String id = ViewTerms.getFailedId(term);
          return !ignoredIds.contains(id)
              && (partition == null || partition.containsId(id.getBytes(UTF_8)));
        });
  }

  private DatabaseException createError(byte[] failureTerm) {
    return ScriptResult.createError(ViewTerms.describeFailure(failureTerm, request));
  }

  /** A merge of such pages keeps the large value of only one row or group. */
  private ViewPage endAtLargeValue(ViewPage page) {
    for (int index = 0; index < rows.size(); index++) {
      ViewRow row = rows.get(index);
      if (row.value().length > request.maxBytes()) {
        List<ViewRow> leadingRows = new ArrayList<>(rows.subList(0, index));
        leadingRows.add(request.defersLargeValues() ? row.deferValue() : row);
        return page.withLeadingRows(leadingRows);
      }
    }
    return page;
  }

  private byte @Nullable [] findLiveTerm(byte[] prefix, Predicate<byte[]> filter)
      throws IOException {
    for (PartCursor cursor : cursors) {
      byte[] term = cursor.findLiveTerm(prefix, filter);
      if (term != null) {
        return term;
      }
    }
    return null;
  }

  private boolean scanRanges() throws IOException {
    PriorityQueue<PartCursor> queue =
        new PriorityQueue<>(
            Comparator.comparing(
                ViewScan::getNextRow, ViewRow.getScanOrder(request.isDescending())));
    for (int index = 0; index < request.ranges().size(); index++) {
      for (PartCursor cursor : cursors) {
        cursor.openRange(index, request.ranges().get(index));
        queueCursor(queue, cursor);
      }
      while (!queue.isEmpty()) {
        if (rows.size() >= request.maxRowCount() || sizeBytes >= request.maxBytes()) {
          return false;
        }
        if (request.groupLevel() == ViewRequest.NO_REDUCTION) {
          PartCursor cursor = queue.remove();
          if (!trySkipRow(getNextRow(cursor))) {
            addRow(getNextRow(cursor));
          }
          cursor.skipRow();
          queueCursor(queue, cursor);
        } else {
          addGroup(queue);
        }
      }
    }
    return true;
  }

  /** Returns whether {@code row} is one of the {@link ViewRequest#resumedRowCount}. */
  private boolean trySkipRow(ViewRow row) {
    boolean isSkipped =
        remainingSkipCount > 0
            && row.rangeIndex() == 0
            && request
                .ranges()
                .getFirst()
                .startsWith(ViewTerms.createEqualRange(row), request.isDescending());
    remainingSkipCount = isSkipped ? remainingSkipCount - 1 : 0;
    return isSkipped;
  }

  private void addGroup(PriorityQueue<PartCursor> queue) throws IOException {
    ViewRow group = ViewTerms.createGroup(getNextRow(queue.element()), request.groupLevel());
    List<Reduction> reductions = new ArrayList<>();
    while (!queue.isEmpty() && isInGroup(getNextRow(queue.element()), group)) {
      PartCursor cursor = queue.remove();
      reductions.add(cursor.reduceGroup(ViewRange.createForPrefix(group.position()), plan));
      if (plan != null) {
        plan.combineIfLarge(reductions);
      }
      queueCursor(queue, cursor);
    }
    int rowIndex = rows.size();
    addRow(group);
    CompletableFuture<byte[]> reduction =
        plan == null
            ? completedFuture(addCounts(reductions))
            : plan.combineReductions(reductions).value();
    reduction.thenAccept(
        value -> {
          rows.set(rowIndex, group.withValue(value));
          sizeBytes += value.length;
        });
  }

  private static byte[] addCounts(List<Reduction> counts) {
    long total =
        counts.stream()
            .mapToLong(count -> Long.parseLong(new String(count.value().resultNow(), UTF_8)))
            .sum();
    return Long.toString(total).getBytes(UTF_8);
  }

  private void addRow(ViewRow row) {
    rows.add(row);
    sizeBytes += row.getSizeBytes();
  }

  private static boolean isInGroup(ViewRow row, ViewRow group) {
    return Arrays.mismatch(row.position(), group.position()) == group.position().length;
  }

  private static void queueCursor(PriorityQueue<PartCursor> queue, PartCursor cursor) {
    if (cursor.peekRow() != null) {
      queue.add(cursor);
    }
  }

  private static ViewRow getNextRow(PartCursor cursor) {
    return Objects.requireNonNull(cursor.peekRow());
  }
}
