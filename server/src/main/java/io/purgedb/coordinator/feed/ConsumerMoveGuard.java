package io.purgedb.coordinator.feed;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.purgedb.admin.AdminJson;
import io.purgedb.admin.WorkerParts;
import io.purgedb.cluster.ClusterMetadata;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.Move;
import io.purgedb.model.ShardId;
import io.purgedb.replication.copy.ShardCopy;
import io.purgedb.replication.sync.MoveDriver;
import io.purgedb.runtime.Futures;
import io.purgedb.storage.PurgeCheckpoint;
import io.purgedb.storage.ShardStore;
import io.purgedb.transport.Method;
import io.purgedb.transport.MethodId;
import io.purgedb.transport.WorkerRouting;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the backlog of each consumer readable on two copies. The target of a move learns earlier
 * purges without their ids, and accepts a cursor only after the consumer has read a peer to its
 * head. Until then the shard's next move must not cut over. For a consumer without a backlog, the
 * guard makes that read itself. The move of a lost copy cannot wait, so a {@link BacklogTransfer}
 * follows its cut-over.
 */
public final class ConsumerMoveGuard implements MoveDriver.ConsumerGuard {
  record Request(long databaseId, int shardIndex, List<Registration> registrations) {}

  /** One element for each registration of the request. */
  record Response(List<Progress> consumers) {}

  /**
   * The checkpoint of one consumer on one copy.
   *
   * @param hasAllIds the checkpoint is live, and follows the copy's last reseed and loss of records
   * @param hasLocalSequence the checkpoint is a sequence that this copy issued
   * @param hasBacklog the log has records after the checkpoint
   */
  record Progress(
      boolean hasAllIds,
      boolean hasLocalSequence,
      boolean hasBacklog,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable CommittedCursor committed) {
    static final Progress NO_CHECKPOINT = new Progress(false, false, false, null);
  }

  private static final Method<Request, Response> READ_PROGRESS =
      AdminJson.createMethod(MethodId.READ_CONSUMER_PROGRESS, Request.class, Response.class)
          .withRouting(
              WorkerRouting.toOwner(
                  request -> new ShardId(request.databaseId, request.shardIndex)));

  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final WorkerParts parts;

  /** Registers the method. Call it on the worker's loop. */
  public ConsumerMoveGuard(WorkerParts parts) {
    this.parts = parts;
    parts.rpc().register(READ_PROGRESS, request -> completedFuture(readProgress(request)));
  }

  @Override
  public CompletableFuture<List<String>> listAwaitedConsumers(ShardId shard, Move move) {
    DatabaseInfo database =
        parts.metadata().getCurrent().findDatabase(shard.databaseId()).orElse(null);
    if (database == null || database.generations().get(shard.index()) == 0) {
      return completedFuture(List.of());
    }
    List<Registration> registrations = Registration.listAll(database);
    if (registrations.isEmpty()) {
      return completedFuture(List.of());
    }
    Request request = new Request(shard.databaseId(), shard.index(), registrations);
    return Futures.collectAll(
            database.placement().get(shard.index()).stream()
                .map(nodeId -> fetchProgress(nodeId, request))
                .toList())
        .thenCompose(
            responses ->
                Futures.awaitAll(
                        IntStream.range(0, registrations.size())
                            .mapToObj(
                                index -> advanceIdleConsumer(database, request, responses, index))
                            .toList())
                    .handleAsync((_, _) -> responses, parts.loop()))
        .thenApply(
            responses ->
                IntStream.range(0, registrations.size())
                    .filter(index -> isAwaited(responses, index, move.copyIndex()))
                    .mapToObj(index -> registrations.get(index).formatCheckpointName())
                    .toList());
  }

