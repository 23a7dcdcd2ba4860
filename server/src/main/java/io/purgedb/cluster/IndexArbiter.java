package io.purgedb.cluster;

import io.purgedb.cluster.MetadataCommand.SetIndexes;
import io.purgedb.model.DatabaseException;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.SingleFlight;
import io.purgedb.transport.Codec;
import io.purgedb.transport.HedgePolicy;
import io.purgedb.transport.HedgedCall;
import io.purgedb.transport.Method;
import io.purgedb.transport.MethodId;
import io.purgedb.transport.PeerHealth;
import io.purgedb.transport.Rpc;
import io.purgedb.transport.WorkerRouting;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * Counts the unfinished index changes of all nodes against a database's limits. An edit needs a
 * reservation on a majority of the voters, so two edits meet on one of them. All nodes ask the
 * voters in the same order, so that the first of them selects one of two edits. Thread-safe.
 */
public final class IndexArbiter {
  private record Request(long reservationId, SetIndexes command) {}

  private static final Method<Request, Boolean> RESERVE =
      new Method<Request, Boolean>(
              MethodId.RESERVE_INDEX,
              new Codec<>(
                  (buffer, request) ->
                      MetadataCodec.writeCommand(
                          buffer.writeLong(request.reservationId()), request.command()),
                  buffer ->
                      new Request(
                          buffer.readLong(), (SetIndexes) MetadataCodec.readCommand(buffer))),
              Codec.BOOLEAN)
          .withRouting(WorkerRouting.toAnyWorker());

  private static final Method<Long, Boolean> RELEASE =
      new Method<>(MethodId.RELEASE_INDEX, Codec.LONG, Codec.BOOLEAN)
          .withRouting(WorkerRouting.toAnyWorker());

  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** The next voter is asked too if one has not answered after this time. */
  private static final Duration HEDGE_DELAY = Duration.ofSeconds(1);

  /** Ends the reservation of a node that failed during its edit. */
  private static final long EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final EventLoop loop;
  private final Rpc rpc;
  private final MetadataService metadata;
  private final IndexReservations reservations;
  private final PeerHealth health;
  private final SingleFlight<Long, ClusterMetadata> fences = new SingleFlight<>();

  /** The buckets that the next fence of each database raises, by database id. */
  private final Map<Long, Long> pendingBucketMasks = new HashMap<>();

  /** Completing a future releases the reservation with that id. Used only on the loop. */
  private final Map<Long, CompletableFuture<Void>> releases = new HashMap<>();

  /** Each worker has an instance, and a node's edits must all use that of its first worker. */
  public IndexArbiter(EventLoop loop, Rpc rpc, MetadataService metadata) {
    this.loop = loop;
    this.rpc = rpc;
    this.metadata = metadata;
    this.reservations = new IndexReservations(metadata);
    this.health = new PeerHealth(rpc, HedgePolicy.createFixed(HEDGE_DELAY));
    rpc.register(RESERVE, this::serveReservation);
    rpc.register(RELEASE, id -> CompletableFuture.completedFuture(releaseReservation(id)));
  }

  /**
   * Returns the action that releases the indexes of {@code command}. Fails with status 413, or with
   * 503 if no majority of the voters answers.
   */
  public CompletableFuture<Runnable> reserveIndexes(SetIndexes command) {
    return CompletableFuture.supplyAsync(() -> reserveOnVoters(command), loop)
        .thenCompose(Function.identity());
  }

  /**
   * Makes every {@link SetIndexes} of the {@link IndexVersions} {@code bucketMask} that was
   * prepared before this call fail with status 409, unless it has committed. Returns a later state,
   * before which no node serves the database.
   */
  public CompletableFuture<ClusterMetadata> fenceEarlierChanges(long databaseId, long bucketMask) {
    return CompletableFuture.completedFuture(bucketMask)
        .thenComposeAsync(
            _ -> {
              pendingBucketMasks.merge(databaseId, bucketMask, (first, second) -> first | second);
              return fences.joinNextOperation(databaseId, () -> submitFence(databaseId));
            },
            loop);
  }

  private CompletableFuture<ClusterMetadata> submitFence(long databaseId) {
    long bucketMask = Objects.requireNonNull(pendingBucketMasks.remove(databaseId));
    return metadata
        .submit(IndexVersions.createFence(databaseId, bucketMask))
        .whenCompleteAsync((_, _) -> {}, loop);
  }

  private CompletableFuture<Boolean> serveReservation(Request request) {
    long id = request.reservationId();
    CompletableFuture<Void> release = releases.computeIfAbsent(id, _ -> new CompletableFuture<>());
    loop.schedule(EXPIRY_NANOS, () -> releaseReservation(id));
    return metadata
        .readLatest()
        .thenApply(
            _ -> {
              reservations.reserveIndexes(request.command());
              release.thenRun(() -> reservations.releaseIndexes(request.command()));
              return true;
            })
        .whenCompleteAsync((_, _) -> {}, loop);
  }

  private boolean releaseReservation(long id) {
    CompletableFuture<Void> release = releases.remove(id);
    return release != null && release.complete(null);
  }

  private CompletableFuture<Runnable> reserveOnVoters(SetIndexes command) {
    Request request = new Request(loop.getRandom().nextLong(), command);
    List<Integer> voterIds =
        metadata.getCurrent().getVoterIds().stream()
            .sorted(Comparator.comparing(nodeId -> !rpc.isResponsive(nodeId)))
            .toList();
    List<Integer> calledIds = new ArrayList<>();
    Runnable release =
        () ->
            loop.execute(
                () ->
                    calledIds.forEach(
                        nodeId ->
                            rpc.call(nodeId, RELEASE, request.reservationId(), TIMEOUT_NANOS)));
    return HedgedCall.callNodes(
            rpc,
            health,
            voterIds,
            voterIds.size() / 2 + 1,
            nodeId -> {
              calledIds.add(nodeId);
              return rpc.call(nodeId, RESERVE, request, TIMEOUT_NANOS);
            })
        .thenApply(_ -> release)
        .exceptionallyCompose(
            failure -> {
              release.run();
              return CompletableFuture.failedFuture(
                  DatabaseException.hasStatus(failure, 413)
                      ? failure
                      : DatabaseException.createUnavailable(
                          "No majority of the metadata voters reserved the indexes. Nothing was stored."));
            });
  }
}
