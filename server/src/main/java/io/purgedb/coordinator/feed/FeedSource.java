package io.purgedb.coordinator.feed;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.admin.WorkerParts;
import io.purgedb.coordinator.feed.FeedProtocol.Page;
import io.purgedb.coordinator.feed.FeedProtocol.Position;
import io.purgedb.coordinator.feed.FeedProtocol.Request;
import io.purgedb.coordinator.feed.FeedProtocol.Response;
import io.purgedb.coordinator.feed.FeedProtocol.Status;
import io.purgedb.model.Document;
import io.purgedb.model.ShardId;
import io.purgedb.replication.copy.CopyStatus;
import io.purgedb.runtime.Futures;
import io.purgedb.storage.PurgeCheckpoint;
import io.purgedb.storage.PurgeLog;
import io.purgedb.storage.PurgeRecord;
import io.purgedb.storage.Sequences;
import io.purgedb.storage.ShardStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;

/** Serves the {@link FeedProtocol} from the copies of one worker. */
public final class FeedSource {
  private static final long REPLICATION_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final int MAX_REPLICATION_POLL_COUNT = 150;
  private static final int MAX_REGISTRATION_POLL_COUNT = 40;

  /** The size of the records that one request loads, plus one record for each shard. */
  private static final int MAX_READ_BYTES = 8 << 20;

  private final WorkerParts parts;

  public FeedSource(WorkerParts parts) {
    this.parts = parts;
  }

  /** Call it on the worker's loop. */
  public void registerMethods() {
    parts.rpc().register(FeedProtocol.READ, this::readPages);
    parts
        .rpc()
        .register(
            FeedProtocol.COMMIT,
            request ->
                serveRequest(
                    request,
                    (copy, position) ->
                        skipSavedRecords(
                            copy, position, commitCheckpoint(request, copy, position, false))));
    parts
        .rpc()
        .register(
            FeedProtocol.RENEW,
            request ->
                serveRequest(
                    request,
                    (copy, position) ->
                        completedFuture(commitCheckpoint(request, copy, position, true))));
  }

  private CompletableFuture<Response> readPages(Request request) {
    List<ShardId> shards =
        request.positions().stream()
            .map(position -> new ShardId(request.databaseId(), position.shard()))
            .toList();
    // The barrier delivers every purge that an incarnation before these left on another copy.
    Map<ShardId, List<Integer>> incarnationsByShard = new HashMap<>();
    shards.forEach(
        shard -> incarnationsByShard.put(shard, parts.replication().getIncarnations(shard)));
    return parts
        .replication()
        .getBarrier()
        .await(shards)
        .thenCompose(
            passedShards -> {
              Set<ShardId> passed = Set.copyOf(passedShards);
              return serveRequest(
                  request,
                  (copy, position) ->
                      passed.contains(copy.getShard())
                          ? readPage(
                              request,
                              copy,
                              position,
                              Objects.requireNonNull(incarnationsByShard.get(copy.getShard())))
                          : completedFuture(Page.UNAVAILABLE));
            });
  }

  /** Applies {@code action} to each requested copy that has the checkpoint, and syncs. */
  private CompletableFuture<Response> serveRequest(
      Request request, BiFunction<ShardStore, Position, CompletableFuture<Page>> action) {
    List<CompletableFuture<Page>> pages = new ArrayList<>();
    for (Position position : request.positions()) {
      ShardId shard = new ShardId(request.databaseId(), position.shard());
      ShardStore copy = parts.store().findShard(shard);
      CopyStatus status = parts.replication().findCopyStatus(shard);
      if (copy == null
          || status == null
          || status.copyIndex() != position.copyIndex()
          || ConsumerCheckpoints.findCheckpoint(copy, request.registration()) == null) {
        pages.add(completedFuture(Page.UNAVAILABLE));
      } else {
        pages.add(action.apply(copy, position).exceptionally(_ -> Page.UNAVAILABLE));
      }
    }
    return Futures.collectAll(pages)
        .thenCompose(results -> parts.store().awaitSync().thenApply(_ -> new Response(results)));
  }

  private CompletableFuture<Page> readPage(
      Request request, ShardStore copy, Position position, List<Integer> incarnations) {
    if (!incarnations.equals(parts.replication().getIncarnations(copy.getShard()))) {
      return completedFuture(Page.UNAVAILABLE);
    }
    long start = position.sequence();
    if (getCheckpoint(request, copy).isExpired()) {
      return completedFuture(Page.EXPIRED);
    }
    long minSequence = ConsumerCheckpoints.computeMinSequence(copy, request.registration());
    if (start < minSequence
        || !isOfThisDisk(copy, start)
        || (start > minSequence && !hasRecord(copy, start))
        || isInUnfinishedTransfer(request, copy, start, incarnations.get(position.copyIndex()))) {
      return completedFuture(
          Page.createGone(ConsumerCheckpoints.findCursor(copy, request.registration())));
    }
    PurgeLog log = copy.getPurgeLog();
    // Both values describe the records that exist at the start of the read.
    List<Long> peerCursors =
        Arrays.stream(parts.replication().getPeerPurgeCursors(copy.getShard())).boxed().toList();
    int maxCount =
        log.limitRecordCount(
            start, request.maxCount(), MAX_READ_BYTES / request.positions().size());
    boolean reachesHead = log.getRecordCount(start) <= maxCount;
    return log.read(start, maxCount)
        .thenCompose(
            records -> {
              long end = records.isEmpty() ? start : records.getLast().sequence();
              List<String> ids =
                  records.stream()
                      .map(PurgeRecord::id)
                      .filter(id -> id.length > 0 && !Document.isLocalId(id))
                      .map(id -> new String(id, UTF_8))
                      .toList();
              boolean lacksIds = records.stream().anyMatch(record -> record.id().length == 0);
              Page page =
                  new Page(
                      Status.OK, ids, end, lacksIds, reachesHead, peerCursors, incarnations, null);
              return records.isEmpty()
                  ? completedFuture(page)
                  : awaitReplication(copy.getShard(), page, MAX_REPLICATION_POLL_COUNT);
            });
  }

