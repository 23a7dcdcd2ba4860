package io.purgedb.simulator.scenario;

import static io.purgedb.simulator.scenario.Scenario.ID;
import static io.purgedb.simulator.scenario.Scenario.createPurge;
import static io.purgedb.simulator.scenario.SuppressionFixture.createContent;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.coordinator.document.WriteRouting;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Edit;
import io.purgedb.model.Leaf;
import io.purgedb.model.Revision;
import io.purgedb.model.Routing;
import io.purgedb.shard.StateScan;
import io.purgedb.simulator.cluster.ClusterConfig;
import io.purgedb.simulator.cluster.SimulatedCluster;
import io.purgedb.simulator.cluster.SimulatedNode;
import io.purgedb.simulator.history.KnownRevision;
import io.purgedb.testing.KnownBugs;
import io.purgedb.testing.Scheduler;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Known issues of writes and purges, and the same histories without their triggers. */
class OpenEditBugTest {
  private static final int MERGE_METHOD_ID = 2;
  private static final String SAVED_BODY = "{\"qzattempt\":2}";
  private static final String UNSAVED_BODY = "{\"qzattempt\":1}";

  @Test
  void savedUpdateSurvivesTwoFailedPurges() {
    assertThat(readLeavesAfterTwoFailedPurges(false)).hasSize(1);
  }

  @Test
  void savedUpdateSurvivesTwoFailedPurgesAndADelayedSecondPhase() {
    List<Leaf> leaves = readLeavesAfterTwoFailedPurges(true);

    assertThat(leaves).hasSizeLessThan(2);
    KnownBugs.expectFailure("L14", () -> assertThat(leaves).hasSize(1));
  }

  @Test
  void savedBodyWinsWithEqualClocks() {
    assertThat(readBodyAfterTwoAttempts(Duration.ZERO)).isEqualTo(SAVED_BODY);
  }

  @Test
  void savedBodyWinsWithClockSkew() {
    String body = readBodyAfterTwoAttempts(Duration.ofMinutes(1));

    assertThat(body).isIn(SAVED_BODY, UNSAVED_BODY);
    KnownBugs.expectFailure("W7", () -> assertThat(body).isEqualTo(SAVED_BODY));
  }

  @Test
  void registryAndHashKeyDoNotConfirmAPurgedId() {
    SimulatedCluster cluster = startCluster();
    SuppressionFixture fixture = new SuppressionFixture(cluster);
    Revision revision = fixture.pushRevision(ID, createContent(SAVED_BODY));
    Edit purge = new Edit.Purge(ID.getBytes(UTF_8), List.of(revision));
    assertThat(sendEdit(cluster, cluster.nodes.getFirst(), purge)).isCompleted();

    // A backup contains both the hash key and the registry.
    byte[] hashKey = cluster.getDatabase().hashKey();
    List<DocumentKey> keys =
        fixture.scanStates(StateScan.Scope.REGISTRY).stream().map(Document::key).toList();
    List<String> confirmedIds =
        Stream.of(ID, "absent")
            .filter(id -> keys.contains(Routing.computeKey(hashKey, 1, id.getBytes(UTF_8))))
            .toList();

    assertThat(confirmedIds).doesNotContain("absent");
    KnownBugs.expectFailure("K22", () -> assertThat(confirmedIds).isEmpty());
  }

