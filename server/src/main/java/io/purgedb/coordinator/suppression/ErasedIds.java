package io.purgedb.coordinator.suppression;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.RestoreRules;
import io.purgedb.coordinator.document.DocumentService;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Edit;
import io.purgedb.runtime.EventLoop;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Dates the targets of the orders by id in a restored database. Its original may have purged and
 * created an id again, so that the original's backup holds it in an epoch that the order left open.
 * As in {@link BackupNumbers}, each number is the root epoch of a hidden id.
 */
public final class ErasedIds {
  private final SuppressionRecords records;

  public ErasedIds(EventLoop loop, DocumentService documents, DatabaseInfo database) {
    records = new SuppressionRecords(loop, documents, database);
  }

  /** Keeps {@code ids} out of each backup that began before {@code orderTime}. Idempotent. */
  public CompletableFuture<?> recordIds(List<String> ids, Instant orderTime) {
    DatabaseInfo database = records.database();
    if (ids.isEmpty() || !database.properties().containsKey(RestoreRules.INSTANCE_PROPERTY)) {
      return CompletableFuture.completedFuture(null);
    }
    int number = BackupNumbers.computeSuccessor(orderTime.toEpochMilli(), 0);
    return records
        .documents()
        .edit(database, BackupNumbers.createCounterEdit(number))
        .thenCompose(
            _ ->
                records.mapConcurrently(
                    ids,
                    id -> {
                      DocumentKey key = database.computeKey(id.getBytes(StandardCharsets.UTF_8));
                      return records
                          .documents()
                          .edit(database, new Edit.PurgeAll(createRecordId(key), number - 1));
                    }));
  }

  /**
   * Returns {@code states}, without the leaves of the ids that an order erased after the backup.
   */
  CompletableFuture<List<Document>> omitErasedLeaves(List<Document> states, int backupNumber) {
    List<DocumentKey> recreatedKeys =
        states.stream()
            .filter(state -> state.leaves().stream().anyMatch(leaf -> leaf.epoch() > 0))
            .map(Document::key)
            .toList();
    return records
        .mapConcurrently(
            recreatedKeys,
            key ->
                records
                    .documents()
                    .read(records.database(), createRecordId(key), false)
                    .thenApply(
                        entry ->
                            !entry.covers().isEmpty()
                                && backupNumber <= entry.covers().getRootEpoch()))
        .thenApply(
            isErasedByKey ->
                states.stream()
                    .map(
                        state ->
                            isErasedByKey.getOrDefault(state.key(), false)
                                ? state.withLeaves(new ArrayList<>())
                                : state)
                    .toList());
  }

  private static byte[] createRecordId(DocumentKey key) {
    return SuppressionRecords.createId("erased_id/%016x%016x".formatted(key.high(), key.low()));
  }
}
