package io.purgedb.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.coordinator.document.AccessGrant;
import io.purgedb.coordinator.document.EditCaller;
import io.purgedb.coordinator.document.WriteRouting;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Edit;
import io.purgedb.model.EditResult;
import io.purgedb.simulator.cluster.ClusterConfig;
import io.purgedb.simulator.cluster.SimulatedNode;
import io.purgedb.simulator.history.KnownRevision;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/** A coordinator whose clock missed a pause admits requests under a lease that is void. */
class LeaseFenceTest {
  private static final long FENCE_VERSION = 300;

  @SeededTest
  void noCopyStoresTheEditOfARevokedCaller(long seed) {
    for (int nodeIndex = 0; nodeIndex < 4; nodeIndex++) {
      Scenario scenario = createScenario(seed);
      SimulatedNode staleNode = scenario.simulation.cluster.nodes.get(nodeIndex);
      KnownRevision revision = scenario.saveUpdate(staleNode, null);
      AccessGrant revokedGrant =
          new AccessGrant(
              () -> 0,
              () -> CompletableFuture.failedFuture(new DatabaseException(403, "forbidden", "")));

      CompletableFuture<EditResult> result =
          editBehindFence(scenario, staleNode, Scenario.createPurge(revision), revokedGrant);

      assertThat(result).isCompletedExceptionally();
      assertThat(DatabaseException.hasStatus(result.exceptionNow(), 403)).isTrue();
      scenario.runForSeconds(5);
      assertThat(scenario.readLeaves(staleNode)).containsExactly(revision);
    }
  }

  @SeededTest
  void editOfACallerWhoKeepsItsRightsIsSavedAfterAnotherCheck(long seed) {
    for (int nodeIndex = 0; nodeIndex < 4; nodeIndex++) {
      Scenario scenario = createScenario(seed);
      SimulatedNode staleNode = scenario.simulation.cluster.nodes.get(nodeIndex);
      AtomicLong checkedVersion = new AtomicLong();
      AccessGrant grant =
          new AccessGrant(
              checkedVersion::get,
              () -> {
                checkedVersion.set(staleNode.metadata.getLeaseFence().getVersion());
                return CompletableFuture.completedFuture(null);
              });

      assertThat(editBehindFence(scenario, staleNode, scenario.createUpdate("a", null), grant))
          .isCompleted();
      assertThat(checkedVersion).hasValue(FENCE_VERSION);
    }
  }

  @SeededTest
  void readDeliversTheFenceBeforeItsResult(long seed) {
    for (int nodeIndex = 0; nodeIndex < 4; nodeIndex++) {
      Scenario scenario = createScenario(seed);
      SimulatedNode staleNode = scenario.simulation.cluster.nodes.get(nodeIndex);
      raiseFenceOnMajority(scenario, staleNode);

      scenario.readLeaves(staleNode);

      assertThat(staleNode.metadata.getLeaseFence().getVersion()).isEqualTo(FENCE_VERSION);
    }
  }

  /** One of the four nodes holds no copy. */
  private static Scenario createScenario(long seed) {
    return new Scenario(
        seed,
        random ->
            new ClusterConfig(
                4,
                1,
                1,
                4,
                WriteRouting.LOCAL_COPY,
                ClusterConfig.createSingleShard(random).worker()));
  }

  private static CompletableFuture<EditResult> editBehindFence(
      Scenario scenario, SimulatedNode staleNode, Edit edit, AccessGrant grant) {
    raiseFenceOnMajority(scenario, staleNode);
    CompletableFuture<EditResult> result =
        staleNode.call(
            () ->
                staleNode
                    .getClientDocuments(new EditCaller("user", List.of(), false, grant))
                    .edit(scenario.simulation.cluster.getDatabase(), edit));
    scenario.scheduler.runUntil(result::isDone);
    return result;
  }

  private static void raiseFenceOnMajority(Scenario scenario, SimulatedNode staleNode) {
    List<Integer> holderIds = scenario.simulation.cluster.getDatabase().placement().getFirst();
    holderIds.stream()
        .filter(nodeId -> nodeId != staleNode.id)
        .limit(2)
        .forEach(
            nodeId ->
                scenario
                    .simulation
                    .cluster
                    .nodes
                    .get(nodeId)
                    .metadata
                    .getLeaseFence()
                    .raiseTo(FENCE_VERSION));
  }
}
