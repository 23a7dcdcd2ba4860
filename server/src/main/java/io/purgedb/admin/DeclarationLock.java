package io.purgedb.admin;

import io.purgedb.cluster.LostQuorums;
import io.purgedb.model.DatabaseException;
import io.purgedb.runtime.EventLoop;
import io.purgedb.transport.Method;
import io.purgedb.transport.MethodId;
import io.purgedb.transport.Rpc;
import io.purgedb.transport.WorkerRouting;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Serializes declarations and removals of lost nodes without the metadata group, so that the second
 * of two holders sees the first. The callers use the first worker of the reachable node with the
 * lowest id.
 */
final class DeclarationLock {
  /**
   * Acquires or releases the lock for the declaration of {@code nodeId}, or a removal if negative.
   */
  record Request(int nodeId, boolean acquires) {}

  /** Answers false if the declaration of another node holds the lock. */
  private static final Method<Request, Boolean> SET_LOCK =
      AdminJson.createMethod(MethodId.SET_DECLARATION_LOCK, Request.class, Boolean.class)
          .withRouting(WorkerRouting.toAnyWorker());

  private static final long CALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(4);

  /** Frees the lock of a caller that has failed. */
  private static final long LOCK_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(1);

  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final int MAX_REMOVAL_RETRY_COUNT = 75;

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
            isAcquired ->
                isAcquired
                    ? runAndRelease(worker, lockNodeId, nodeId, declaration)
                    : CompletableFuture.failedFuture(createBusyError()));
  }

  /**
   * Runs the {@code removal} of {@code nodeId} under the lock of the first of {@code lockNodeIds}
   * that answers. Waits up to 15 s for another owner, and then fails with status 503.
   */
  static <T> CompletableFuture<T> runRemoval(
      AdminWorker worker,
      List<Integer> lockNodeIds,
      int nodeId,
      Supplier<CompletableFuture<T>> removal) {
    int ownerId = -1 - nodeId;
    return acquireFirstLock(worker, lockNodeIds, ownerId, MAX_REMOVAL_RETRY_COUNT)
        .thenCompose(lockNodeId -> runAndRelease(worker, lockNodeId, ownerId, removal));
  }

  /** Completes with the id of the node that has granted the lock. */
  private static CompletableFuture<Integer> acquireFirstLock(
      AdminWorker worker, List<Integer> lockNodeIds, int ownerId, int retryCount) {
    return worker
        .call(lockNodeIds.getFirst(), SET_LOCK, new Request(ownerId, true), CALL_TIMEOUT_NANOS)
        .<CompletableFuture<Integer>>handleAsync(
            (isAcquired, failure) -> {
              if (failure != null) {
                return lockNodeIds.size() > 1
                    ? acquireFirstLock(
                        worker, lockNodeIds.subList(1, lockNodeIds.size()), ownerId, retryCount)
                    : CompletableFuture.failedFuture(failure);
              }
              if (isAcquired) {
                return CompletableFuture.completedFuture(lockNodeIds.getFirst());
              }
              return retryCount == 0
                  ? CompletableFuture.failedFuture(createBusyError())
                  : worker
                      .parts
                      .loop()
                      .delay(RETRY_DELAY_NANOS)
                      .thenCompose(
                          _ -> acquireFirstLock(worker, lockNodeIds, ownerId, retryCount - 1));
            },
            worker.parts.loop())
        .thenCompose(Function.identity());
  }

  private static <T> CompletableFuture<T> runAndRelease(
      AdminWorker worker, int lockNodeId, int ownerId, Supplier<CompletableFuture<T>> action) {
    CompletableFuture<T> result =
        CompletableFuture.completedFuture(null).thenCompose(_ -> action.get());
    Request release = new Request(ownerId, false);
    return result
        .handle((_, _) -> release)
        .thenCompose(_ -> worker.call(lockNodeId, SET_LOCK, release, CALL_TIMEOUT_NANOS))
        .exceptionally(_ -> false)
        .thenCompose(_ -> result);
  }

  private static DatabaseException createBusyError() {
    return new DatabaseException(
        503,
        LostQuorums.FENCE_PENDING,
        "The declaration or removal of another lost node is in progress. Repeat the request.");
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
