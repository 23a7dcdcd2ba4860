package io.purgedb.simulator.scenario;

import static io.purgedb.simulator.scenario.Scenario.ID;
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
import io.purgedb.testing.KnownBugs;
import io.purgedb.testing.Scheduler;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Known issues of writes and purges, and the same histories without their triggers. */
class OpenEditBugTest {
  private enum ProposerFault {
    NONE,
    RESTART,
    DISK_STALL_AND_RESTART
  }

  private static final int READ_METHOD_ID = 0;
  private static final String SAVED_BODY = "{\"qzattempt\":2}";
  private static final String UNSAVED_BODY = "{\"qzattempt\":1}";

  @Test
  void savedBodyWinsWithEqualClocks() {
    assertThat(readBodyAfterTwoAttempts(Duration.ZERO, ProposerFault.NONE)).isEqualTo(SAVED_BODY);
  }

  @Test
  void savedBodyWinsWithClockSkew() {
    assertThat(readBodyAfterTwoAttempts(Duration.ofMinutes(1), ProposerFault.NONE))
        .isEqualTo(SAVED_BODY);
  }

  @Test
  void savedBodyWinsOverALaterAttemptThatOverlapsIt() {
    SimulatedCluster cluster = startCluster();
    SimulatedNode first = cluster.nodes.get(0);
    SimulatedNode second = cluster.nodes.get(1);
    SimulatedNode third = cluster.nodes.get(2);
    cluster.network.block(second.id, third.id);
    cluster.network.blockOneWay(third.id, first.id);
    cluster.network.holdMessagesContaining(SAVED_BODY);
    CompletableFuture<?> earlierWrite =
        startEdit(cluster, second, createReplicatedEdit(SAVED_BODY));
    cluster.scheduler.runFor(Duration.ofMillis(5));
    startEdit(cluster, first, createReplicatedEdit(UNSAVED_BODY));
    cluster.scheduler.runUntil(() -> third.disk.containsText(UNSAVED_BODY));
    // The later proposal fails, and no request of its retry is delivered.
    cluster.network.setFilter(
        (sourceId, _, message) -> sourceId != first.id || !Scenario.isRequest(message));
    cluster.network.disconnect(first.id, third.id);
    cluster.scheduler.runFor(Duration.ofMillis(2));

    cluster.network.releaseHeldMessages();
    cluster.scheduler.await(earlierWrite);

    cluster.network.setFilter((_, _, _) -> true);
    assertThat(readConvergedBody(cluster)).isEqualTo(SAVED_BODY);
  }

  @Test
  void savedBodyWinsIfAClockDecreasesDuringARestart() {
    assertThat(readBodyAfterTwoAttempts(Duration.ofMinutes(1), ProposerFault.RESTART))
        .isEqualTo(SAVED_BODY);
  }

  @Test
  void savedBodyWinsIfAClockDecreasesDuringARestartThatLosesTheStamp() {
    String body =
        readBodyAfterTwoAttempts(Duration.ofMinutes(1), ProposerFault.DISK_STALL_AND_RESTART);

    assertThat(body).isEqualTo(SAVED_BODY);
  }

  @Test
  void savedBodyWinsIfARepairSavesItAfterBothAttemptsFailed() {
    SimulatedCluster cluster = failAttemptsWithBothBodies();
    assertThat(sendEdit(cluster, cluster.nodes.get(1), createReplicatedEdit(SAVED_BODY)))
        .isCompleted();

    assertThat(readConvergedBody(cluster)).isEqualTo(SAVED_BODY);
  }

  @Test
  void bodyThatWasReadWinsAfterBothAttemptsFailed() {
    SimulatedCluster cluster = failAttemptsWithBothBodies();
    assertThat(cluster.scheduler.await(readBody(cluster, cluster.nodes.get(1))))
        .isEqualTo(SAVED_BODY);

    assertThat(readConvergedBody(cluster)).isEqualTo(SAVED_BODY);
  }

