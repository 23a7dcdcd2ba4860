package io.purgedb.simulator.cluster;

import static java.util.Objects.requireNonNull;

import io.purgedb.cluster.ClusterMetadata;
import io.purgedb.cluster.MetadataCommand.ChangeNodes;
import io.purgedb.cluster.NodeInfo;
import io.purgedb.simulator.cluster.Coverage.Event;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Adds, removes and replaces nodes at random, and keeps nodes on stale metadata. */
final class TopologyFaults {
  private static final int COPY_COUNT = 3;
  private static final long MAX_OUTAGE_NANOS = Duration.ofSeconds(4).toNanos();

  private final SimulatedCluster cluster;
  private final SplittableRandom random;

  /** Returns whether a node may lose its data now, and if so records that it did. */
  private final Predicate<SimulatedNode> tryDamage;

  private final List<ClusterMetadata> states = new ArrayList<>();
  private int nextSpareIndex;
  private boolean isStopped;

  TopologyFaults(SimulatedCluster cluster, Predicate<SimulatedNode> tryDamage) {
    this.cluster = cluster;
    this.tryDamage = tryDamage;
    random = cluster.scheduler.createRandom();
    nextSpareIndex = cluster.config.nodeCount();
    cluster.metadata.addListener(this::recordState);
  }

  void start() {
    if (cluster.nodes.size() > cluster.config.nodeCount()) {
      scheduleRepeatedly(this::changeNodes);
      scheduleRepeatedly(this::cutOffMetadata);
    }
  }

  void stop() {
    isStopped = true;
    cluster.nodes.forEach(node -> node.metadata.setConnected(true));
  }

  /** Gives a node that is down the cache of an old disk. */
  void rollBackMetadata(SimulatedNode node) {
    node.metadata.rollBack(states.get(random.nextInt(states.size())));
    scheduleReconnection(node);
  }

  private void changeNodes(SimulatedNode node) {
    ClusterMetadata state = cluster.metadata.getCurrent();
    List<NodeInfo> added = new ArrayList<>();
    if (nextSpareIndex < cluster.nodes.size() && random.nextInt(4) > 0) {
      added.add(new NodeInfo(nextSpareIndex, "", "n" + nextSpareIndex++, 1, false));
    }
    NodeInfo member = state.nodes().get(node.id);
    int remainingCount =
        state.getActiveNodes().size()
            + added.size()
            - (member != null && member.isActive() ? 1 : 0);
    boolean isRemoved = member != null && remainingCount >= COPY_COUNT && random.nextBoolean();
    // The node may still be running, which the operator cannot always know.
    boolean isLost = isRemoved && random.nextInt(3) == 0 && tryDamage.test(node);
    if (isLost) {
      cluster.coverage.record(Event.LOST_NODE);
      node.markLost();
    }
    ChangeNodes command = new ChangeNodes(added, isRemoved ? List.of(node.id) : List.of(), isLost);
    cluster.trace(command);
    cluster.metadata.submit(command).join();
  }

  private void cutOffMetadata(SimulatedNode node) {
    cluster.coverage.record(Event.STALE_METADATA);
    cluster.trace("stale metadata", node);
    node.metadata.setConnected(false);
    scheduleReconnection(node);
  }

  private void scheduleReconnection(SimulatedNode node) {
    cluster.scheduler.schedule(
        random.nextLong(MAX_OUTAGE_NANOS), () -> node.metadata.setConnected(true));
  }

  private void recordState(ClusterMetadata state) {
    if (!states.isEmpty()
        && !cluster
            .getDatabase()
            .placement()
            .equals(
                requireNonNull(states.getLast().databases().get(cluster.getDatabase().name()))
                    .placement())) {
      cluster.coverage.record(Event.MOVE);
    }
    states.add(state);
    cluster.trace("placement", cluster.getDatabase().placement(), cluster.getDatabase().moves());
  }

  private void scheduleRepeatedly(Consumer<SimulatedNode> fault) {
    cluster.scheduler.schedule(
        random.nextLong(MAX_OUTAGE_NANOS >> random.nextInt(3)),
        () -> {
          if (!isStopped) {
            fault.accept(cluster.nodes.get(random.nextInt(cluster.nodes.size())));
            scheduleRepeatedly(fault);
          }
        });
  }
}
