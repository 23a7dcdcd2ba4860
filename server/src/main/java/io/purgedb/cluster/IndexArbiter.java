package io.purgedb.cluster;

import io.purgedb.cluster.MetadataCommand.SetIndexes;
import io.purgedb.model.DatabaseException;
import io.purgedb.runtime.EventLoop;
import io.purgedb.transport.Codec;
import io.purgedb.transport.Method;
import io.purgedb.transport.Rpc;
import io.purgedb.transport.WorkerRouting;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Counts the unfinished index changes of all nodes against a database's limits. An edit needs a
 * reservation on a majority of the voters, so two edits meet on one of them. All nodes ask the
 * voters in the same order, so that the first of them selects one of two edits. Thread-safe.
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

  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** The next voter is asked too if one has not answered after this time. */
  private static final long HEDGE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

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

  /**
   * Returns the action that releases the indexes of {@code command}. Fails with status 413, or with
   * 503 if no majority of the voters answers.
   */
  public CompletableFuture<Runnable> reserveIndexes(SetIndexes command) {
    return CompletableFuture.supplyAsync(() -> new Attempt(command).startAttempt(), loop)
        .thenCompose(Function.identity());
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

  /** The calls for one edit. Used only on the loop. */
  private final class Attempt {
    private final Request request;
    private final List<Integer> voterIds;
    private final Set<Integer> grantingIds = new HashSet<>();
    private final CompletableFuture<Runnable> result = new CompletableFuture<>();
    private int callCount;
    private int responseCount;

    Attempt(SetIndexes command) {
      request = new Request(loop.getRandom().nextLong(), command);
      voterIds =
          metadata.getCurrent().getVoterIds().stream()
              .sorted(Comparator.comparing(nodeId -> !rpc.isResponsive(nodeId)))
              .toList();
    }

    CompletableFuture<Runnable> startAttempt() {
      callVoter(0);
      return result;
    }

    /** Does nothing unless {@code voterIndex} is that of the next voter. */
    private void callVoter(int voterIndex) {
      if (result.isDone() || voterIndex != callCount || voterIndex == voterIds.size()) {
        return;
      }
      int nodeId = voterIds.get(callCount++);
      loop.schedule(HEDGE_DELAY_NANOS, () -> callVoter(voterIndex + 1));
      rpc.call(nodeId, RESERVE, request, TIMEOUT_NANOS)
          .whenComplete(
              (_, failure) -> {
                handleResponse(nodeId, failure);
                callVoter(voterIndex + 1);
              });
    }

    private void handleResponse(int nodeId, @Nullable Throwable failure) {
      responseCount++;
      if (failure == null) {
        grantingIds.add(nodeId);
      }
      if (Placement.isMajority(voterIds, grantingIds::contains)) {
        result.complete(() -> loop.execute(this::releaseOnVoters));
      } else if (failure != null && DatabaseException.hasStatus(failure, 413)) {
        failAttempt(failure);
      } else if (responseCount == voterIds.size()) {
        failAttempt(
            DatabaseException.createUnavailable(
                "No majority of the metadata voters reserved the indexes. Nothing was stored."));
      }
    }

    private void failAttempt(Throwable failure) {
      if (result.completeExceptionally(failure)) {
        releaseOnVoters();
      }
    }

    private void releaseOnVoters() {
      for (int nodeId : voterIds.subList(0, callCount)) {
        rpc.call(nodeId, RELEASE, request.reservationId(), TIMEOUT_NANOS);
      }
    }
  }
}