  @Test
  void delayedProposalOfALostDiskDoesNotReplaceTheSavedBody() {
    SimulatedCluster cluster = startCluster();
    SimulatedNode first = cluster.nodes.get(0);
    SimulatedNode third = cluster.nodes.get(2);
    first.getProcess().jumpWallClock(Duration.ofMinutes(1));
    cluster.network.holdMessagesContaining(UNSAVED_BODY);
    startEdit(cluster, first, createReplicatedEdit(UNSAVED_BODY));
    cluster.scheduler.runFor(Duration.ofSeconds(1));
    first.cutPower();
    first.eraseDisk();
    first.start();
    cluster.scheduler.runUntil(first::hasRecovered);
    cluster.network.isolate(third.id);
    assertThat(sendEdit(cluster, cluster.nodes.get(1), createReplicatedEdit(SAVED_BODY)))
        .isCompleted();

    cluster.network.heal();
    cluster.network.releaseHeldMessages();

    assertThat(readConvergedBody(cluster)).isEqualTo(SAVED_BODY);
  }

  @Test
  void copyWithAHigherStampDoesNotAcknowledgeARepair() {
    SimulatedCluster cluster = startCluster();
    SimulatedNode first = cluster.nodes.get(0);
    SimulatedNode second = cluster.nodes.get(1);
    SimulatedNode third = cluster.nodes.get(2);
    // Each peer stores one attempt, of which the proposer does not learn.
    for (SimulatedNode peer : List.of(second, third)) {
      deliverBodiesOnlyBetween(cluster, first, peer);
      cluster.network.blockOneWay(peer.id, first.id);
      String body = peer.id == second.id ? UNSAVED_BODY : SAVED_BODY;
      assertThat(sendEdit(cluster, first, createReplicatedEdit(body))).isCompletedExceptionally();
      cluster.network.heal();
      cluster.scheduler.runFor(Duration.ofSeconds(5));
      assertThat(peer.disk.containsText(body)).isTrue();
    }
    // The read gets the earlier body, and its repair reaches only the holder of the later one.
    deliverBodiesOnlyBetween(cluster, second, third);
    cluster.network.holdMessagesUnless(
        (_, targetId, message) ->
            targetId != third.id || Scenario.getMethodId(message) != READ_METHOD_ID);

    String readBody = cluster.scheduler.await(readBody(cluster, second).exceptionally(_ -> ""));

    cluster.network.isolate(second.id);
    cluster.network.setFilter((_, _, _) -> true);
    cluster.network.releaseHeldMessages();
    cluster.scheduler.runFor(Duration.ofSeconds(5));
    assertThat(readBody).isIn("", cluster.scheduler.await(readBody(cluster, third)));
  }

