package io.purgedb.node;

import io.purgedb.cluster.ClusterMetadata;
import io.purgedb.cluster.MetadataCommand.ConfirmErasure;
import io.purgedb.cluster.MetadataService;
import io.purgedb.cluster.NodeInfo;
import io.purgedb.runtime.EventLoop;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Tells the metadata group when this node is leaving and has erased its last copy. */
record DecommissionMonitor(
    EventLoop loop, int nodeId, MetadataService metadata, List<Worker> workers) {
  private static final long CHECK_PERIOD_NANOS = Duration.ofMillis(500).toNanos();

  void scheduleCheck() {
    loop.schedule(
        CHECK_PERIOD_NANOS,
        () -> confirmErasure().whenCompleteAsync((_, _) -> scheduleCheck(), loop));
  }

  private CompletableFuture<ClusterMetadata> confirmErasure() {
    ClusterMetadata state = metadata.getCurrent();
    NodeInfo node = state.nodes().get(nodeId);
    if (node == null || node.state() != NodeInfo.State.LEAVING || state.assignsCopiesTo(nodeId)) {
      return CompletableFuture.completedFuture(state);
    }
    CompletableFuture<Boolean> isErased = CompletableFuture.completedFuture(true);
    for (Worker worker : workers) {
      isErased =
          isErased.thenCombine(
              CompletableFuture.completedFuture(worker)
                  .thenComposeAsync(Worker::hasErasedAllCopies, worker.getLoop()),
              Boolean::logicalAnd);
    }
    return isErased.thenCompose(
        isEmpty ->
            isEmpty
                ? metadata.submit(new ConfirmErasure(nodeId))
                : CompletableFuture.completedFuture(state));
  }
}
