package io.purgedb.coordinator.feed;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.purgedb.admin.WorkerParts;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.HiddenIds;
import io.purgedb.replication.copy.ShardCopy;
import io.purgedb.replication.copy.TransferredRecords;
import io.purgedb.runtime.Futures;
import io.purgedb.storage.PurgeCheckpoint;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives the replacement of a lost copy the ids that the consumers have not committed. It appends a
 * start record to the local purge log, and then each id of an ordinary read of the peers from each
 * committed cursor, once. After a peer has applied the start record, that read includes every purge
 * before it. So the start record becomes the consumer's committed position in this copy. Use it on
 * the copy's loop.
 */
final class BacklogTransfer {
  private static final Logger LOGGER = LoggerFactory.getLogger(BacklogTransfer.class);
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
  private final PurgeFeed feed;

  /** The keys of the appended ids, as a map from the low to the high word. */
  private final Long2LongMap appendedKeys = new Long2LongOpenHashMap();

  private long startSequence;
  private int retryCount;

  BacklogTransfer(WorkerParts parts, DatabaseInfo database, ShardCopy copy) {
    this.parts = parts;
    this.database = database;
    this.copy = copy;
    feed = new PurgeFeed(List.of(parts));
  }

  /** Omits the consumers that have a position in this copy already. */
  CompletableFuture<Void> transferBacklogs(Map<Registration, CommittedCursor> cursors) {
    List<Map.Entry<Registration, CommittedCursor>> entries =
        cursors.entrySet().stream().filter(entry -> retainsAllRecords(entry.getKey())).toList();
    if (entries.isEmpty()) {
      return completedFuture(null);
    }
    return appendRecords(
            state -> {
              copy.unsyncedChanges.appendPurgeRecord(state, START_ID);
              startSequence = copy.store.getPurgeLog().getSequence();
              entries.stream()
                  .map(Map.Entry::getKey)
                  .filter(each -> ConsumerCheckpoints.findTransferStart(copy.store, each) == 0)
                  .forEach(
                      each ->
                          ConsumerCheckpoints.setTransferStart(copy.store, each, startSequence));
            })
        .thenCompose(_ -> awaitPeers(MAX_POLL_COUNT))
        .thenCompose(
            _ ->
                Futures.runInSequence(
                    entries, entry -> transferBacklog(entry.getKey(), entry.getValue())));
  }

  /** After a failure, the backlog stays on the other copies. */
  private CompletableFuture<?> transferBacklog(
      Registration registration, CommittedCursor committed) {
    ShardCursor cursor = committed.cursor();
    return copyPages(registration, replaceLocalSequence(cursor, UNREADABLE_SEQUENCE), false)
        .whenCompleteAsync(
            (_, failure) -> {
              long unfinishedStart =
                  ConsumerCheckpoints.findTransferStart(copy.store, registration);
              if (copy.isActive() && (failure == null || unfinishedStart == startSequence)) {
                ConsumerCheckpoints.setTransferStart(copy.store, registration, 0);
              }
            },
            parts.loop())
        .thenCompose(hasIds -> copy.store.awaitSync().thenApply(_ -> hasIds))
        .thenCompose(
            hasIds ->
                hasIds
                    ? feed.commitShard(
                        database,
                        registration,
                        copy.getShard().index(),
                        new CommittedCursor(
                            committed.committedSequences(),
                            replaceLocalSequence(cursor, startSequence)))
                    : completedFuture(null))
        .exceptionally(
            failure -> {
              LOGGER.warn(
                  "The new copy of shard {} lacks the backlog of consumer {}: {}",
                  copy.getShard(),
                  registration.name(),
                  DatabaseException.unwrap(failure).toString());
              return null;
            });
  }

  /**
   * Returns whether the checkpoint is live and has passed no local record. No order whose id the
   * peers retain can then have finished its audit of this copy.
   */
  private boolean retainsAllRecords(Registration registration) {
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

  /** Returns whether the consumer has any id to read. */
  private CompletableFuture<Boolean> copyPages(
      Registration registration, ShardCursor cursor, boolean hadIds) {
    return readPage(registration, cursor)
        .thenComposeAsync(
            page -> {
              boolean hasIds = hadIds || !page.ids().isEmpty();
              return appendRecords(state -> appendIds(registration, state, page.ids()))
                  .thenCompose(
                      _ ->
                          page.hasMore()
                              ? copyPages(registration, page.end(), hasIds)
                              : checkEnd(page.end()).thenApply(_ -> hasIds));
            },
            parts.loop());
  }

  private CompletableFuture<PurgeFeed.ShardBatch> readPage(
      Registration registration, ShardCursor cursor) {
    return feed.readShard(database, registration, copy.getShard().index(), cursor)
        .exceptionallyComposeAsync(
            failure ->
                DatabaseException.hasStatus(failure, 503) && retryCount++ < MAX_RETRY_COUNT
                    ? parts
                        .loop()
                        .delay(RETRY_DELAY_NANOS)
                        .thenCompose(_ -> readPage(registration, cursor))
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

  private void appendIds(Registration registration, Document state, List<String> ids) {
    if (!ids.isEmpty() && !retainsAllRecords(registration)) {
      throw DatabaseException.createUnavailable("The checkpoint has changed during the transfer.");
    }
    for (String text : ids) {
      byte[] id = text.getBytes(UTF_8);
      DocumentKey key = database.computeKey(id);
      if (appendedKeys.getOrDefault(key.low(), ~key.high()) != key.high()) {
        copy.unsyncedChanges.appendPurgeRecord(state, id);
        appendedKeys.put(key.low(), key.high());
      }
    }
  }

  /** Passes the state of {@link #RECORD_KEY} to {@code appender}, and syncs its records. */
  private CompletableFuture<Void> appendRecords(Consumer<Document> appender) {
    return copy.store
        .load(RECORD_KEY, false)
        .thenCompose(
            state -> {
              if (!copy.isServing() || parts.store().isDiskFull()) {
                throw DatabaseException.createUnavailable(
                    "The copy has left service, or its disk is full.");
              }
              appender.accept(state);
              TransferredRecords.recordEndSequence(copy.store);
              return copy.store.awaitSync();
            });
  }

  private ShardCursor replaceLocalSequence(ShardCursor cursor, long sequence) {
    List<Long> sequences = new ArrayList<>(cursor.sequences());
    sequences.set(copy.getCopyIndex(), sequence);
    return ShardCursor.createComplete(List.copyOf(sequences), cursor.incarnations());
  }
}
