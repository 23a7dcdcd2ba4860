package io.purgedb.coordinator.suppression;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.admin.WorkerParts;
import io.purgedb.coordinator.query.QueryService;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.replication.copy.UnsearchedChanges;
import io.purgedb.rule.IncomingRevision;
import io.purgedb.runtime.Futures;
import io.purgedb.runtime.TaskLimiter;
import io.purgedb.runtime.scheduler.WorkClass;
import io.purgedb.shard.LateLeafScan;
import io.purgedb.storage.ReplacedDirectory;
import io.purgedb.storage.ShardStore;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Runs the {@link LateLeafPurger} over the {@link UnsearchedChanges} of one worker's copies, for
 * the suppression entries of the orders that those copies missed.
 */
public final class RemountedCopySearch {
  private static final long POLL_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int MAX_CONCURRENT_COPY_COUNT = 4;

  private final WorkerParts parts;
  private final QueryService queries;
  private final TaskLimiter limiter = new TaskLimiter(MAX_CONCURRENT_COPY_COUNT);
  private long searchedMetadataVersion;

  public RemountedCopySearch(WorkerParts parts, QueryService queries) {
    this.parts = parts;
    this.queries = queries;
  }

  /** Repeats for as long as the worker runs, which retries each failure. Call it on the loop. */
  public void scheduleSearches() {
    parts.loop().schedule(WorkClass.MAINTENANCE, POLL_INTERVAL_NANOS, this::searchCopies);
  }

  private void searchCopies() {
    // The target of a move inherits unsearched changes before a new metadata version ends the move.
    long version = parts.metadata().getCurrent().version();
    if (version == searchedMetadataVersion && !ReplacedDirectory.isRecorded(parts.store())) {
      scheduleSearches();
      return;
    }
    List<CompletableFuture<Void>> searches = new ArrayList<>();
    for (ShardStore copy : parts.store().getShards()) {
      UnsearchedChanges changes = UnsearchedChanges.readAttribute(copy);
      if (changes != null) {
        parts.metadata().getCurrent().databases().values().stream()
            .filter(database -> database.id() == copy.getShard().databaseId())
            .forEach(
                database ->
                    searches.add(limiter.submitTask(() -> searchCopy(database, copy, changes))));
      }
    }
    if (searches.isEmpty()) {
      searchedMetadataVersion = version;
    }
    Futures.collectAll(searches).whenCompleteAsync((_, _) -> scheduleSearches(), parts.loop());
  }

  private CompletableFuture<Void> searchCopy(
      DatabaseInfo database, ShardStore copy, UnsearchedChanges changes) {
    SuppressionRecords records =
        new SuppressionRecords(parts.loop(), queries.getDocumentService(), database);
    return records
        .readSet(SuppressionRecords.FIELD_SET)
        .thenCombine(
            BackupNumbers.readNumber(records),
            (fields, number) -> !fields.isEmpty() && number > changes.fenceNumber())
        .thenCompose(
            mayHaveMissedOrder ->
                mayHaveMissedOrder
                    ? searchPage(records, copy.getShard().index(), changes)
                    : completedFuture(
                        new LateLeafScan.Page(copy.getShard().index(), true, 0, List.of())))
        .whenCompleteAsync((_, _) -> {}, parts.loop())
        .thenCompose(
            page -> {
              if (!copy.equals(parts.store().findShard(copy.getShard()))) {
                return completedFuture(null);
              }
              if (page.isComplete()) {
                UnsearchedChanges.clearAttribute(copy);
                return completedFuture(null);
              }
              UnsearchedChanges remaining =
                  new UnsearchedChanges(page.lastSequence(), changes.fenceNumber());
              remaining.writeAttribute(copy);
              return searchCopy(database, copy, remaining);
            });
  }

  private CompletableFuture<LateLeafScan.Page> searchPage(
      SuppressionRecords records, int shardIndex, UnsearchedChanges changes) {
    DatabaseInfo database = records.database();
    BitSet shards = new BitSet();
    shards.set(shardIndex);
    long[] sequences = new long[database.getShardCount()];
    sequences[shardIndex] = changes.startSequence();
    int copyIndex = database.placement().get(shardIndex).indexOf(parts.rpc().getLocalNodeId());
    if (copyIndex < 0) {
      return CompletableFuture.failedFuture(
          DatabaseException.createUnavailable("The copy has moved to another node."));
    }
    return queries
        .readLateLeaves(
            database, shards, new LateLeafScan.Parameters(copyIndex, Integer.MAX_VALUE, sequences))
        .thenApply(List::getFirst)
        .thenCompose(
            page ->
                purgeMatches(records, page.documents(), changes.fenceNumber())
                    .thenApply(_ -> page));
  }

  private CompletableFuture<?> purgeMatches(
      SuppressionRecords records, List<Document> documents, int fenceNumber) {
    return new EntryMatcher(records)
        .findMatches(IncomingRevision.listLeaves(documents))
        .thenCompose(
            matches ->
                HistoryGap.readGaps(records)
                    .thenApply(gaps -> createSearches(matches, gaps, fenceNumber)))
        .thenCompose(
            searches ->
                searches.isEmpty()
                    ? completedFuture(null)
                    : new LateLeafPurger(
                            parts.loop(),
                            queries,
                            records.database(),
                            searches,
                            (_, _) -> completedFuture(null))
                        .purgeMatches(documents));
  }

  /** After a restore, a fence number no longer proves that a leaf preceded an earlier order. */
  private static List<LateLeafPurger.Search> createSearches(
      List<List<EntryMatcher.Match>> matches, List<HistoryGap> gaps, int fenceNumber) {
    long minNumber = gaps.stream().mapToLong(HistoryGap::endNumber).reduce(fenceNumber, Math::max);
    return matches.stream()
        .flatMap(List::stream)
        .filter(entry -> entry.lastBackupNumber() >= minNumber)
        .map(
            entry -> {
              String entryId = entry.entryId().formatHash();
              return new LateLeafPurger.Search(
                  entryId,
                  new ScanPosition(entryId, "0", entry.lastBackupNumber() + 1, gaps.size()),
                  null,
                  false);
            })
        .distinct()
        .toList();
  }
}
