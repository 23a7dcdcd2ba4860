package io.purgedb.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.simulator.cluster.Messages;

/** A busy copy may fetch a change for a query before it reaches the change's proposal. */
class OvertakenProposalTest {
  private static final int MERGE_METHOD_ID = 2;

  private int pushCount;

  @SeededTest
  void refusalByACopyThatHasTheResultStartsNoRepair(long seed) {
    Scenario scenario = new Scenario(seed);
    scenario.network.holdMessagesUnless(
        (_, targetId, message) -> targetId != scenario.third.id || !Messages.isProposal(message));
    scenario.saveUpdate(scenario.first, null);
    scenario.runForSeconds(1);

    scenario.network.releaseHeldMessages();
    scenario.network.setFilter(
        (_, _, message) -> {
          pushCount += Scenario.getMethodId(message) == MERGE_METHOD_ID ? 1 : 0;
          return true;
        });
    scenario.runForSeconds(1);

    assertThat(pushCount).isZero();
  }
}