  @Override
  public CompletableFuture<?> transferBacklogs(ShardCopy copy) {
    ShardId shard = copy.getShard();
    ClusterMetadata metadata = parts.metadata().getCurrent();
    DatabaseInfo database = metadata.findDatabase(shard.databaseId()).orElse(null);
    List<Registration> registrations =
        database == null ? List.of() : Registration.listAll(database);
    if (database == null || registrations.isEmpty()) {
      return completedFuture(null);
    }
    Request request = new Request(shard.databaseId(), shard.index(), registrations);
    return Futures.collectAll(
            database.placement().get(shard.index()).stream()
                .map(id -> fetchProgress(id, request).exceptionally(_ -> createNoProgress(request)))
                .toList())
        .thenComposeAsync(
            responses -> {
              Map<Registration, CommittedCursor> cursors = new LinkedHashMap<>();
              for (int index = 0; index < registrations.size(); index++) {
                CommittedCursor committed = mergeCursors(responses, index);
                if (committed != null) {
                  cursors.put(registrations.get(index), committed);
                }
              }
              return new BacklogTransfer(parts, database, copy).transferBacklogs(cursors);
            },
            parts.loop());
  }

  private static Response createNoProgress(Request request) {
    return new Response(Collections.nCopies(request.registrations.size(), Progress.NO_CHECKPOINT));
  }

  private static @Nullable CommittedCursor mergeCursors(
      List<Response> responses, int consumerIndex) {
    return responses.stream()
        .map(response -> response.consumers.get(consumerIndex).committed)
        .filter(Objects::nonNull)
        .reduce(CommittedCursor::mergeCursor)
        .orElse(null);
  }

  private CompletableFuture<Response> fetchProgress(int nodeId, Request request) {
    return parts.metadata().getCurrent().hasDeparted(nodeId)
        ? completedFuture(createNoProgress(request))
        : parts.rpc().call(nodeId, READ_PROGRESS, request, TIMEOUT_NANOS);
  }

  /** A failure leaves the consumer at its former position, so it does not stop the move. */
  private CompletableFuture<?> advanceIdleConsumer(
      DatabaseInfo database, Request request, List<Response> responses, int consumerIndex) {
    CommittedCursor committed = mergeCursors(responses, consumerIndex);
    return committed == null
        ? completedFuture(null)
        : new PurgeFeed(List.of(parts))
            .advanceIdleConsumer(
                database, request.registrations.get(consumerIndex), request.shardIndex, committed);
  }

  /** {@code responses} are ordered by copy index. */
  private static boolean isAwaited(List<Response> responses, int consumerIndex, int sourceIndex) {
    List<Progress> copies = new ArrayList<>();
    responses.forEach(response -> copies.add(response.consumers.get(consumerIndex)));
    boolean hasCaughtUp = copies.stream().anyMatch(copy -> copy.hasAllIds && !copy.hasBacklog);
    Progress source = copies.remove(sourceIndex);
    // The checkpoint on the source pins records, so its expiry ends the wait.
    return !hasCaughtUp
        && source.hasAllIds
        && !copies.stream().allMatch(copy -> copy.hasAllIds && copy.hasLocalSequence);
  }

  private Response readProgress(Request request) {
    ShardStore copy = parts.store().findShard(new ShardId(request.databaseId, request.shardIndex));
    return new Response(
        request.registrations.stream()
            .map(each -> copy == null ? Progress.NO_CHECKPOINT : describeCheckpoint(copy, each))
            .toList());
  }

  private Progress describeCheckpoint(ShardStore copy, Registration registration) {
    PurgeCheckpoint checkpoint = ConsumerCheckpoints.findCheckpoint(copy, registration);
    if (checkpoint == null || checkpoint.isExpired()) {
      return Progress.NO_CHECKPOINT;
    }
    long sequence = checkpoint.sequence();
    return new Progress(
        sequence >= ConsumerCheckpoints.computeMinSequence(copy, registration)
            && sequence >= parts.replication().getReseededPurgeSequence(copy.getShard()),
        parts.replication().clampSequence(copy.getShard(), sequence) != 0,
        copy.getPurgeLog().getRecordCount(sequence) > 0,
        ConsumerCheckpoints.findCursor(copy, registration));
  }
}
