package io.purgedb.simulator.check;

import static java.util.Objects.requireNonNull;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.model.ShardId;
import io.purgedb.simulator.cluster.SimulatedCluster;
import io.purgedb.simulator.cluster.SimulatedCopy;
import io.purgedb.simulator.cluster.SimulatedNode;
import io.purgedb.simulator.history.InvariantViolation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * I14: after a power loss or with an empty disk, a copy does not serve while a peer stays down,
 * unless the operator declared that peer lost.
 */
final class UnprovenCopyAwaitsBothPeers implements Checker {
  /** A crashed process, which stays the node's latest until the node restarts. */
  private record Outage(SimulatedNode node, Object process) {}

  /** A copy of {@code shard} that was entitled to finish its recovery during {@code outage}. */
  private record Exemption(ShardId shard, Outage outage) {}

  private final SimulatedCluster cluster;
  private final int[] unprovenDiskCounts;
  private final Map<SimulatedNode, List<Outage>> outagesAtLoss = new HashMap<>();
  private final Map<SimulatedNode, Set<Exemption>> exemptionsSinceLoss = new HashMap<>();
  private List<Outage> previousOutages = List.of();

  UnprovenCopyAwaitsBothPeers(SimulatedCluster cluster) {
    this.cluster = cluster;
    unprovenDiskCounts = new int[cluster.nodes.size()];
  }

  @Override
  public void checkCopies(List<SimulatedCopy> copies) {
    List<Outage> outages = new ArrayList<>();
    for (SimulatedNode node : cluster.nodes) {
      if (unprovenDiskCounts[node.id] != node.getUnprovenDiskCount()) {
        unprovenDiskCounts[node.id] = node.getUnprovenDiskCount();
        outagesAtLoss.put(node, previousOutages);
        exemptionsSinceLoss.put(node, new HashSet<>());
      }
      if (!node.isRunning()) {
        outages.add(new Outage(node, node.getProcess()));
      }
    }
    previousOutages = outages;
    for (SimulatedCopy copy : copies) {
      for (Outage outage : outagesAtLoss.getOrDefault(copy.node(), List.of())) {
        if (copy.isServing()
            && !copy.node().hasRestoredProof()
            && !outage.node().isDeclaredLost()
            && outages.contains(outage)
            && cluster
                .getDatabase()
                .placement()
                .get(copy.getShard().index())
                .contains(outage.node().id)) {
          checkExemption(copy, outage);
        }
      }
    }
  }

  /** Decides on the first sample in which {@code copy} serves; later metadata cannot undo that. */
  private void checkExemption(SimulatedCopy copy, Outage outage) {
    boolean isFirstSample =
        requireNonNull(exemptionsSinceLoss.get(copy.node()))
            .add(new Exemption(copy.getShard(), outage));
    if (isFirstSample && !isUnknownToAllHolders(outage.node(), copy)) {
      throw new InvariantViolation("I14", copy, "it serves without a sync from " + outage.node());
    }
  }

  /**
   * Returns whether all holders that the node of {@code copy} knows, apart from one lost peer, have
   * metadata from before the cut-over to {@code successor}. That node cannot have voted, because it
   * needs a round with each of them, and at most one of them is on an old disk.
   */
  private boolean isUnknownToAllHolders(SimulatedNode successor, SimulatedCopy copy) {
    List<SimulatedNode> holders =
        getCachedPlacement(copy.node(), copy).stream()
            .map(cluster.nodes::get)
            .filter(node -> node == copy.node() || !node.isDeclaredLost())
            .toList();
    return holders.size() >= 2
        && holders.stream()
            .noneMatch(node -> getCachedPlacement(node, copy).contains(successor.id));
  }

  private List<Integer> getCachedPlacement(SimulatedNode node, SimulatedCopy copy) {
    DatabaseInfo database =
        requireNonNull(node.metadata.getCurrent().databases().get(cluster.getDatabase().name()));
    return database.placement().get(copy.getShard().index());
  }
}
