package io.purgedb.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.replication.copy.SyncProtocol;
import io.purgedb.simulator.cluster.Messages;
import io.purgedb.simulator.history.KnownRevision;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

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

  /** The other peer is too busy to have applied an update that the returning copy has saved. */
  @SeededTest
  void itSettlesAMismatchWithoutARepair(long seed) {
    endOutageOfThirdNode(seed);
    KnownRevision parent = scenario.readLeaves(scenario.first).getFirst();
    scenario.network.setFilter(
        (_, targetId, message) -> targetId != scenario.second.id || !Messages.isProposal(message));
    scenario.saveUpdate(scenario.first, parent);
    readNodeIds.clear();
    scenario.network.delayMessagesUnless(
        (_, targetId, message) -> {
          recordRead(targetId, message);
          return targetId != scenario.second.id;
        },
        Duration.ofMillis(10));

    CompletableFuture<Boolean> read =
        scenario.client.readDocument(
            scenario.first, scenario.simulation.history.getDocument(Scenario.ID), false);

    assertThat(scenario.scheduler.await(read)).isTrue();
    assertThat(readNodeIds).filteredOn(id -> id == scenario.second.id).hasSizeLessThan(3);
  }

  @SeededTest
  void itPrefersItsPeersToItsOwnStaleCopy(long seed) {
    scenario = new Scenario(seed);
    scenario.saveUpdate(scenario.first, null);
    scenario.network.isolate(scenario.third.id);
    scenario.runForSeconds(4);
    scenario.network.setFilter(
        (_, targetId, message) ->
            recordRead(targetId, message)
                && Scenario.getMethodId(message) != SyncProtocol.PULL.id());
    scenario.network.heal();
    scenario.runForSeconds(1);

    assertThat(scenario.tryRead(scenario.third)).isTrue();

    assertThat(readNodeIds).containsExactlyInAnyOrder(scenario.first.id, scenario.second.id);
  }

  private boolean recordRead(int targetId, byte[] message) {
    return Scenario.getMethodId(message) != READ_METHOD_ID || readNodeIds.add(targetId);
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
    scenario.network.setFilter((_, targetId, message) -> recordRead(targetId, message));
  }
}
