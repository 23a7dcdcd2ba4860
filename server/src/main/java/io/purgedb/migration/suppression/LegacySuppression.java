package io.purgedb.migration.suppression;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.document.DocumentService;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Revision;
import io.purgedb.model.Routing;
import io.purgedb.model.ShardSplit;
import io.purgedb.rule.IncomingRevision;
import io.purgedb.runtime.EventLoop;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * What a backup, a restore and a deletion need of the suppression entries of one database, which
 * must hold its complete registry. No method stores anything.
 */
public final class LegacySuppression {
  private static final byte[] COUNTER_ID = SuppressionRecords.createId("backup_number");
  private static final long ORIGIN_SECOND = Instant.parse("2025-01-01T00:00:00Z").getEpochSecond();
  private static final int MAX_CLOCK_NUMBER = 1 << 30;

  private final SuppressionRecords records;

  public LegacySuppression(EventLoop loop, DocumentService documents, DatabaseInfo database) {
    records = new SuppressionRecords(loop, documents, database);
  }

  /** Returns the number that the clock gave an order or a backup at {@code time}. */
  public static int computeNumber(Instant time) {
    return Math.clamp(time.getEpochSecond() - ORIGIN_SECOND, 0, MAX_CLOCK_NUMBER) + 1;
  }

  /** Returns whether {@code state} is the counter of the numbers, whose covers record no purge. */
  public static boolean isCounter(DatabaseInfo database, Document state) {
    return state.key().equals(database.computeKey(COUNTER_ID));
  }

  public CompletableFuture<Boolean> hasEntries() {
    return records.readSet(SuppressionRecords.FIELD_SET).thenApply(fields -> !fields.isEmpty());
  }

  /**
   * Returns the number of a backup that starts now. It exceeds that of every entry of this
   * database, and the clock orders it relative to the entries of a cluster that is not yet
   * upgraded.
   */
  public CompletableFuture<Integer> computeBackupNumber() {
    int clockNumber = computeNumber(Instant.ofEpochMilli(records.loop().getEpochMillis()));
    return records.readCounter(COUNTER_ID).thenApply(counter -> Math.max(counter + 1, clockNumber));
  }

  /**
   * Returns, for each element of {@code states}, its leaves that match an order which followed the
   * backup. A restore must purge them and not just omit them, or a device could push them again.
   */
  public CompletableFuture<List<List<Revision>>> findSuppressedRevisions(
      int backupNumber, List<Document> states) {
    List<List<IncomingRevision>> leavesByState =
        states.stream().map(LegacySuppression::listTestedLeaves).toList();
    return new EntryMatcher(records)
        .findMatches(leavesByState.stream().flatMap(List::stream).toList())
        .thenApply(matches -> selectRevisions(backupNumber, leavesByState, matches.iterator()));
  }

  private static List<IncomingRevision> listTestedLeaves(Document state) {
    return IncomingRevision.isSelectable(state.id())
        ? state.leaves().stream().map(leaf -> new IncomingRevision(state, leaf)).toList()
        : List.of();
  }

  private static List<List<Revision>> selectRevisions(
      int backupNumber,
      List<List<IncomingRevision>> leavesByState,
      Iterator<List<EntryMatcher.Match>> matchesByLeaf) {
    List<List<Revision>> revisionsByState = new ArrayList<>();
    for (List<IncomingRevision> leaves : leavesByState) {
      List<Revision> revisions = new ArrayList<>();
      for (IncomingRevision leaf : leaves) {
        if (matchesByLeaf.next().stream()
            .anyMatch(entry -> backupNumber <= entry.lastBackupNumber())) {
          revisions.add(leaf.revision());
        }
      }
      revisionsByState.add(revisions);
    }
    return revisionsByState;
  }

  /**
   * Returns the keys of those {@code states} that an order by ids of 0.4.0 purged after the backup
   * started.
   */
  public CompletableFuture<List<DocumentKey>> findErasedKeys(
      int backupNumber, List<Document> states) {
    // A counter names the key that its id had before any reshard.
    DatabaseInfo database = records.database();
    Map<DocumentKey, DocumentKey> keysByFormerKey = new LinkedHashMap<>();
    for (Document state : states) {
      keysByFormerKey.put(state.key(), state.key());
      for (int count = 1; ShardSplit.canSplit(count, database.getShardCount()); count *= 2) {
        keysByFormerKey.put(Routing.computeKey(database.hashKey(), count, state.id()), state.key());
      }
    }
    return records
        .mapConcurrently(
            List.copyOf(keysByFormerKey.keySet()),
            key -> records.readCounter(createErasedIdCounter(key)))
        .thenApply(
            numbersByKey ->
                keysByFormerKey.entrySet().stream()
                    .filter(
                        entry ->
                            numbersByKey.getOrDefault(entry.getKey(), 0)
                                >= Math.max(1, backupNumber))
                    .map(Map.Entry::getValue)
                    .toList());
  }

  static byte[] createErasedIdCounter(DocumentKey key) {
    return SuppressionRecords.createId("erased_id/%016x%016x".formatted(key.high(), key.low()));
  }

  /** Returns the states that a staging database needs before it serves; see {@link HistoryGap}. */
  public CompletableFuture<List<Document>> createRestoreStates(int backupNumber) {
    return createGapStates(backupNumber);
  }

  /** Returns the states that a retained registry needs before it becomes a new database. */
  public CompletableFuture<List<Document>> createRecreationStates() {
    return FormerDocuments.hasEveryRecord(records)
        .thenCompose(
            hasRecords -> createGapStates(hasRecords ? FormerDocuments.CREATION_START_NUMBER : 0));
  }

  private CompletableFuture<List<Document>> createGapStates(int startNumber) {
    return hasEntries()
        .thenApply(
            hasEntries ->
                hasEntries
                    ? List.of(HistoryGap.createState(records.database(), startNumber))
                    : List.of());
  }

  /**
   * Returns the states that a retained registry with {@link #hasEntries entries} needs for {@code
   * documents} of the deleted database, which have their full histories.
   */
  public List<Document> createFormerDocumentStates(List<Document> documents) {
    return FormerDocuments.createStates(records.database(), documents);
  }

  /** Returns the state to store after the last result of {@link #createFormerDocumentStates}. */
  public Document createCompletionState() {
    return FormerDocuments.createCompletionState(records.database());
  }
}
