package io.purgedb.coordinator.suppression;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.query.QueryService;
import io.purgedb.runtime.EventLoop;
import io.purgedb.selector.Selector;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Separates the writes before a selector order from those after it. The order takes a new number
 * from the counter of {@link BackupNumbers}, and raises the fence of every shard to it. A
 * coordinator learns a number only from a fence, so no earlier write has this one. Thread-safe.
 */
public final class FenceRaiser {
  /** The orders that have read the same counter value share one raise. */
  private record RaiseKey(long databaseId, int previousNumber) {}

  private final EventLoop loop;
  private final Map<RaiseKey, CompletableFuture<Integer>> pendingRaises = new HashMap<>();

  public FenceRaiser(EventLoop loop) {
    this.loop = loop;
  }

  /**
   * Call it after the scan that ended at {@code since}, and after the last write of the order's
   * entry, so that each external revision with the new number was tested against that entry.
   */
  public CompletableFuture<ScanPosition> raiseFences(
      QueryService queries, DatabaseInfo database, Selector selector, String since) {
    SuppressionRecords records =
        new SuppressionRecords(loop, queries.getDocumentService(), database);
    return BackupNumbers.readNumber(records)
        .thenComposeAsync(previous -> joinRaise(queries, records, previous), loop)
        .thenCombine(
            HistoryGap.readGaps(records),
            (number, gaps) ->
                new ScanPosition(
                    SuppressionEntries.computeEntryId(database, selector),
                    since,
                    number,
                    gaps.size()));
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
