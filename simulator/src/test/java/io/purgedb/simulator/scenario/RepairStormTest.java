package io.purgedb.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.coordinator.document.WriteRouting;
import io.purgedb.simulator.cluster.ClusterConfig;
import io.purgedb.simulator.cluster.SimulatedNode;
import io.purgedb.simulator.history.KnownRevision;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Reads of a hot document with a long history, whose only two copies include a slow one. */
class RepairStormTest {
  private static final int READ_METHOD_ID = 0;
  private static final int HISTORY_LENGTH = 200;
  private static final int HISTORY_BYTES = HISTORY_LENGTH * 16;

  private Scenario scenario;
  private long sentBytes;

  @SeededTest
  void readsSucceedWithoutEachTransferringTheHistory(long seed) {
    scenario =
        new Scenario(
            seed,
            random ->
                new ClusterConfig(
                    4,
                    1,
                    1,
                    HISTORY_LENGTH,
                    WriteRouting.LOCAL_COPY,
                    ClusterConfig.createSingleShard(random).worker()));
    KnownRevision revision = null;
    for (int generation = 0; generation < HISTORY_LENGTH; generation++) {
      revision = scenario.saveUpdate(scenario.first, revision);
    }
    scenario.network.isolate(scenario.third.id);
    scenario.runForSeconds(3);
    scenario.network.setFilter(
        (_, _, message) -> {
          sentBytes += message.length;
          return true;
        });
    scenario.network.setLatency(Duration.ofMillis(20));
    updateRepeatedly(revision);

    List<CompletableFuture<Boolean>> reads = new ArrayList<>();
    for (int millis = 0; millis < 1500; millis++) {
      if (millis % 150 == 0) {
        scenario.second.getProcess().pause();
      } else if (millis % 150 == 100) {
        scenario.second.getProcess().resume();
      }
      for (SimulatedNode node : scenario.simulation.cluster.nodes) {
        if (node != scenario.third) {
          reads.add(
              scenario.client.readDocument(
                  node, scenario.simulation.history.getDocument(Scenario.ID), false));
        }
      }
      scenario.scheduler.runFor(Duration.ofMillis(1));
    }

    assertThat(reads).allMatch(scenario.scheduler::await);
    assertThat(sentBytes / reads.size()).isLessThan(HISTORY_BYTES / 2);
  }

  @SeededTest
  void lateResponseCompletesAReadWhoseRepairIsStalled(long seed) {
    scenario = new Scenario(seed);
    KnownRevision root = scenario.saveUpdate(scenario.first, null);
    scenario.awaitEqualCopies();
    scenario.runForSeconds(3);
    scenario.network.setFilter(
        (source, target, message) ->
            !Scenario.isRequest(message)
                || (source != scenario.second.id && target != scenario.second.id));
    scenario.saveUpdate(scenario.first, root);

    // Each peer gets the request of the read, and none of its repair.
    Set<Integer> askedNodeIds = new HashSet<>();
    scenario.network.setFilter(
        (_, target, message) ->
            !Scenario.isRequest(message)
                || (Scenario.getMethodId(message) == READ_METHOD_ID && askedNodeIds.add(target)));
    scenario.network.holdMessagesUnless((source, _, _) -> source != scenario.third.id);
    CompletableFuture<Boolean> read =
        scenario.client.readDocument(
            scenario.first, scenario.simulation.history.getDocument(Scenario.ID), false);
    scenario.scheduler.runFor(Duration.ofMillis(200));
    assertThat(read).isNotDone();

    scenario.network.releaseHeldMessages();
    scenario.scheduler.runFor(Duration.ofMillis(100));
    assertThat(read).isCompletedWithValue(true);
  }

  private void updateRepeatedly(KnownRevision parent) {
    scenario
        .client
        .sendEdit(
            parent.revision.generation() % 2 == 0 ? scenario.first : scenario.second,
            scenario.createUpdate(Scenario.ID, parent))
        .thenAccept(request -> updateRepeatedly(request.revision));
  }
}
