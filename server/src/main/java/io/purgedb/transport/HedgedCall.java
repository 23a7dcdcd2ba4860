package io.purgedb.transport;

import io.purgedb.model.DatabaseException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Makes an idempotent call to one node after another. The next node is called when the latest one
 * answers or fails, or after the hedge delay if it is unresponsive or the budget allows a hedge.
 */
public final class HedgedCall<R> {
  private final Rpc rpc;
  private final PeerHealth health;
  private final List<Integer> nodeIds;
  private final IntFunction<CompletableFuture<R>> callNode;
  private final CompletableFuture<R> result = new CompletableFuture<>();
  private int missingCount;
  private int startedCount;
  private int finishedCount;
  private @Nullable Throwable lastFailure;

  private HedgedCall(
      Rpc rpc,
      PeerHealth health,
      List<Integer> nodeIds,
      int requiredCount,
      IntFunction<CompletableFuture<R>> callNode) {
    this.rpc = rpc;
    this.health = health;
    this.nodeIds = nodeIds;
    this.missingCount = requiredCount;
    this.callNode = callNode;
  }

  /**
   * Completes with the last of {@code requiredCount} answers. Fails with the first failure whose
   * status is not 503, or with the last one once every call has ended.
   *
   * @param nodeIds at least {@code requiredCount} nodes, in the order of preference
   * @param callNode its result must complete on the loop of {@code rpc}
   */
  public static <R> CompletableFuture<R> callNodes(
      Rpc rpc,
      PeerHealth health,
      List<Integer> nodeIds,
      int requiredCount,
      IntFunction<CompletableFuture<R>> callNode) {
    HedgedCall<R> call = new HedgedCall<>(rpc, health, nodeIds, requiredCount, callNode);
    call.startAttempt(0);
    return call.result;
  }

  /** Does nothing unless {@code nodeIndex} is that of the next node. */
  private void startAttempt(int nodeIndex) {
    if (canStartAttempt(nodeIndex)) {
      new Attempt(startedCount++).sendRequest();
    }
  }

  private boolean canStartAttempt(int nodeIndex) {
    return !result.isDone() && nodeIndex == startedCount && nodeIndex < nodeIds.size();
  }

  private final class Attempt implements PeerHealth.Watcher {
    private final int nodeIndex;
    private final int nodeId;
    private final long startNanos = rpc.loop.getNanos();

    Attempt(int nodeIndex) {
      this.nodeIndex = nodeIndex;
      this.nodeId = nodeIds.get(nodeIndex);
    }

    void sendRequest() {
      health.recordRequest(nodeId, startNanos);
      callNode.apply(nodeId).whenComplete(this::handleOutcome);
      if (!isFinished()) {
        health.watch(this, startNanos);
      }
    }

    @Override
    public boolean isFinished() {
      return !canStartAttempt(nodeIndex + 1);
    }

    @Override
    public void onHedgeDelay() {
      if (health.shouldHedge(nodeId, rpc.loop.getNanos() - startNanos, true)) {
        startAttempt(nodeIndex + 1);
      } else {
        health.watch(this, rpc.loop.getNanos());
      }
    }

    private void handleOutcome(R response, @Nullable Throwable failure) {
      finishedCount++;
      if (failure == null) {
        long nowNanos = rpc.loop.getNanos();
        health.recordResponse(nodeId, nowNanos - startNanos, nowNanos);
        if (--missingCount == 0) {
          result.complete(response);
        }
      } else {
        lastFailure = failure;
      }
      if (lastFailure != null
          && (finishedCount == nodeIds.size() || !DatabaseException.hasStatus(lastFailure, 503))) {
        result.completeExceptionally(lastFailure);
      }
      startAttempt(nodeIndex + 1);
    }
  }
}
