package io.purgedb.coordinator.suppression;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.query.QueryService;
import io.purgedb.model.Edit;
import io.purgedb.runtime.EventLoop;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Separates the writes before a selector order from those after it. The order takes a new number
 * from the counter of {@link BackupNumbers}, and raises the fence of every shard to it. A
 * coordinator learns a number only from a fence, so no earlier write has this one. Thread-safe.
 */
public final class FenceRaiser {
  /** The orders that have read the same counter value share one raise. */
  private record RaiseKey(long databaseId, int previousNumber) {}

  private static final byte[] SELECTOR_FENCE_ID = SuppressionRecords.createId("selector_fence");

  private final EventLoop loop;
  private final Map<RaiseKey, CompletableFuture<Integer>> pendingRaises = new HashMap<>();

  public FenceRaiser(EventLoop loop) {
    this.loop = loop;
  }

  /**
   * Call it after the scan that ended at {@code since}, and after the last write of the order's
   * entry, so that each external revision with the new number was tested against that entry. The
   * number exceeds {@code entryNumber}.
   */
  public CompletableFuture<ScanPosition> raiseFences(
      QueryService queries,
      DatabaseInfo database,
      @Nullable String entryId,
      String since,
      int entryNumber) {
    SuppressionRecords records =
        new SuppressionRecords(loop, queries.getDocumentService(), database);
    return BackupNumbers.readNumber(records)
        .thenComposeAsync(
            previous -> joinRaise(queries, records, Math.max(previous, entryNumber)), loop)
        .thenCompose(
            number ->
                entryId != null
                    ? CompletableFuture.completedFuture(number)
                    : records
                        .documents()
                        .edit(database, new Edit.PurgeAll(SELECTOR_FENCE_ID, number - 1))
                        .thenApply(_ -> number))
        .thenCombine(
            HistoryGap.readGaps(records),
            (number, gaps) -> new ScanPosition(entryId, since, number, gaps.size()));
  }

  /** Gives the writes of a restored or re-created database a number above that of every order. */
  public CompletableFuture<?> raiseFencesToCounter(QueryService queries, DatabaseInfo database) {
    return BackupNumbers.readNumber(
            new SuppressionRecords(loop, queries.getDocumentService(), database))
        .thenCompose(number -> queries.raiseFences(database, number));
  }

  /** Returns the highest fence number of an order without a suppression entry, or 0. */
  static CompletableFuture<Integer> readSelectorFence(SuppressionRecords records) {
    return records.readCounter(SELECTOR_FENCE_ID);
  }

  private CompletableFuture<Integer> joinRaise(
      QueryService queries, SuppressionRecords records, int previousNumber) {
    RaiseKey key = new RaiseKey(records.database().id(), previousNumber);
    CompletableFuture<Integer> raise =
        pendingRaises.computeIfAbsent(
            key,
            _ ->
                BackupNumbers.allocatePacedNumber(records, previousNumber)
                    .thenCompose(
                        number ->
                            queries
                                .raiseFences(records.database(), number)
                                .thenApply(_ -> number)));
    return raise.whenCompleteAsync((_, _) -> pendingRaises.remove(key, raise), loop);
  }
}
