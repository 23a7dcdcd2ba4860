package io.purgedb.simulator.check;

import io.purgedb.simulator.cluster.ClusterConfig;
import io.purgedb.simulator.cluster.SimulatedCluster;
import io.purgedb.simulator.cluster.SimulatedNode;

/** The deadlines of erasure from now. Index files have the one that the run has configured. */
final class ErasureDeadlines {
  private final SimulatedCluster cluster;
  private final long startNanos;

  ErasureDeadlines(SimulatedCluster cluster) {
    this.cluster = cluster;
    startNanos = cluster.scheduler.getNanos();
  }

  /** Returns whether {@code text}, which {@code node} still holds, should have been erased. */
  boolean isOverdue(SimulatedNode node, String text) {
    long elapsedNanos = cluster.scheduler.getNanos() - startNanos;
    return elapsedNanos >= ClusterConfig.ERASURE_DEADLINE.toNanos()
        || (elapsedNanos >= cluster.config.worker().index().erasureDeadlineNanos()
            && node.disk.findFilesContaining(text).stream()
                .anyMatch(path -> path.toString().contains("/indexes/")));
  }

  static String describeLeak(SimulatedNode node, String text) {
    return "the files %s of %s, or two adjacent log segments, hold %s"
        .formatted(node.disk.findFilesContaining(text), node, text);
  }
}
