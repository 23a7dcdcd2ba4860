package io.purgedb.simulator.scenario;

import static io.purgedb.simulator.scenario.Scenario.createPurge;
import static io.purgedb.simulator.scenario.Scenario.getCopy;
import static io.purgedb.simulator.scenario.Scenario.getPurgeLog;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.index.feed.IndexStatus;
import io.purgedb.simulator.cluster.SimulatedNode;
import io.purgedb.simulator.history.KnownRevision;
import java.time.Duration;

/** An index never skips a purge, and replay never drops a re-created document. */
class IndexCrashTest {
  private static final int MAX_OPERATION_COUNT = 60;

  @SeededTest
  void crashAtEveryFileOperationLeavesTheCheckpointAtOrBelowTheCommit(long seed) {
    Scenario scenario = new Scenario(seed);
    SimulatedNode node = scenario.third;
    String consumer = getTextIndexConsumer(scenario);
    // An index commits for the first time after a flush or a purge.
    scenario.savePurges(scenario.first, 1);
    KnownRevision revision = scenario.saveUpdate(scenario.first, null);
    for (int count = 1; count <= MAX_OPERATION_COUNT; count++) {
      scenario.runForSeconds(4);
      node.disk.crashAtOperation(count, seed % 2 == 0 ? node::crashProcess : node::cutPower);
      KnownRevision purged = revision;
      scenario.saveEdit(scenario.first, createPurge(purged));
      revision = scenario.saveUpdate(scenario.first, null);
      scenario.scheduler.tryRunUntil(() -> !node.isRunning(), Duration.ofSeconds(10));
      node.crashProcess();
      scenario.startNode(node);
      scenario.scheduler.runUntil(
          () -> getCopy(node).findIndexStatus(consumer).state() != IndexStatus.State.OPENING);
      IndexStatus status = getCopy(node).findIndexStatus(consumer);
      assertThat(status.state())
          .as("state after a crash at operation %d", count)
          .isEqualTo(IndexStatus.State.READY);
      assertThat(getPurgeLog(node).findCheckpoint(consumer).sequence())
          .as("checkpoint after a crash at operation %d", count)
          .isLessThanOrEqualTo(status.purgeSequence());
      scenario.awaitEqualCopies();
      scenario.simulation.awaitSuccess(() -> scenario.client.searchMarker(node, purged));
      scenario.simulation.awaitSuccess(() -> scenario.client.searchAll(node));
    }
    scenario.assertConvergesTo(revision);
  }

  @SeededTest
  void expiredIndexRebuildsWhileOtherCopiesAnswer(long seed) {
    Scenario scenario = new Scenario(seed);
    SimulatedNode node = scenario.third;
    String consumer = getTextIndexConsumer(scenario);
    KnownRevision purged = scenario.saveUpdate(scenario.first, null);
    scenario.runForSeconds(4);
    scenario.saveEdit(node, createPurge(purged));
    scenario.expireCheckpoint(node, consumer);
    scenario.client.searchMarker(node, purged);
    scenario.scheduler.runUntil(
        () -> getCopy(node).findIndexStatus(consumer).state() == IndexStatus.State.REBUILDING);
    assertThat(scenario.scheduler.await(scenario.client.searchAll(node))).isTrue();
    scenario.assertConvergesTo(scenario.saveUpdate(node, null));
    assertThat(getPurgeLog(node).findCheckpoint(consumer).isExpired()).isFalse();
  }

  private static String getTextIndexConsumer(Scenario scenario) {
    return "index/" + scenario.simulation.cluster.getDatabase().indexes().getFirst().id();
  }
}