  /**
   * Each step changes the faults, writes a new body for the one revision, and reads on every node.
   */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void allReadsReturnOneBodyUnderRandomFaults(int seed) {
    SimulatedCluster cluster = startCluster();
    Random random = new Random(seed);
    Set<String> bodies = new HashSet<>();
    cluster
        .nodes
        .get(random.nextInt(3))
        .getProcess()
        .jumpWallClock(Duration.ofSeconds(random.nextInt(60)));
    for (int step = 0; step < 16; step++) {
      cluster.network.heal();
      for (SimulatedNode source : cluster.nodes) {
        for (SimulatedNode target : cluster.nodes) {
          if (source.id != target.id && random.nextInt(5) < 3) {
            cluster.network.blockOneWay(source.id, target.id);
          }
        }
      }
      SimulatedNode node = cluster.nodes.get(random.nextInt(3));
      startEdit(cluster, node, createReplicatedEdit("{\"attempt\":" + step + "}"));
      cluster.nodes.forEach(reader -> readBody(cluster, reader).thenAccept(bodies::add));
      cluster.scheduler.runFor(Duration.ofMillis(1L << random.nextInt(10)));
    }
    cluster.network.heal();
    cluster.scheduler.runFor(Duration.ofSeconds(5));
    assertThat(sendEdit(cluster, cluster.nodes.getFirst(), createReplicatedEdit(SAVED_BODY)))
        .isCompleted();
    bodies.add(readConvergedBody(cluster));

    assertThat(bodies).filteredOn(body -> !body.isEmpty()).hasSize(1);
  }

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("purgedb.stamp.seeds", 40));
  }

  private static void deliverBodiesOnlyBetween(
      SimulatedCluster cluster, SimulatedNode source, SimulatedNode target) {
    cluster.network.setFilter(
        (sourceId, targetId, message) ->
            (sourceId == source.id && targetId == target.id)
                || !new String(message, UTF_8).contains("qzattempt"));
  }

  /** Returns an empty string if the document is absent. */
  private static CompletableFuture<String> readBody(SimulatedCluster cluster, SimulatedNode node) {
    return node.call(
            () -> node.getDocuments().read(cluster.getDatabase(), ID.getBytes(UTF_8), true))
        .thenApply(Document::getWinner)
        .thenApply(leaf -> leaf == null ? "" : new String(leaf.content().body(), UTF_8));
  }

  /** Leaves {@code SAVED_BODY} on the second copy, and the other body on the isolated third. */
  private static SimulatedCluster failAttemptsWithBothBodies() {
    SimulatedCluster cluster = startCluster();
    SimulatedNode first = cluster.nodes.get(0);
    SimulatedNode second = cluster.nodes.get(1);
    SimulatedNode third = cluster.nodes.get(2);
    cluster.network.isolate(first.id);
    cluster.network.blockOneWay(second.id, third.id);
    assertThat(sendEdit(cluster, third, createReplicatedEdit(SAVED_BODY)))
        .isCompletedExceptionally();
    second.crashProcess();
    cluster.network.heal();
    cluster.scheduler.runFor(Duration.ofSeconds(3));
    cluster.network.blockOneWay(third.id, first.id);
    assertThat(sendEdit(cluster, first, createReplicatedEdit(UNSAVED_BODY)))
        .isCompletedExceptionally();
    cluster.network.heal();
    cluster.network.isolate(third.id);
    second.start();
    cluster.scheduler.runFor(Duration.ofSeconds(3));
    return cluster;
  }

  @Test
  void registryAndHashKeyConfirmOnlyAPurgedId() {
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

    assertThat(confirmedIds).isSubsetOf(ID);
    KnownBugs.expectFailure("K22", () -> assertThat(confirmedIds).isEmpty());
  }

  /**
   * The wall clock of the failed attempt's proposer is ahead by {@code clockSkew} until it
   * restarts.
   */
  private static String readBodyAfterTwoAttempts(Duration clockSkew, ProposerFault fault) {
    SimulatedCluster cluster = startCluster();
    SimulatedNode first = cluster.nodes.get(0);
    SimulatedNode second = cluster.nodes.get(1);
    SimulatedNode third = cluster.nodes.get(2);
    first.getProcess().jumpWallClock(clockSkew);
    if (fault == ProposerFault.DISK_STALL_AND_RESTART) {
      first.getProcess().setMaxOffloadDelay(Duration.ofDays(1));
    }
    cluster.network.isolate(second.id);
    cluster.network.blockOneWay(third.id, first.id);
    assertThat(sendEdit(cluster, first, createReplicatedEdit(UNSAVED_BODY)))
        .isCompletedExceptionally();
    assertThat(cluster.nodes)
        .filteredOn(node -> node.disk.containsText(UNSAVED_BODY))
        .containsExactly(third);
    cluster.network.heal();
    cluster.network.isolate(third.id);
    if (fault != ProposerFault.NONE) {
      first.crashProcess();
      first.start();
    }
    cluster.scheduler.runFor(Duration.ofSeconds(3));

    assertThat(sendEdit(cluster, second, createReplicatedEdit(SAVED_BODY))).isCompleted();

    return readConvergedBody(cluster);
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
    CompletableFuture<?> response = startEdit(cluster, node, edit);
    cluster.scheduler.runUntil(response::isDone);
    return response;
  }

  private static CompletableFuture<?> startEdit(
      SimulatedCluster cluster, SimulatedNode node, Edit edit) {
    return node.call(() -> node.getDocuments().edit(cluster.getDatabase(), edit));
  }

  private static String readConvergedBody(SimulatedCluster cluster) {
    cluster.network.heal();
    cluster.scheduler.runUntil(() -> cluster.findDivergence() == null);
    Leaf winner = new SuppressionFixture(cluster).readDocument(ID).getWinner();
    return new String(winner.content().body(), UTF_8);
  }
}
