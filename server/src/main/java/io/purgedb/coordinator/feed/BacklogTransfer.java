package io.purgedb.coordinator.feed;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.admin.WorkerParts;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.HiddenIds;
import io.purgedb.replication.copy.ShardCopy;
import io.purgedb.storage.PurgeCheckpoint;
import io.purgedb.storage.PurgeLog;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Gives the replacement of a lost copy the ids that one consumer has not committed. It appends a
 * start record to the local purge log, and then each id of an ordinary read of the peers from the
 * committed cursor. Once a peer has applied the start record, that read includes every purge before
 * it. So the start record becomes the committed position in this copy. Use it on the copy's loop.
 */
final class BacklogTransfer {
  private static final byte[] START_ID = HiddenIds.createId("backlog");

  /** No document has this key, so the records change no peer. */
  private static final DocumentKey RECORD_KEY = new DocumentKey(0, 0);

  /** It is below the floor of every log, so the read never takes a page from the local copy. */
  private static final long UNREADABLE_SEQUENCE = -1;

  private static final long POLL_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final int MAX_POLL_COUNT = 100;
  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int MAX_RETRY_COUNT = 5;

  private final WorkerParts parts;
  private final DatabaseInfo database;
  private final ShardCopy copy;
  private final Registration registration;
  private final PurgeFeed feed;
  private final PurgeLog log;
  private long startSequence;
  private int retryCount;

  BacklogTransfer(
      WorkerParts parts, DatabaseInfo database, ShardCopy copy, Registration registration) {
    this.parts = parts;
    this.database = database;
    this.copy = copy;
    this.registration = registration;
    feed = new PurgeFeed(List.of(parts));
    log = copy.store.getPurgeLog();
  }

  /** Does nothing if the consumer has a position in this copy already. */
  CompletableFuture<Void> transferIds(CommittedCursor committed) {
    if (!retainsAllRecords()) {
      return completedFuture(null);
    }
    boolean wasUnfinished = ConsumerCheckpoints.findTransferStart(copy.store, registration) != 0;
    return appendRecords(
            List.of(START_ID),
            () -> {
              startSequence = log.getSequence();
              if (!wasUnfinished) {
                ConsumerCheckpoints.setTransferStart(copy.store, registration, startSequence);
              }
            })
        .thenCompose(_ -> awaitPeers(MAX_POLL_COUNT))
        .thenCompose(_ -> copyPages(replaceLocalSequence(committed.cursor(), UNREADABLE_SEQUENCE)))
        .whenCompleteAsync(
            (_, failure) -> {
              if (copy.isActive() && (failure == null || !wasUnfinished)) {
                ConsumerCheckpoints.setTransferStart(copy.store, registration, 0);
              }
            },
            parts.loop())
        .thenCompose(_ -> copy.store.awaitSync())
        .thenCompose(
            _ ->
                feed.commitShard(
                    database,
                    registration,
                    copy.getShard().index(),
                    new CommittedCursor(
                        committed.committedSequences(),
                        replaceLocalSequence(committed.cursor(), startSequence))));
  }

  /**
   * Returns whether the checkpoint is live and has passed no local record. No order whose id the
   * peers retain can then have finished its audit of this copy.
   */
  private boolean retainsAllRecords() {
    PurgeCheckpoint checkpoint = ConsumerCheckpoints.findCheckpoint(copy.store, registration);
    return checkpoint != null
        && !checkpoint.isExpired()
        && copy.clampSequence(checkpoint.sequence()) == 0;
  }

  /** After the last poll, the read may still use the peer that has the start record. */
  private CompletableFuture<Void> awaitPeers(int remainingPollCount) {
    return remainingPollCount == 0
            || copy.links.stream()
                .allMatch(
                    link ->
                        link.getAcknowledgedPurgeSequence() >= startSequence
                            || !parts.rpc().isReachable(link.getNodeId()))
        ? completedFuture(null)
        : parts
            .loop()
            .delay(POLL_PERIOD_NANOS)
            .thenCompose(_ -> awaitPeers(remainingPollCount - 1));
  }

  private CompletableFuture<Void> copyPages(ShardCursor cursor) {
    return readPage(cursor)
        .thenComposeAsync(
            page ->
                appendRecords(page.ids().stream().map(id -> id.getBytes(UTF_8)).toList(), () -> {})
                    .thenCompose(
                        _ -> page.hasMore() ? copyPages(page.end()) : checkEnd(page.end())),
            parts.loop());
  }

  private CompletableFuture<PurgeFeed.ShardBatch> readPage(ShardCursor cursor) {
    return feed.readShard(database, registration, copy.getShard().index(), cursor)
        .exceptionallyComposeAsync(
            failure ->
                DatabaseException.hasStatus(failure, 503) && retryCount++ < MAX_RETRY_COUNT
                    ? parts.loop().delay(RETRY_DELAY_NANOS).thenCompose(_ -> readPage(cursor))
                    : failedFuture(failure),
            parts.loop());
  }

  private CompletableFuture<Void> checkEnd(ShardCursor end) {
    return copy.clampSequence(end.sequences().get(copy.getCopyIndex())) >= startSequence
        ? completedFuture(null)
        : failedFuture(
            DatabaseException.createUnavailable(
                "The peer has not applied the purge sequence " + startSequence + "."));
  }

  /** Runs {@code onAppend} in the task that appends the records, and completes after their sync. */
  private CompletableFuture<Void> appendRecords(List<byte[]> ids, Runnable onAppend) {
    return copy.store
        .load(RECORD_KEY, false)
        .thenCompose(
            state -> {
              if (!copy.isServing() || parts.store().isDiskFull() || !retainsAllRecords()) {
                throw DatabaseException.createUnavailable(
                    "The copy left service, its disk is full, or the checkpoint has changed.");
              }
              ids.forEach(id -> copy.unsyncedChanges.appendPurgeRecord(state, id));
              ConsumerCheckpoints.recordTransferEnd(copy.store);
              onAppend.run();
              return copy.store.awaitSync();
            });
  }

  private ShardCursor replaceLocalSequence(ShardCursor cursor, long sequence) {
    List<Long> sequences = new ArrayList<>(cursor.sequences());
    sequences.set(copy.getCopyIndex(), sequence);
    return ShardCursor.createComplete(List.copyOf(sequences), cursor.incarnations());
  }
}
