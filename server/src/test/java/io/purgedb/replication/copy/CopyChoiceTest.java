package io.purgedb.replication.copy;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.cluster.NodeInfo;
import io.purgedb.cluster.Placement;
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

  private final ResponseTimes times = new ResponseTimes(0);
  private long nowNanos;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void nodeForwardsToAboutAThirdOfTheNodes(boolean hasZones) {
    Map<Integer, NodeInfo> nodes = new TreeMap<>();
    for (int id = 0; id < 60; id++) {
      nodes.put(id, new NodeInfo(id, hasZones ? "zone" + id / 20 : "", "localhost", 0, false));
    }
    List<List<Integer>> placement = Placement.placeShards(nodes.values(), List.of(), 128);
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
    assertThat(times.isSlow(1, nowNanos)).isFalse();
  }

  @Test
  void hedgesAreBoundedByTheFinishedOperations() {
    HedgeTimer timer = new HedgeTimer(null, 24 * MILLISECOND);
    assertThat(countAllowedHedges(timer)).isEqualTo(HedgeTimer.MAX_HEDGE_BURST_COUNT);
    for (int index = 0; index < 3 * HedgeTimer.OPERATIONS_PER_HEDGE; index++) {
      timer.recordLatency(MILLISECOND);
    }
    assertThat(countAllowedHedges(timer)).isEqualTo(3);
  }

  private static long countAllowedHedges(HedgeTimer timer) {
    return IntStream.range(0, 10_000).filter(_ -> timer.tryAcquireHedge()).count();
  }

  /** Each millisecond, node 2 responds within 1 ms, and node 1 gets a request unless it is slow. */
  private int countRequestsToFirstNode(int durationMillis, long latencyNanos) {
    int requestCount = 0;
    for (int step = 0; step < durationMillis; step++) {
      nowNanos += MILLISECOND;
      times.recordResponse(2, nowNanos - MILLISECOND, nowNanos);
      if (!times.isSlow(1, nowNanos)) {
        times.recordRequest(1, nowNanos);
        times.recordResponse(1, nowNanos - latencyNanos, nowNanos);
        requestCount++;
      }
    }
    return requestCount;
  }
}
