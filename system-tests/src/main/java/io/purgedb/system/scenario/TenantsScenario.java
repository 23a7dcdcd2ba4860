package io.purgedb.system.scenario;

import io.purgedb.system.harness.Launcher;
import io.purgedb.system.harness.Polling;
import io.purgedb.system.harness.TestCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs each {@link TenantLoad} beside the main workload, whose latency must not show it. */
@Command(
    name = "tenants",
    description = "Adds the excess load of another tenant, and checks the main workload's latency.")
final class TenantsScenario extends LatencyScenario {
  private static final double MAX_SLOWDOWN = 1.5;
  private static final Duration RECOVERY_TIME = Duration.ofSeconds(3);

  private record Phase(String name, long startMillis, long endMillis) {}

  @Option(names = "--loads", split = ",", description = "Any of ${COMPLETION-CANDIDATES}.")
  private Set<TenantLoad.Kind> kinds = EnumSet.allOf(TenantLoad.Kind.class);

  @Option(
      names = "--phase-seconds",
      description = "The duration of each load, and of the healthy phase. Purges peak every 10 s.")
  private int phaseSeconds = 20;

  @Option(names = "--release", description = "The built checkout or release that the nodes run.")
  private Path release = Launcher.getCheckout();

  TenantsScenario() {
    documentCount = 100_000;
  }

  @Override
  boolean needsProxies() {
    return false;
  }

  @Override
  Path getInitialRelease() {
    return release.toAbsolutePath();
  }

  @Override
  void runScenario(TestCluster cluster) {
    getRequestRate(cluster);
    TenantLoad load = new TenantLoad(cluster);
    load.createData();
    BenchRun run =
        startOpenLoop(
            cluster,
            "tenants",
            "--warmup=" + warmupSeconds,
            "--duration=" + BenchRun.MAX_RUN_SECONDS);
    run.waitForSecond(1);
    load.addSearchingUser();
    Phase healthy = waitForPhase("Healthy");
    List<Phase> phases = new ArrayList<>();
    for (TenantLoad.Kind kind : kinds) {
      try (BackgroundTasks clients = new BackgroundTasks()) {
        load.startClients(kind, clients);
        phases.add(waitForPhase(kind.name()));
        printProgress(kind + ": the tenant's responses by status: " + load.getStatusCounts());
        load.cancelRequests();
      }
      Polling.sleepFor(RECOVERY_TIME);
    }
    Timeline timeline = Timeline.parseRun(run.stopAndWaitForReport());
    Timeline baseline = timeline.selectSeconds(healthy.startMillis, healthy.endMillis);
    printPhase(healthy.name, baseline);
    for (Phase phase : phases) {
      checkPhase(phase.name, timeline.selectSeconds(phase.startMillis, phase.endMillis), baseline);
    }
    assertConditions();
  }

  private Phase waitForPhase(String name) {
    long startMillis = System.currentTimeMillis();
    Polling.sleepFor(Duration.ofSeconds(phaseSeconds));
    return new Phase(name, startMillis, System.currentTimeMillis());
  }

  private void checkPhase(String phaseName, Timeline timeline, Timeline baseline) {
    boolean isMet = timeline.countFailures(Timeline.ALL_OPERATIONS) == 0;
    List<String> figures = new ArrayList<>();
    for (var entry :
        new TreeMap<>(
                Map.of(
                    "read", Timeline.READS, "write", Timeline.WRITES, "search", Timeline.SEARCHES))
            .entrySet()) {
      double p99Millis = timeline.getP99Millis(entry.getValue());
      isMet &= p99Millis <= MAX_SLOWDOWN * baseline.getP99Millis(entry.getValue());
      figures.add("%s %.0f".formatted(entry.getKey(), p99Millis));
    }
    checkCondition(
        isMet,
        "%s: p99 in ms: %s; %,d failures"
            .formatted(
                phaseName,
                String.join(", ", figures),
                timeline.countFailures(Timeline.ALL_OPERATIONS)));
  }
}
