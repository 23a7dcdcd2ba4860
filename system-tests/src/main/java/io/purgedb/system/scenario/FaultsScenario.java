package io.purgedb.system.scenario;

import io.purgedb.system.check.HistoryReport;
import io.purgedb.system.harness.TestCluster;
import io.purgedb.system.harness.TestDatabase;
import io.purgedb.system.recorder.Recorder;
import java.util.Map;
import java.util.Random;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "faults",
    description = "Records a history under random faults, and checks every promise.")
final class FaultsScenario extends ClusterScenario {
  @Option(
      names = "--rounds",
      description = "A round injects each kind of fault once, in about a minute.")
  private int roundCount = 10;

  @Option(names = "--seed", description = "Selects the faults and the clients' operations.")
  private long seed = 1;

  @Option(names = "--nodes", description = "At least 3.")
  private int nodeCount = 3;

  @Option(names = "--clients", description = "Concurrent clients; at least one per node.")
  private int clientCount = 12;

  @Override
  int getNodeCount() {
    return nodeCount;
  }

  @Override
  Map<String, Object> getSettings() {
    // Erasure passes then overlap the faults.
    return Map.of("erasure_deadline", "5s");
  }

  @Override
  void runScenario(TestCluster cluster) {
    TestDatabase database = TestDatabase.createDatabase(cluster);
    FaultInjector injector =
        new FaultInjector(cluster, database, new Random(seed), this::printProgress);
    HistoryReport.assertPromises(
        Recorder.recordHistory(
            cluster.getEndpoints(),
            database.getName(),
            cluster.getDirectory().resolve("history.jsonl"),
            clientCount,
            seed,
            () -> injector.runRounds(roundCount)));
    new ClusterAdmin(cluster).assertCopiesIdentical();
  }
}
