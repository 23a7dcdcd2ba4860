package io.purgedb.cluster;

import io.purgedb.cluster.MetadataCommand.SetIndexes;
import io.purgedb.model.DatabaseException;
import io.purgedb.runtime.EventLoop;
import io.purgedb.transport.Codec;
import io.purgedb.transport.Method;
import io.purgedb.transport.Rpc;
import io.purgedb.transport.WorkerRouting;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * Counts the unfinished index changes of all nodes against a database's limits. The first
 * responsive node of its shard 0 holds the reservations. If that node does not answer, the edit
 * proceeds, and only the metadata enforces the limits. Thread-safe.
 */
public final class IndexArbiter {
  private record Request(long reservationId, SetIndexes command) {}

  private static final Method<Request, Boolean> RESERVE =
      new Method<Request, Boolean>(
              62,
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
      new Method<>(63, Codec.LONG, Codec.BOOLEAN).withRouting(WorkerRouting.toAnyWorker());

  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Ends the reservation of a node that failed during its edit. */
  private static final long EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final EventLoop loop;
  private final Rpc rpc;
  private final MetadataService metadata;
  private final IndexReservations reservations;

  /** Completing a future releases the reservation with that id. Used only on the loop. */
  private final Map<Long, CompletableFuture<Void>> releases = new HashMap<>();

  /** Each worker has an instance, and a node's edits must all use that of its first worker. */
  public IndexArbiter(EventLoop loop, Rpc rpc, MetadataService metadata) {
    this.loop = loop;
    this.rpc = rpc;
    this.metadata = metadata;
    this.reservations = new IndexReservations(metadata);
    rpc.register(RESERVE, this::serveReservation);
    rpc.register(RELEASE, id -> CompletableFuture.completedFuture(releaseReservation(id)));
  }

  /** Returns the action that releases the indexes of {@code command}, or fails with status 413. */
  public CompletableFuture<Runnable> reserveIndexes(DatabaseInfo database, SetIndexes command) {
    return CompletableFuture.supplyAsync(() -> callArbiter(database, command), loop)
        .thenCompose(Function.identity());
  }

  private CompletableFuture<Runnable> callArbiter(DatabaseInfo database, SetIndexes command) {
    int nodeId =
        database.placement().getFirst().stream()
            .filter(rpc::isResponsive)
            .findFirst()
            .orElse(rpc.getLocalNodeId());
    long id = loop.getRandom().nextLong();
    Runnable release = () -> loop.execute(() -> rpc.call(nodeId, RELEASE, id, TIMEOUT_NANOS));
    return rpc.call(nodeId, RESERVE, new Request(id, command), TIMEOUT_NANOS)
        .exceptionallyCompose(
            failure ->
                DatabaseException.hasStatus(failure, 413)
                    ? CompletableFuture.failedFuture(failure)
                    : CompletableFuture.completedFuture(false))
        .thenApply(_ -> release);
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
}
