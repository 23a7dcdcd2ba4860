package io.purgedb.system.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.system.check.HistoryReport;
import io.purgedb.system.harness.Polling;
import io.purgedb.system.harness.TestCluster;
import io.purgedb.system.harness.TestDatabase;
import io.purgedb.system.harness.TestNode;
import io.purgedb.system.history.RecordedExchange.Kind;
import io.purgedb.system.history.RecordedHistory;
import io.purgedb.system.recorder.Recorder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

@Command(
    name = "faults",
    description = "Records a history under random faults, and checks every promise.")
final class FaultsScenario extends ClusterScenario {
  private static final int RACE_COUNT = 50;
  private static final int SHARD_COUNT = 8;
  private static final int ADDED_NODES_PER_ROUND = 6;
  private static final int ADDED_NODES_PER_OVERLAP_ROUND = 3;

  @Option(
      names = "--rounds",
      description = "A round injects each kind of fault once, in a few minutes.")
  private int roundCount = 10;

  @Option(names = "--seed", description = "Selects the faults and the clients' operations.")
  private long seed = 1;

  @Option(names = "--nodes", description = "At least 3.")
  private int nodeCount = 3;

  @Option(names = "--clients", description = "Concurrent clients; at least one per node.")
  private int clientCount = 12;

  @Option(
      names = "--partitioned",
      description = "Uses a partitioned database, and adds partition queries.")
  private boolean isPartitioned;

  @Option(names = "--moves", description = "Adds, replaces and removes nodes during the faults.")
  private boolean changesNodes;

  @Option(
      names = "--rewrites",
      description = "Adds selector orders and deletions of databases, which rewrite the logs.")
  private boolean rewritesLogs;

  @Option(
      names = "--faults",
      split = ",",
      paramLabel = "FAULT",
      description =
          "The faults of a round. Those that --device-faults excludes or requires are skipped.")
  private List<ClusterFaultInjector.Fault> faults =
      new ArrayList<>(List.of(ClusterFaultInjector.Fault.values()));

  @Option(
      names = "--device-faults",
      description =
          "Replaces the faults of directories by power loss and EIO, which then also interrupt orders, restores, deletions and moves. Needs root and loop devices.")
  private boolean hasDeviceFaults;

  @Option(
      names = "--overlaps",
      description =
          "After the faults, runs as many rounds of delayed requests, and of orders and disk losses during other operations.")
  private boolean runsOverlaps;

  @Option(
      names = "--rate",
      description = "Also runs the checked main workload, at this many requests per second.")
  private int requestRate;

  @Option(names = "--documents", description = "Documents of the main workload.")
  private int documentCount = 10_000;

  @Override
  int getSpareNodeCount() {
    return getFaultSpareNodeCount()
        + (runsOverlaps ? ADDED_NODES_PER_OVERLAP_ROUND * roundCount : 0)
        + (hasDeviceFaults ? ADDED_NODES_PER_OVERLAP_ROUND * roundCount : 0);
  }

  private int getFaultSpareNodeCount() {
    return changesNodes ? ADDED_NODES_PER_ROUND * roundCount : 0;
  }

  @Override
  int getNodeCount() {
    return nodeCount;
  }

  @Override
  boolean needsLoopDisks() {
    return hasDeviceFaults;
  }

  @Override
  Map<String, Object> getSettings() {
    // Erasure passes then overlap the faults.
    return Map.of("erasure_deadline", "5s");
  }

  @Override
  void runScenario(TestCluster cluster) {
    TestDatabase database =
        TestDatabase.createDatabase(cluster.getEndpoints(), SHARD_COUNT, isPartitioned);
    Membership membership = new Membership(cluster, getFaultSpareNodeCount(), this::printProgress);
    ClusterAdmin admin = new ClusterAdmin(cluster);
    BenchRun bench = requestRate == 0 ? null : startMainWorkload(cluster);
    RecordedHistory history =
        Recorder.recordHistory(
            cluster.getEndpoints(),
            database.getName(),
            cluster.getDirectory().resolve("history.jsonl"),
            clientCount,
            seed,
            recorder -> {
              if (rewritesLogs) {
                recorder.enableLogRewrites();
              }
              recorder.startSafeToStopClients(new SplittableRandom(seed));
              recorder.runRaces(RACE_COUNT);
              new ClusterFaultInjector(
                      cluster,
                      database,
                      membership,
                      recorder,
                      new Random(seed),
                      this::printProgress)
                  .runRounds(
                      roundCount,
                      faults.stream().filter(fault -> fault.isPossible(hasDeviceFaults)).toList());
              membership.setMaxAddedCount(getSpareNodeCount());
              if (hasDeviceFaults) {
                new InterruptionInjector(
                        cluster, membership, recorder, new Random(seed), this::printProgress)
                    .runRounds(roundCount);
              }
              if (runsOverlaps) {
                new OverlapInjector(
                        cluster, membership, recorder, new Random(seed), this::printProgress)
                    .runRounds(roundCount);
              }
              if (bench != null) {
                bench.stopLoad();
              }
              Polling.waitUntil(
                  "a registry file on each member",
                  () ->
                      membership.listMembers().stream()
                          .filter(node -> !node.getFiles().hasRegistryFile())
                          .toList(),
                  List::isEmpty);
              admin.waitUntilCaughtUp();
              recorder.runRaces(RACE_COUNT);
            },
            recorder -> recorder.searchFiles(membership.listMembers()));
    HistoryReport.assertPromises(history);
    if (bench != null) {
      JsonNode run = bench.waitForReport();
      printProgress(
          "Main workload: %s requests, %s failures, no wrong answer"
              .formatted(run.required("requests"), run.required("failures")));
    }
    if (rewritesLogs) {
      assertThat(history.listExchanges(Kind.SELECTOR_ORDER))
          .as("selector orders")
          .anyMatch(order -> order.status() == 202);
    }
    admin.assertCopiesIdentical();
    assertPurgedBodiesErased(membership.listMembers(), history);
  }

  private BenchRun startMainWorkload(TestCluster cluster) {
    BenchRun bench =
        new BenchRun(
            cluster.getDirectory(),
            "workload",
            cluster.getNodes(),
            List.of(
                "--documents=" + documentCount,
                "--shards=" + SHARD_COUNT,
                "--rate=" + requestRate,
                "--threads=2",
                "--warmup=0",
                "--duration=" + BenchRun.MAX_RUN_SECONDS));
    bench.waitForSecond(1);
    return bench;
  }

  /** Requires that the files hold bodies, but none that a saved purge certainly covers. */
  private void assertPurgedBodiesErased(List<TestNode> nodes, RecordedHistory history) {
    Set<String> purgedWriteIds = HistoryReport.findPurgedWriteIds(history);
    assertThat(purgedWriteIds).as("purged bodies").isNotEmpty();
    assertThat(findBodies(nodes, _ -> true)).as("bodies in the nodes' files").isNotEmpty();
    Polling.waitUntil(
        "the erasure of purged bodies",
        () -> findBodies(nodes, purgedWriteIds::contains),
        List::isEmpty);
    printProgress("No file holds any of %,d purged bodies".formatted(purgedWriteIds.size()));
  }

  private static List<String> findBodies(List<TestNode> nodes, Predicate<String> writeIdFilter) {
    return nodes.stream()
        .flatMap(
            node ->
                Recorder.findStoredWriteIds(node).stream()
                    .filter(writeIdFilter)
                    .map(writeId -> writeId + " on " + node))
        .toList();
  }
}
