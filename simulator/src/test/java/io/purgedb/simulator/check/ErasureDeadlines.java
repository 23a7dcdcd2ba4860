package io.purgedb.simulator.check;

import io.purgedb.simulator.cluster.ClusterConfig;
import io.purgedb.simulator.cluster.SimulatedCluster;
import java.nio.file.Path;
import java.util.List;

/** The deadlines of erasure from now. Index files have the one that the run has configured. */
final class ErasureDeadlines {
  private final SimulatedCluster cluster;
  private final long startNanos;

  ErasureDeadlines(SimulatedCluster cluster) {
    this.cluster = cluster;
    startNanos = cluster.scheduler.getNanos();
  }

  /** Returns whether one of {@code paths} should no longer hold erased bytes. */
  boolean isOverdue(List<Path> paths) {
    long elapsedNanos = cluster.scheduler.getNanos() - startNanos;
    return paths.stream().anyMatch(path -> elapsedNanos >= getTimeoutNanos(path));
  }

  private long getTimeoutNanos(Path path) {
    return path.toString().contains("/indexes/")
        ? cluster.config.worker().index().erasureDeadlineNanos()
        : ClusterConfig.ERASURE_DEADLINE.toNanos();
  }
}