  /**
   * A purge that only this copy holds is not delivered yet: the consumer could read the document
   * from the other two copies afterwards, and would not get the purge again.
   */
  private CompletableFuture<Page> awaitReplication(
      ShardId shard, Page page, int remainingPollCount) {
    if (parts.replication().isPurgeReplicated(shard, page.sequence())) {
      return completedFuture(page);
    }
    return remainingPollCount == 0
        ? completedFuture(Page.UNAVAILABLE)
        : parts
            .loop()
            .delay(REPLICATION_POLL_NANOS)
            .thenCompose(_ -> awaitReplication(shard, page, remainingPollCount - 1));
  }

  private Page commitCheckpoint(
      Request request, ShardStore copy, Position position, boolean renews) {
    PurgeCheckpoint checkpoint = getCheckpoint(request, copy);
    if (checkpoint.isExpired() && !renews) {
      return Page.EXPIRED;
    }
    if (position.committed() != null) {
      ConsumerCheckpoints.mergeCursor(copy, request.registration(), position.committed());
    }
    PurgeLog log = copy.getPurgeLog();
    // A sequence of a former holder or of a lost disk confirms none of this log's records.
    long localSequence = parts.replication().clampSequence(copy.getShard(), position.sequence());
    long sequence = Math.max(checkpoint.sequence(), Math.min(localSequence, log.getSequence()));
    if (!log.advanceCheckpoint(checkpoint.consumer(), sequence)) {
      log.registerCheckpoint(checkpoint.consumer(), sequence);
    }
    return Page.createEmpty(
        Status.OK,
        computeFirstSequence(request, copy),
        parts.replication().getIncarnations(copy.getShard()));
  }

  /**
   * Moves a first cursor to the head if a peer has every record. Those precede the registration,
   * and the ones from an inherited registry have an id on no copy.
   */
  private CompletableFuture<Page> skipSavedRecords(
      ShardStore copy, Position position, Page commit) {
    PurgeLog log = copy.getPurgeLog();
    if (position.sequence() != 0
        || commit.status() != Status.OK
        || log.getRecordCount(commit.sequence()) == 0) {
      return completedFuture(commit);
    }
    Page head = Page.createEmpty(Status.OK, log.getSequence(), commit.incarnations());
    return awaitReplication(copy.getShard(), head, MAX_REGISTRATION_POLL_COUNT)
        .thenApply(page -> page.status() == Status.OK ? page : commit);
  }

  /** A first cursor skips the records before a loss, unless one of them may not be saved yet. */
  private long computeFirstSequence(Request request, ShardStore copy) {
    PurgeLog log = copy.getPurgeLog();
    long minSequence = ConsumerCheckpoints.computeMinSequence(copy, request.registration());
    return log.getRecordCount(0) == log.getRecordCount(minSequence)
            || parts.replication().isPurgeReplicated(copy.getShard(), minSequence)
        ? minSequence
        : log.getFloor();
  }

  /** Returns false for a sequence of an earlier holder of this copy index, or of a lost disk. */
  private boolean isOfThisDisk(ShardStore copy, long sequence) {
    return sequence == copy.getPurgeLog().getFloor()
        || parts.replication().clampSequence(copy.getShard(), sequence) == sequence;
  }

  /** An older disk regains every purge after its last record, but no {@link BacklogTransfer}. */
  private static boolean hasRecord(ShardStore copy, long sequence) {
    PurgeLog log = copy.getPurgeLog();
    return log.getRecordCount(sequence - 1) > log.getRecordCount(sequence);
  }

  /** After a reboot, the disk may be a snapshot from the middle of a transfer that finished. */
  private static boolean isInUnfinishedTransfer(
      Request request, ShardStore copy, long sequence, int currentIncarnation) {
    long transferStart = ConsumerCheckpoints.findTransferStart(copy, request.registration());
    int incarnation = Sequences.getIncarnation(transferStart);
    return transferStart != 0
        && incarnation != currentIncarnation
        && sequence >= transferStart
        && Sequences.getIncarnation(sequence) == incarnation;
  }

  private static PurgeCheckpoint getCheckpoint(Request request, ShardStore copy) {
    return Objects.requireNonNull(ConsumerCheckpoints.findCheckpoint(copy, request.registration()));
  }
}
