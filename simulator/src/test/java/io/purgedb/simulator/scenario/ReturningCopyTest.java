package io.purgedb.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** A node that has just returned is busy and stale, so the others do not depend on it. */
class ReturningCopyTest {
  private static final int READ_METHOD_ID = 0;

  private final List<Integer> readNodeIds = new ArrayList<>();
  private Scenario scenario;

  @SeededTest
  void lateReadIsNotHedgedToIt(long seed) {
    endOutageOfThirdNode(seed);
    scenario.network.setLatency(Duration.ofMillis(8));

    assertThat(scenario.tryRead(scenario.first)).isTrue();

    assertThat(readNodeIds).containsOnly(scenario.second.id);
  }

  @SeededTest
  void readUsesItIfTheOtherPeerFallsSilent(long seed) {
    endOutageOfThirdNode(seed);
    scenario.second.getProcess().pause();

    assertThat(scenario.tryRead(scenario.first)).isTrue();

    assertThat(readNodeIds).contains(scenario.third.id);
  }

  private void endOutageOfThirdNode(long seed) {
    scenario = new Scenario(seed);
    scenario.saveUpdate(scenario.first, null);
    scenario.runForSeconds(1);
    scenario.third.getProcess().pause();
    for (int round = 0; round < 4; round++) {
      scenario.runForSeconds(1);
      scenario.readLeaves(scenario.first);
    }
    scenario.third.getProcess().resume();
    scenario.runForSeconds(1);
    scenario.network.setFilter(
        (_, targetId, message) ->
            Scenario.getMethodId(message) != READ_METHOD_ID || readNodeIds.add(targetId));
  }
}