  private static List<Leaf> readLeavesAfterTwoFailedPurges(boolean isSecondPhaseDelivered) {
    Scenario scenario = Scenario.createWithForwarding(1);
    KnownRevision parent = scenario.saveUpdate(scenario.first, null);
    KnownRevision child = scenario.storeOnThirdOnly(scenario.createUpdate(ID, parent)).revision;
    scenario.runForSeconds(10);
    holdSecondPhase(scenario, createPurge(parent));
    scenario.assertConvergesTo(child);
    // This update abandons the first purge.
    KnownRevision leaf = scenario.saveUpdate(scenario.first, child);
    scenario.assertConvergesTo(leaf);

    // Without a leaf, the second copy has no reason to refuse the delayed second phase.
    int holderId = scenario.second.id;
    scenario.storeOnOnePeer(createPurge(leaf), scenario.second, scenario.third);
    scenario.network.setFilter(
        (sourceId, targetId, _) -> sourceId != holderId && targetId != holderId);
    scenario.network.isolate(holderId);
    scenario.runForSeconds(1);
    scenario.network.heal();
    scenario.runForSeconds(10);
    scenario.saveUpdate(scenario.first, leaf);
    if (isSecondPhaseDelivered) {
      scenario.network.releaseHeldMessages();
    }
    scenario.runForSeconds(1);

    scenario.network.setFilter((_, _, _) -> true);
    return readConvergedDocument(scenario.simulation.cluster).leaves();
  }

  /** The first copy sends the second phase of {@code purge}, and loses power before storing it. */
  private static void holdSecondPhase(Scenario scenario, Edit purge) {
    scenario.network.holdMessagesUnless(
        (_, _, message) -> {
          boolean isSecondPhase = Scenario.getMethodId(message) == MERGE_METHOD_ID;
          if (isSecondPhase) {
            scenario.scheduler.schedule(0, scenario.first::cutPower);
          }
          return !isSecondPhase;
        });
    scenario.sendEdit(scenario.first, purge);
    assertThat(scenario.network.hasHeldMessages()).isTrue();
    scenario.network.holdMessagesUnless((_, _, _) -> true);
    scenario.startNode(scenario.first);
  }

  /** The wall clock of the failed attempt's proposer is ahead by {@code clockSkew}. */
  private static String readBodyAfterTwoAttempts(Duration clockSkew) {
    SimulatedCluster cluster = startCluster();
    SimulatedNode first = cluster.nodes.get(0);
    SimulatedNode second = cluster.nodes.get(1);
    SimulatedNode third = cluster.nodes.get(2);
    first.getProcess().jumpWallClock(clockSkew);
    cluster.network.isolate(second.id);
    cluster.network.blockOneWay(third.id, first.id);
    assertThat(sendEdit(cluster, first, createReplicatedEdit(UNSAVED_BODY)))
        .isCompletedExceptionally();
    assertThat(cluster.nodes)
        .filteredOn(node -> node.disk.containsText(UNSAVED_BODY))
        .containsExactly(third);
    cluster.network.heal();
    cluster.network.isolate(third.id);
    cluster.scheduler.runFor(Duration.ofSeconds(3));

    assertThat(sendEdit(cluster, second, createReplicatedEdit(SAVED_BODY))).isCompleted();

    cluster.network.heal();
    return new String(readConvergedDocument(cluster).getWinner().content().body(), UTF_8);
  }

  private static Edit createReplicatedEdit(String body) {
    return new Edit.Replicate(
        ID.getBytes(UTF_8), List.of(new Revision(1, 7, 7)), createContent(body));
  }

  private static SimulatedCluster startCluster() {
    Scheduler scheduler = new Scheduler(1);
    ClusterConfig base = ClusterConfig.createSingleShard(scheduler.createRandom());
    ClusterConfig config =
        new ClusterConfig(3, 1, 1, base.revsLimit(), WriteRouting.LOCAL_COPY, base.worker());
    SimulatedCluster cluster = new SimulatedCluster(scheduler, config, null);
    scheduler.runUntil(() -> cluster.findDivergence() == null);
    return cluster;
  }

  /** Returns the completed response to {@code edit}. */
  private static CompletableFuture<?> sendEdit(
      SimulatedCluster cluster, SimulatedNode node, Edit edit) {
    CompletableFuture<?> response =
        node.call(() -> node.getDocuments().edit(cluster.getDatabase(), edit));
    cluster.scheduler.runUntil(response::isDone);
    return response;
  }

  private static Document readConvergedDocument(SimulatedCluster cluster) {
    cluster.scheduler.runUntil(() -> cluster.findDivergence() == null);
    return new SuppressionFixture(cluster).readDocument(ID);
  }
}
