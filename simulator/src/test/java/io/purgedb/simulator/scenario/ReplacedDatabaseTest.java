package io.purgedb.simulator.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.MetadataCommand;
import io.purgedb.cluster.RestoreRules;
import io.purgedb.model.Document;
import io.purgedb.model.Revision;
import io.purgedb.shard.StateScan;
import io.purgedb.simulator.cluster.ClusterConfig;
import io.purgedb.simulator.cluster.SimulatedCluster;
import io.purgedb.testing.Scheduler;
import java.time.Duration;

class ReplacedDatabaseTest {
  @SeededTest
  void readThatResolvedTheNameBeforeARestoreContinuesOnTheReplacement(long seed) {
    Scheduler scheduler = new Scheduler(seed);
    SimulatedCluster cluster =
        new SimulatedCluster(
            scheduler, ClusterConfig.createSingleShard(scheduler.createRandom()), null);
    scheduler.runUntil(() -> cluster.findDivergence() == null);
    SuppressionFixture fixture = new SuppressionFixture(cluster);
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
}
