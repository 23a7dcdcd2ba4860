package io.purgedb.node;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.cluster.ClusterMetadata;
import io.purgedb.cluster.FormerDisks;
import io.purgedb.cluster.MetadataCommand;
import io.purgedb.cluster.MetadataCommand.ConfirmErasure;
import io.purgedb.cluster.MetadataService;
import io.purgedb.cluster.NodeInfo;
import io.purgedb.runtime.EventLoop;
import io.purgedb.storage.ReplacedDirectory;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Tells the metadata group when a disk of this node goes out of service: when its data directory
 * was replaced, and when the node is leaving and has erased its last copy. After its removal and
 * that erasure, the node erases the metadata too.
 */
record DecommissionMonitor(
    EventLoop loop, int nodeId, MetadataService metadata, List<Worker> workers) {
  private static final long CHECK_PERIOD_NANOS = Duration.ofMillis(500).toNanos();

  void scheduleCheck() {
    loop.schedule(
        CHECK_PERIOD_NANOS,
        () -> {
          if (metadata.getCurrent().removedNodeIds().contains(nodeId)) {
            eraseMetadata();
            return;
          }
          testAllWorkers(
                  worker -> completedFuture(!ReplacedDirectory.isRecorded(worker.getStore())))
              .thenComposeAsync(this::reportDisks, loop)
              .whenCompleteAsync((_, _) -> scheduleCheck(), loop);
        });
  }

  /** The workers need the metadata to erase their copies after a restart. */
  private void eraseMetadata() {
    testAllWorkers(Worker::hasErasedAllCopies)
        .thenCompose(
            hasErasedCopies ->
                hasErasedCopies
                    ? metadata.eraseFiles().thenApply(_ -> true)
                    : completedFuture(false))
        .whenCompleteAsync(
            (isErased, failure) -> {
              if (failure != null || !isErased) {
                scheduleCheck();
              }
            },
            loop);
  }

  private CompletableFuture<ClusterMetadata> reportDisks(boolean hasOriginalDirectory) {
    ClusterMetadata state = metadata.getCurrent();
    NodeInfo node = state.nodes().get(nodeId);
    boolean isLeaving = node != null && node.state() == NodeInfo.State.LEAVING;
    boolean isReported = FormerDisks.listReplacedNodeIds(state).contains(nodeId);
    if (hasOriginalDirectory || isReported) {
      return isLeaving && !state.assignsCopiesTo(nodeId)
          ? submitIfAllWorkersMatch(
              worker ->
                  isReported || worker.hasOriginalDirectory()
                      ? worker.hasErasedAllCopies()
                      : completedFuture(false),
              new ConfirmErasure(nodeId))
          : completedFuture(state);
    }
    // If the copies refuse service because all nodes have older directories, a commit would make
    // the metadata of the latest directories count as rolled back.
    return isLeaving || state.assignsCopiesTo(nodeId)
        ? submitIfAllWorkersMatch(
            worker -> completedFuture(worker.findUnavailabilityReason().isEmpty()),
            FormerDisks.createReplacementCommand(nodeId))
        : completedFuture(state);
  }

  private CompletableFuture<ClusterMetadata> submitIfAllWorkersMatch(
      Function<Worker, CompletableFuture<Boolean>> predicate, MetadataCommand command) {
    return testAllWorkers(predicate)
        .thenCompose(
            isMatch -> isMatch ? metadata.submit(command) : completedFuture(metadata.getCurrent()));
  }

  /** Evaluates {@code predicate} on the loop of each worker. */
  private CompletableFuture<Boolean> testAllWorkers(
      Function<Worker, CompletableFuture<Boolean>> predicate) {
    CompletableFuture<Boolean> result = completedFuture(true);
    for (Worker worker : workers) {
      result =
          result.thenCombine(
              completedFuture(worker).thenComposeAsync(predicate, worker.getLoop()),
              Boolean::logicalAnd);
    }
    return result;
  }
}
