package io.purgedb.cluster;

import io.purgedb.cluster.MetadataCommand.SetVoters;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Selects new voters when one is leaving or lost, or the node count asks for another voter count.
 * Every voter runs it, and the first {@link SetVoters} of an epoch wins.
 */
final class VoterReplacement {
  private static final long CHECK_PERIOD_NANOS = Duration.ofSeconds(1).toNanos();

  private final EventLoop loop;
  private final int localNodeId;
  private final MetadataService metadata;
  private final MetadataDistributor distributor;

  VoterReplacement(
      EventLoop loop, int localNodeId, MetadataService metadata, MetadataDistributor distributor) {
    this.loop = loop;
    this.localNodeId = localNodeId;
    this.metadata = metadata;
    this.distributor = distributor;
  }

  void scheduleCheck() {
    loop.schedule(
        CHECK_PERIOD_NANOS, () -> replaceVoters().whenComplete((_, _) -> scheduleCheck()));
  }

  private CompletableFuture<?> replaceVoters() {
    ClusterMetadata state = metadata.getCurrent();
    if (!state.getVoterIds().contains(localNodeId) || !state.needsOtherVoters()) {
      return CompletableFuture.completedFuture(null);
    }
    // A voter without a recorded token waits for all others, so only nodes that answer are
    // candidates.
    List<NodeInfo> activeNodes = state.getActiveNodes();
    Map<Integer, Long> machineTokens = new TreeMap<>();
    List<CompletableFuture<Boolean>> probes = new ArrayList<>();
    for (NodeInfo node : activeNodes) {
      probes.add(
          distributor
              .pushState(node.id(), state)
              .thenAccept(token -> machineTokens.put(node.id(), token))
              .handle((_, _) -> true));
    }
    int voterCount = Placement.getVoterCount(activeNodes.size());
    return Futures.collectAll(probes)
        .thenCompose(
            _ -> {
              if (machineTokens.size() < voterCount) {
                return CompletableFuture.completedFuture(state);
              }
              List<Integer> voterIds =
                  Placement.selectVoters(
                      machineTokens.keySet().stream().map(state::getNode).toList(), voterCount);
              machineTokens.keySet().retainAll(voterIds);
              return metadata.submit(new SetVoters(state.voterEpoch(), voterIds, machineTokens));
            });
  }
}
