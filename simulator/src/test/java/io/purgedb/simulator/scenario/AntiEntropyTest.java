package io.purgedb.simulator.scenario;

import static io.purgedb.simulator.scenario.Scenario.ID;
import static io.purgedb.simulator.scenario.Scenario.getCopy;
import static io.purgedb.simulator.scenario.Scenario.hasMarker;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.model.DocumentKey;
import io.purgedb.model.Edit;
import io.purgedb.model.ShardId;
import io.purgedb.simulator.cluster.SimulatedCopy;
import io.purgedb.simulator.cluster.SimulatedNode;
import io.purgedb.simulator.history.KnownRevision;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;

/** Rounds with a peer that has unsynced changes, and with idle shards. */
class AntiEntropyTest {
  private Scenario scenario;

  @SeededTest
  void barrierDoesNotWaitForTheDiskOfItsPeer(long seed) {
    scenario = new Scenario(seed);
    scenario.runForSeconds(2);
    stallDisk(scenario.second);
    scenario.saveUpdate(scenario.first, null);
    scenario.scheduler.runUntil(() -> hasUnsyncedChange(scenario.second));
    scenario.third.crashProcess();

    assertThat(scenario.scheduler.await(startBarrier(scenario.first))).hasSize(1);
    assertThat(hasUnsyncedChange(scenario.second)).isTrue();
  }

  @SeededTest
  void barrierFindsASavedWriteThatAnUnsyncedChangeReplaced(long seed) {
    scenario = new Scenario(seed);
    scenario.runForSeconds(2);
    scenario.network.isolate(scenario.first.id);
    KnownRevision saved = scenario.saveUpdate(scenario.third, null);
    stallDisk(scenario.second);
    scenario.client.sendEdit(scenario.third, scenario.createUpdate(ID, saved));
    scenario.scheduler.runUntil(() -> hasUnsyncedChange(scenario.second));
    scenario.network.heal();
    scenario.network.block(scenario.first.id, scenario.third.id);

    List<ShardId> passedShards = scenario.scheduler.await(startBarrier(scenario.first));

    DocumentKey key = scenario.simulation.history.getDocument(ID).key;
    assertThat(passedShards.isEmpty() || getCopy(scenario.first).getDigests().containsKey(key))
        .as("the barrier passes only with the saved write")
        .isTrue();
  }

  @SeededTest
  void onlyTheNodeWithASlowDiskFailsItsHealthCheck(long seed) {
    scenario = new Scenario(seed);
    scenario.runForSeconds(2);
    stallDisk(scenario.second);
    scenario.saveUpdate(scenario.first, null);
    scenario.runForSeconds(8);

    assertThat(getCopy(scenario.second).worker().findUnavailabilityReason())
        .get()
        .asString()
        .contains("for a sync");
    assertThat(List.of(scenario.first, scenario.third)).allMatch(SimulatedNode::isUp);
  }

  @SeededTest
  void idleShardsAddNoBytesAndStillReceiveAMissedWrite(long seed) {
    scenario = new Scenario(seed);
    long expectedBytes = measureIdleBytes();
    scenario.simulation.cluster.metadata.createDatabase("idle", 64);
    assertThat(measureIdleBytes()).isLessThan(expectedBytes * 3 / 2);

    Edit.Update edit = (Edit.Update) scenario.createUpdate(ID, null);
    String marker = KnownRevision.getMarker(edit.content());
    scenario.network.setFilter(
        (_, targetId, message) ->
            targetId != scenario.third.id || !new String(message, ISO_8859_1).contains(marker));
    KnownRevision revision = scenario.saveEdit(scenario.first, edit);
    scenario.network.setFilter((_, _, _) -> true);
    scenario.runForSeconds(7);

    assertThat(hasMarker(scenario.third, revision)).isTrue();
  }

  @SeededTest
  void copyStaysIdleWhileOnePeerIsDown(long seed) {
    scenario = new Scenario(seed);
    scenario.third.crashProcess();
    KnownRevision revision = scenario.saveUpdate(scenario.first, null);
    scenario.runForSeconds(20);

    assertThat(scenario.first.getWorkers())
        .flatMap(worker -> worker.getReplication().listBusyShards())
        .isEmpty();
    scenario.startNode(scenario.third);
    scenario.assertConvergesTo(revision);
  }

  private long measureIdleBytes() {
    scenario.runForSeconds(10);
    LongAdder byteCount = new LongAdder();
    scenario.network.setFilter(
        (_, _, message) -> {
          byteCount.add(message.length);
          return true;
        });
    scenario.runForSeconds(4);
    return byteCount.sum();
  }

  private static void stallDisk(SimulatedNode node) {
    node.disk.setCacheMissRate(0);
    node.getProcess().setMaxOffloadDelay(Duration.ofDays(1000));
  }

  private boolean hasUnsyncedChange(SimulatedNode node) {
    return !getCopy(node)
        .store()
        .awaitSync(scenario.simulation.history.getDocument(ID).key)
        .isDone();
  }

  private static CompletableFuture<List<ShardId>> startBarrier(SimulatedNode node) {
    SimulatedCopy copy = getCopy(node);
    return node.call(
        () -> copy.worker().getReplication().getBarrier().await(List.of(copy.getShard())));
  }
}
