package io.purgedb.coordinator.suppression;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.RestoreRules;
import io.purgedb.coordinator.document.DocumentService;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Edit;
import io.purgedb.model.EditResult;
import io.purgedb.model.RestoreMerge;
import io.purgedb.runtime.EventLoop;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Dates the orders by id, and in a restored database all purges of whole ids. Another cluster may
 * have purged and created an id again, so that its backup holds it in an epoch that the purge left
 * open. As in {@link BackupNumbers}, each number is the root epoch of a hidden id.
 */
public final class ErasedIds {
  private final SuppressionRecords records;

  public ErasedIds(EventLoop loop, DocumentService documents, DatabaseInfo database) {
    records = new SuppressionRecords(loop, documents, database);
  }

  public static boolean isRestored(DatabaseInfo database) {
    return RestoreRules.isRestored(database);
  }

  /** Keeps the ids with {@code keys} out of each backup up to {@code number}. Idempotent. */
  public CompletableFuture<?> recordIds(
      List<DocumentKey> keys, int number, SharedCounterEdits counterEdits) {
    if (keys.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    return counterEdits
        .raiseCounter(records.documents(), records.database(), number)
        .thenCompose(_ -> records.mapConcurrently(keys, key -> recordKey(key, number)));
  }

  /** Returns the number that the clock gives an order or a backup at {@code time}. */
  public static int computeNumber(Instant time) {
    return BackupNumbers.computeSuccessor(time.toEpochMilli(), 0);
  }

  /** The counter of {@link BackupNumbers} must have reached {@code number}. */
  CompletableFuture<EditResult> recordId(byte[] id, int number) {
    return recordKey(records.database().computeKey(id), number);
  }

  private CompletableFuture<EditResult> recordKey(DocumentKey key, int number) {
    DatabaseInfo database = records.database();
    return records.documents().edit(database, new Edit.PurgeAll(createRecordId(key), number - 1));
  }

  /** Returns whether {@code state} has a leaf that was created after a purge of its id. */
  public static boolean isRecreated(Document state) {
    return state.leaves().stream().anyMatch(leaf -> leaf.epoch() > 0);
  }

  /** Returns those of {@code keys} whose ids were purged after the start of the backup. */
  public CompletableFuture<List<DocumentKey>> findErasedKeys(
      List<DocumentKey> keys, int backupNumber) {
    return records
        .mapConcurrently(
            keys, key -> readNumber(key).thenApply(number -> number > 0 && backupNumber <= number))
        .thenApply(
            isErasedByKey ->
                keys.stream().filter(key -> isErasedByKey.getOrDefault(key, false)).toList());
  }

  /** Returns 0 if no purge of {@code key} is dated. */
  private CompletableFuture<Integer> readNumber(DocumentKey key) {
    return records.readCounter(createRecordId(key));
  }

  /**
   * Fails with {@link RestoreMerge#AMBIGUITY_ERROR} if a purge from before the backup would drop
   * one of {@code states} that it never saw. Another cluster may have created it after that purge.
   */
  public CompletableFuture<Void> checkRecreatedStates(List<Document> states, int backupNumber) {
    List<Document> candidates =
        states.stream().filter(state -> isRecreated(state) && !state.isLocal()).toList();
    if (candidates.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    return records
        .mapConcurrently(
            IntStream.range(0, candidates.size()).boxed().toList(),
            index -> findAmbiguousId(candidates.get(index), backupNumber))
        .thenAccept(
            idsByIndex -> {
              List<String> ids = idsByIndex.values().stream().flatMap(Optional::stream).toList();
              if (!ids.isEmpty()) {
                throw new DatabaseException(
                    409,
                    RestoreMerge.AMBIGUITY_ERROR,
                    "Another cluster may have created " + ids + " after their purge in this one.");
              }
            });
  }

  private CompletableFuture<Optional<String>> findAmbiguousId(Document state, int backupNumber) {
    return records
        .documents()
        .read(records.database(), state.id(), false)
        .thenCompose(
            stored ->
                RestoreMerge.closesUnseenTree(stored.covers(), state)
                    ? readNumber(state.key())
                    : CompletableFuture.completedFuture(0))
        .thenApply(
            number ->
                number > 0 && number < backupNumber
                    ? Optional.of(new String(state.id(), StandardCharsets.UTF_8))
                    : Optional.empty());
  }

  /** Returns {@code states}, without the leaves of the ids that were purged after the backup. */
  CompletableFuture<List<Document>> omitErasedLeaves(List<Document> states, int backupNumber) {
    if (backupNumber == 0) {
      // The restore's last step dates such a backup, and covers those ids.
      return CompletableFuture.completedFuture(states);
    }
    return findErasedKeys(
            states.stream().filter(ErasedIds::isRecreated).map(Document::key).toList(),
            backupNumber)
        .thenApply(
            erasedKeys ->
                states.stream()
                    .map(
                        state ->
                            erasedKeys.contains(state.key())
                                ? state.withLeaves(new ArrayList<>())
                                : state)
                    .toList());
  }

  private static byte[] createRecordId(DocumentKey key) {
    return SuppressionRecords.createId("erased_id/%016x%016x".formatted(key.high(), key.low()));
  }
}
