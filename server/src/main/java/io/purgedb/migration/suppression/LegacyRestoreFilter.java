package io.purgedb.migration.suppression;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.migration.LegacyOrders;
import io.purgedb.model.Document;
import io.purgedb.model.Edit;
import io.purgedb.model.HiddenIds;
import io.purgedb.model.RegistryRecords;
import io.purgedb.model.RestoreMerge;
import io.purgedb.model.Revision;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Applies the orders of 0.3.0 and 0.4.0 that followed a backup to its documents. */
public final class LegacyRestoreFilter {
  private LegacyRestoreFilter() {}

  /** Returns {@code states} in the same order, without the leaves of the erased documents. */
  public static CompletableFuture<List<Document>> applyOrders(
      LegacySuppression suppression, int backupNumber, List<Document> states) {
    // The cover of an order by ids misses only a document that another cluster re-created.
    List<Document> recreatedStates =
        states.stream()
            .filter(state -> !HiddenIds.isHidden(state.id()))
            .filter(state -> state.leaves().stream().anyMatch(leaf -> leaf.epoch() > 0))
            .toList();
    return suppression
        .findErasedKeys(Math.abs(backupNumber), recreatedStates)
        .thenCombine(
            suppression.findSuppressedRevisions(Math.max(backupNumber, 0), states),
            (erasedKeys, revisionsByState) -> {
              List<Document> results = new ArrayList<>(states);
              for (int index = 0; index < states.size(); index++) {
                Document state = states.get(index);
                List<Revision> revisions = revisionsByState.get(index);
                if (!revisions.isEmpty()) {
                  results.set(
                      index,
                      RestoreMerge.suppressLeaves(
                          state, leaf -> revisions.contains(leaf.revision())));
                } else if (erasedKeys.contains(state.key())) {
                  results.set(index, state.withLeaves(new ArrayList<>()));
                }
              }
              return results;
            });
  }

  /**
   * Returns the states that apply each unfinished order by ids among {@code entries} to the backups
   * that began before it. Such an order resumes with the epochs of its own cluster.
   */
  public static List<Document> createUnfinishedOrderStates(
      DatabaseInfo staging, List<Document> entries) {
    return entries.stream()
        .filter(RegistryRecords::isErasureRecord)
        .flatMap(entry -> entry.leaves().stream())
        .flatMap(
            leaf -> LegacyOrders.findIdOrder(leaf.content().body(), staging::computeKey).stream())
        .flatMap(
            order -> {
              int lastNumber =
                  LegacySuppression.computeNumber(order.creationTime().minusSeconds(1));
              return order.keys().stream()
                  .map(
                      key ->
                          new Edit.PurgeAll(
                              LegacySuppression.createErasedIdCounter(key), lastNumber - 1));
            })
        .map(edit -> SuppressionRecords.createState(staging, edit))
        .toList();
  }

  /**
   * Returns the number for a backup of format 1 or 2, which has none. It is negative, because such
   * a file precedes every suppression entry, and only {@code time} orders it among orders by ids.
   */
  public static int computeMissingNumber(Instant time) {
    return -LegacySuppression.computeNumber(time);
  }
}
