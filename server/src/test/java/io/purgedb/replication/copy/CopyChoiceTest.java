package io.purgedb.replication.copy;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.cluster.NodeInfo;
import io.purgedb.cluster.Placement;
import io.purgedb.testing.Scheduler;
import io.purgedb.testing.SimulatedEventLoop;
import io.purgedb.testing.SimulatedNetwork;
import io.purgedb.transport.HedgePolicy;
import io.purgedb.transport.PeerHealth;
import io.purgedb.transport.Rpc;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CopyChoiceTest {
  private static final long MILLISECOND = 1_000_000;

  private static final HedgePolicy POLICY = HedgePolicy.createAdaptive(Duration.ofMillis(24));

  private final Scheduler scheduler = new Scheduler(1);
  private final SimulatedEventLoop loop = scheduler.createProcess("node").createLoop();
  private final Rpc rpc = new Rpc(loop, new SimulatedNetwork(scheduler).createEndpoint(0, 0, loop));
  private final PeerHealth health = new PeerHealth(rpc, POLICY);
  private long nowNanos = loop.getNanos();

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void nodeForwardsToAboutAThirdOfTheNodes(boolean hasZones) {
    Map<Integer, NodeInfo> nodes = new TreeMap<>();
    for (int id = 0; id < 60; id++) {
      nodes.put(id, new NodeInfo(id, hasZones ? "zone" + id / 20 : "", "localhost", 0, false));
    }
    List<List<Integer>> placement = Placement.placeShards(nodes.values(), Map.of(), 128);
    for (NodeInfo local : nodes.values()) {
      Set<Integer> targetIds = new HashSet<>();
      for (List<Integer> nodeIds : placement) {
        targetIds.add(nodeIds.get(ReplicaSet.findNearestCopy(nodeIds, nodes, local.id())));
      }
      assertThat(targetIds).hasSize(20).allMatch(id -> nodes.get(id).zone().equals(local.zone()));
    }
  }

  @Test
  void slowNodeGetsOnlyProbesUntilItRecovers() {
    assertThat(countRequestsToFirstNode(1000, MILLISECOND)).isEqualTo(1000);
    assertThat(countRequestsToFirstNode(3500, 100 * MILLISECOND)).isBetween(4, 12);
    countRequestsToFirstNode(1000, MILLISECOND);
    assertThat(countRequestsToFirstNode(1000, MILLISECOND)).isEqualTo(1000);
  }

  @Test
  void oneOutlierMarksNoNodeAsSlow() {
    countRequestsToFirstNode(1000, MILLISECOND);
    countRequestsToFirstNode(1, 900 * MILLISECOND);
    assertThat(health.isSlow(1)).isFalse();
  }

  @Test
  void hedgesAreBoundedByTheFinishedOperations() {

    assertThat(countAllowedHedges()).isEqualTo(POLICY.maxBurstCount());
    for (int index = 0; index < 3 * POLICY.callsPerHedge(); index++) {
      health.recordResponse(1, MILLISECOND, nowNanos);
    }
    assertThat(countAllowedHedges()).isEqualTo(3);
  }

  @Test
  void stalledCallExceedsTheBudgetOnlyIfItsNodeHasNoBacklog() {
    long stallNanos = POLICY.stallDelay().toNanos();
    countAllowedHedges();
    assertThat(health.shouldHedge(1, stallNanos - 1, true)).isFalse();
    assertThat(health.shouldHedge(1, stallNanos, false)).isTrue();

    health.recordResponse(1, stallNanos, nowNanos);
    assertThat(health.shouldHedge(1, stallNanos, false)).isFalse();

    scheduler.runFor(POLICY.stallDelay().multipliedBy(2));
    assertThat(health.shouldHedge(1, stallNanos, false)).isTrue();
  }

  private long countAllowedHedges() {
    return IntStream.range(0, 10_000).filter(_ -> health.tryAcquireHedge()).count();
  }

  /** Each millisecond, node 2 responds within 1 ms, and node 1 gets a request unless it is slow. */
  private int countRequestsToFirstNode(int durationMillis, long latencyNanos) {
    int requestCount = 0;
    for (int step = 0; step < durationMillis; step++) {
      nowNanos += MILLISECOND;
      health.recordResponse(2, MILLISECOND, nowNanos);
      if (!health.isAvoided(1, nowNanos)) {
        health.recordRequest(1, nowNanos);
        health.recordResponse(1, latencyNanos, nowNanos);
        requestCount++;
      }
    }
    return requestCount;
  }
}
