package io.purgedb.simulator.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.MetadataCommand;
import io.purgedb.cluster.RestoreRules;
import io.purgedb.coordinator.backup.RestoreMonitor;
import io.purgedb.model.Document;
import io.purgedb.model.Revision;
import io.purgedb.shard.StateScan;
import io.purgedb.simulator.cluster.ClusterConfig;
import io.purgedb.simulator.cluster.SimulatedCluster;
import io.purgedb.testing.Scheduler;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

class ReplacedDatabaseTest {
  private Scheduler scheduler;
  private SimulatedCluster cluster;
  private SuppressionFixture fixture;

  @SeededTest
  void readThatResolvedTheNameBeforeARestoreContinuesOnTheReplacement(long seed) {
    startCluster(seed);
    Revision revision = fixture.pushRevision("visit", SuppressionFixture.createContent("{}"));
    DatabaseInfo replaced = cluster.getDatabase();
    fixture.replaceDatabase(1, fixture.scanStates(StateScan.Scope.ALL));
    cluster
        .metadata
        .submit(
            new MetadataCommand.SetDatabaseProperty(
                cluster.getDatabase().id(),
                RestoreRules.REPLACED_PROPERTY,
                Long.toString(replaced.id())))
        .join();
    scheduler.runFor(Duration.ofSeconds(1));

    Document document =
        fixture.callAnyNode(
            node -> node.getDocuments().read(replaced, "visit".getBytes(UTF_8), false));

    assertThat(document.getWinner().revision()).isEqualTo(revision);
  }

  @SeededTest
  void frozenRestoreIsAbortedOnlyOnceItsHeartbeatsStop(long seed) {
    startCluster(seed);
    DatabaseInfo survivor = cluster.getDatabase();
    cluster
        .metadata
        .submit(
            new MetadataCommand.BeginRestore(
                survivor.name(), 1, survivor.hashKey(), 1, Map.of(), true))
        .join();
    long stagingId =
        RestoreRules.getStagingDatabase(cluster.metadata.getCurrent(), survivor.name()).id();
    cluster.metadata.submit(RestoreRules.createFreezeCommand(stagingId)).join();
    new RestoreMonitor(fixture.callBackups(CompletableFuture::completedFuture), cluster.metadata)
        .scheduleChecks(cluster.nodes.getFirst().getWorkers().getFirst().getLoop());

    for (String heartbeat : List.of("1", "2")) {
      cluster
          .metadata
          .submit(
              new MetadataCommand.SetDatabaseProperty(
                  stagingId, RestoreRules.HEARTBEAT_PROPERTY, heartbeat))
          .join();
      scheduler.runFor(Duration.ofMinutes(4));
      assertThat(RestoreRules.findReadOnlyIds(cluster.metadata.getCurrent()))
          .contains(survivor.id());
    }
    scheduler.runFor(Duration.ofMinutes(2));

    assertThat(RestoreRules.listStagingDatabases(cluster.metadata.getCurrent())).isEmpty();
    assertThat(fixture.pushRevision("visit", SuppressionFixture.createContent("{}"))).isNotNull();
  }

  private void startCluster(long seed) {
    scheduler = new Scheduler(seed);
    cluster =
        new SimulatedCluster(
            scheduler, ClusterConfig.createSingleShard(scheduler.createRandom()), null);
    scheduler.runUntil(() -> cluster.findDivergence() == null);
    fixture = new SuppressionFixture(cluster);
  }
}
