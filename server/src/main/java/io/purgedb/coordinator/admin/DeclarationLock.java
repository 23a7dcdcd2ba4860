package io.purgedb.coordinator.admin;

import io.purgedb.cluster.LostQuorums;
import io.purgedb.model.DatabaseException;
import io.purgedb.runtime.EventLoop;
import io.purgedb.transport.Method;
import io.purgedb.transport.Rpc;
import io.purgedb.transport.WorkerRouting;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Serializes declarations of lost nodes without the metadata group, so that the second of two
 * holders sees the first. The callers use the first worker of the reachable node with the lowest
 * id. Needs feature level 6.
 */
final class DeclarationLock {
  /** Acquires or releases the lock for the declaration of {@code nodeId}. */
  record Request(int nodeId, boolean acquires) {}

  /** Answers false if the declaration of another node holds the lock. */
  private static final Method<Request, Boolean> SET_LOCK =
      AdminJson.createMethod(213, Request.class, Boolean.class)
          .withRouting(WorkerRouting.toAnyWorker());

  private static final long CALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(4);

  /** Frees the lock of a caller that has failed. */
  private static final long LOCK_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(1);

  private final EventLoop loop;
  private int ownerNodeId;
  private long expiryNanos;

  DeclarationLock(EventLoop loop) {
    this.loop = loop;
    expiryNanos = loop.getNanos();
  }

  void registerMethod(Rpc rpc) {
    rpc.register(SET_LOCK, request -> CompletableFuture.completedFuture(trySetLock(request)));
  }

  /** Fails with status 503 while another declaration holds the lock on {@code lockNodeId}. */
  static <T> CompletableFuture<T> runExclusively(
      AdminWorker worker, int lockNodeId, int nodeId, Supplier<CompletableFuture<T>> declaration) {
    return worker
        .call(lockNodeId, SET_LOCK, new Request(nodeId, true), CALL_TIMEOUT_NANOS)
        .thenCompose(
            isAcquired -> {
              if (!isAcquired) {
                throw new DatabaseException(
                    503,
                    LostQuorums.FENCE_PENDING,
                    "The declaration of another node is in progress. Repeat the request.");
              }
              CompletableFuture<T> result =
                  CompletableFuture.completedFuture(null).thenCompose(_ -> declaration.get());
              Request release = new Request(nodeId, false);
              return result
                  .handle((_, _) -> release)
                  .thenCompose(_ -> worker.call(lockNodeId, SET_LOCK, release, CALL_TIMEOUT_NANOS))
                  .exceptionally(_ -> false)
                  .thenCompose(_ -> result);
            });
  }

  private boolean trySetLock(Request request) {
    long nowNanos = loop.getNanos();
    if (request.nodeId() != ownerNodeId && nowNanos - expiryNanos < 0) {
      return false;
    }
    ownerNodeId = request.nodeId();
    expiryNanos = request.acquires() ? nowNanos + LOCK_TIMEOUT_NANOS : nowNanos;
    return true;
  }
}
