package io.purgedb.simulator.scenario;

import static io.purgedb.simulator.scenario.Scenario.ID;
import static io.purgedb.simulator.scenario.Scenario.createPurge;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.simulator.cluster.SimulatedNode;
import io.purgedb.simulator.history.EditRequest;
import io.purgedb.simulator.history.KnownRevision;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Requests for a hot document that must not wait for a slow disk. */
class SlowDiskTest {
  private static final Duration MAX_DISK_DELAY = Duration.ofSeconds(2);
  private static final Duration MAX_SIMULATED_LATENCY = Duration.ofMillis(100);

  private Scenario scenario;
  private List<SimulatedNode> healthyNodes;

  @SeededTest
  void noRequestWaitsForTheSlowDisk(long seed) {
    startCluster(seed);
    for (int round = 0; round < 40; round++) {
      SimulatedNode node = healthyNodes.get(round % 2);
      KnownRevision root = checkLatency(() -> scenario.saveUpdate(node, null));
      KnownRevision child = checkLatency(() -> scenario.saveUpdate(node, root));
      assertThat(checkLatency(() -> scenario.readLeaves(node))).containsExactly(child);
      EditRequest conflict =
          checkLatency(() -> scenario.sendEdit(node, scenario.createUpdate(ID, root)));
      assertThat(conflict.status).isEqualTo(409);
      checkLatency(() -> scenario.saveEdit(node, createPurge(child)));
    }
  }

  @SeededTest
  void competingUpdatesDoNotWaitForTheSlowDisk(long seed) {
    startCluster(seed);
    for (int round = 0; round < 20; round++) {
      String id = ID + round;
      KnownRevision parent = scenario.saveEdit(scenario.first, scenario.createUpdate(id, null));
      List<CompletableFuture<EditRequest>> responses =
          healthyNodes.stream()
              .map(node -> scenario.client.sendEdit(node, scenario.createUpdate(id, parent)))
              .toList();
      assertThat(checkLatency(() -> responses.stream().map(scenario.scheduler::await).toList()))
          .extracting(request -> request.status)
          .containsExactlyInAnyOrder(201, 409);
    }
  }

  @SeededTest
  void readOfTwoCopiesDoesNotWaitForAnEditThatNeitherHasSynced(long seed) {
    startCluster(seed);
    scenario.network.isolate(scenario.third.id);
    KnownRevision parent = scenario.saveUpdate(scenario.first, null);
    scenario.runForSeconds(3);
    healthyNodes.forEach(node -> node.getProcess().setMaxOffloadDelay(Duration.ofMinutes(10)));
    CompletableFuture<EditRequest> update =
        scenario.client.sendEdit(scenario.first, scenario.createUpdate(ID, parent));
    scenario.scheduler.runFor(Duration.ofMillis(2));

    CompletableFuture<Boolean> read =
        scenario.client.readDocument(scenario.first, parent.request.document, false);
    assertThat(checkLatency(() -> scenario.scheduler.await(read))).isTrue();
    assertThat(update).isNotDone();
  }

  private void startCluster(long seed) {
    scenario = new Scenario(seed);
    scenario.runForSeconds(2);
    scenario.third.getProcess().setMaxOffloadDelay(MAX_DISK_DELAY);
    healthyNodes = List.of(scenario.first, scenario.second);
  }

  private <T> T checkLatency(Supplier<T> request) {
    long startNanos = scenario.scheduler.getNanos();
    T result = request.get();
    assertThat(Duration.ofNanos(scenario.scheduler.getNanos() - startNanos))
        .isLessThan(MAX_SIMULATED_LATENCY);
    return result;
  }
}
