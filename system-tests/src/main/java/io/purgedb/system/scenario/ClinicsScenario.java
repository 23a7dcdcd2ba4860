package io.purgedb.system.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.UnixOperatingSystemMXBean;
import io.purgedb.system.clinics.ClinicRecords;
import io.purgedb.system.clinics.ClinicUsers;
import io.purgedb.system.clinics.FirstSyncs;
import io.purgedb.system.clinics.LiveTraffic;
import io.purgedb.system.clinics.LoadClient;
import io.purgedb.system.harness.Polling;
import io.purgedb.system.harness.TestCluster;
import io.purgedb.system.harness.TestNode;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Many clinics in one partitioned database, whose devices sync and follow their own partitions. */
@Command(
    name = "clinics",
    description = "Measures first syncs and live feeds of partitions, and then kills a node.")
final class ClinicsScenario extends ClusterScenario {
  private static final int SAMPLED_CLINIC_COUNT = 200;

  @Option(names = "--clinics", description = "Partitions, of log-normal size.")
  private int clinicCount = 9000;

  @Option(names = "--documents", description = "The documents of all clinics.")
  private int documentCount = 5_000_000;

  @Option(names = "--document-bytes", description = "The text of each document.")
  private int textLength = 1400;

  @Option(names = "--shards", description = "The q of the database.")
  private int shardCount = 128;

  @Option(names = "--first-syncs", description = "Clinics that are pulled at once.")
  private int firstSyncCount = 1000;

  @Option(
      names = "--feeds",
      description =
          "Live feeds. This process needs an open file for each; half as many are needed on a node, and as local ports.")
  private int feedCount = 100_000;

  @Option(
      names = "--feeds-per-clinic",
      description = "Only the clinics with feeds get writes, so each write has this many rows.")
  private int feedsPerClinic = 12;

  @Option(names = "--longpoll-percent", description = "The other feeds are continuous.")
  private int longpollPercent = 50;

  @Option(names = "--write-rate", description = "Writes per second.")
  private int writeRate = 5000;

  @Option(names = "--read-rate", description = "Reads per second.")
  private int readRate = 15_000;

  @Option(
      names = "--phase-seconds",
      description = "The warm-up, the healthy phase, and the time after the kill.")
  private int phaseSeconds = 30;

  @Option(
      names = "--idle-seconds",
      description = "Measures idle CPU and heap for this long, without and with the feeds.")
  private int idleSeconds;

  @Option(names = "--report-only", description = "Sets no condition on latency or on throughput.")
  private boolean isReportOnly;

  private final List<String> missedTargets = new ArrayList<>();
  private final ClinicUsers users = new ClinicUsers();

  @Override
  Map<String, Object> getSettings() {
    return users.getSettings();
  }

  @Override
  boolean needsProxies() {
    return false;
  }

  @Override
  void prepareStart() {
    assertThat(Math.max(firstSyncCount, getLiveClinicCount()))
        .as("the clinics that --first-syncs and --feeds need")
        .isLessThanOrEqualTo(clinicCount);
    assertThat(
            ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
                .getMaxFileDescriptorCount())
        .as("the limit of open files; raise it, or lower --feeds")
        .isGreaterThan(feedCount + (writeRate + readRate) / 10L);
  }

  @Override
  void runScenario(TestCluster cluster) {
    cluster
        .getNode(0)
        .sendUntilDefinite(
            "PUT", ClinicRecords.DATABASE_PATH + "?partitioned=true&q=" + shardCount, null);
    cluster
        .getNode(0)
        .sendUntilDefinite("PUT", ClinicRecords.DATABASE_PATH + "/_security", ClinicUsers.SECURITY)
        .expectStatus(200);
    ClinicRecords records = new ClinicRecords(clinicCount, documentCount, textLength);
    try (LoadClient client = new LoadClient(cluster.getEndpoints(), users)) {
      records.loadDocuments(client);
      printProgress(
          "Loaded %,d documents; retries: %s".formatted(documentCount, client.takeRetryCounts()));
      measureFirstSyncs(client, records);
      measureLiveFeeds(cluster, client, records);
    }
    if (!isReportOnly) {
      assertThat(missedTargets).as("missed targets").isEmpty();
    }
  }

  private void measureFirstSyncs(LoadClient client, ClinicRecords records) {
    FirstSyncs syncs = new FirstSyncs(client, records);
    List<Integer> clinics = IntStream.range(0, clinicCount).boxed().toList();
    printProgress(
        "Warm-up: %,.0f documents/s"
            .formatted(syncs.measurePulls(clinics.reversed().subList(0, firstSyncCount))));
    double rate = syncs.measurePulls(clinics.subList(0, firstSyncCount));
    checkTarget(
        rate >= 100_000,
        "%,d first syncs at 100,000 documents/s: %,.0f; retries: %s"
            .formatted(firstSyncCount, rate, client.takeRetryCounts()));
    checkTarget(
        syncs.getRepeatedRowCount() == 0,
        "first syncs repeat no row: %,d".formatted(syncs.getRepeatedRowCount()));
    int meanSize = documentCount / clinicCount;
    List<Integer> typicalClinics =
        clinics.stream()
            .sorted(
                Comparator.comparingInt(
                    clinic -> Math.abs(records.getDocumentCount(clinic) - meanSize)))
            .limit(SAMPLED_CLINIC_COUNT)
            .toList();
    checkLatency(
        "_changes of about %d rows".formatted(meanSize), syncs.measureChanges(typicalClinics), 20);
  }

  private void measureLiveFeeds(TestCluster cluster, LoadClient client, ClinicRecords records) {
    LiveTraffic traffic = new LiveTraffic(client, records, getLiveClinicCount(), feedsPerClinic);
    printIdleResources("without feeds", cluster);
    traffic.openFeeds(longpollPercent);
    printProgress("Opened %,d feeds".formatted(getLiveClinicCount() * feedsPerClinic));
    printIdleResources("with idle feeds", cluster);
    traffic.startRequests(writeRate, readRate);
    runPhase("warm-up", traffic, client);
    double initialCpuSeconds = sumCpuSeconds(cluster);
    LiveTraffic.Phase healthy = runPhase("healthy", traffic, client);
    printProgress(
        "healthy: all nodes use %.2f cores"
            .formatted((sumCpuSeconds(cluster) - initialCpuSeconds) / phaseSeconds));
    CompletableFuture<Void> kill =
        CompletableFuture.runAsync(
            cluster.getNode(LiveTraffic.FAILING_NODE_INDEX)::killProcess,
            CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS));
    LiveTraffic.Phase degraded = runPhase("node killed", traffic, client);
    kill.join();
    traffic.stopRequests();
    Polling.waitUntil(
        "the delivery of every write to each feed",
        traffic::countMissingDeliveries,
        count -> count == 0);
    printProgress(
        "Every feed received every write of its clinic; repeated rows: %,d healthy, %,d after the kill"
            .formatted(healthy.repeatedRowCount().sum(), degraded.repeatedRowCount().sum()));
    printProgress("healthy, writes: " + formatLatencies(healthy.writes()));
    checkLatency("healthy, deliveries", healthy.deliveries(), 250);
    checkLatency("healthy, reads", healthy.reads(), 15);
    printProgress("node killed, writes: " + formatLatencies(degraded.writes()));
    printProgress("node killed, deliveries: " + formatLatencies(degraded.deliveries()));
    printProgress(
        "node killed, reads through the others: " + formatLatencies(degraded.otherNodeReads()));
    checkLatency("node killed, reads", degraded.reads(), 50);
  }

  private LiveTraffic.Phase runPhase(String name, LiveTraffic traffic, LoadClient client) {
    LiveTraffic.Phase phase = traffic.startPhase();
    Polling.sleepFor(Duration.ofSeconds(phaseSeconds));
    printProgress(
        "End of phase: %s; echo p99 %.1f ms; retries: %s"
            .formatted(
                name, phase.echoes().getValueAtPercentile(99) / 1e6, client.takeRetryCounts()));
    return phase;
  }

  private void printIdleResources(String name, TestCluster cluster) {
    if (idleSeconds == 0) {
      return;
    }

    Polling.sleepFor(Duration.ofSeconds(idleSeconds));
    double initialCpuSeconds = sumCpuSeconds(cluster);
    Polling.sleepFor(Duration.ofSeconds(idleSeconds));
    double coreCount = (sumCpuSeconds(cluster) - initialCpuSeconds) / idleSeconds;
    printProgress(
        "%s: all nodes use %.2f cores and %,d bytes of heap"
            .formatted(
                name,
                coreCount,
                cluster.getNodes().stream().mapToLong(TestNode::measureHeapBytes).sum()));
  }

  private static double sumCpuSeconds(TestCluster cluster) {
    return cluster.getNodes().stream().mapToLong(node -> node.getCpuTime().toMillis()).sum() / 1e3;
  }

  private int getLiveClinicCount() {
    return Math.ceilDiv(feedCount, feedsPerClinic);
  }

  private void checkLatency(String name, Histogram latencies, int maxP99Millis) {
    checkTarget(
        latencies.getTotalCount() > 0 && latencies.getValueAtPercentile(99) <= maxP99Millis * 1e6,
        "%s, p99 within %d ms: %s".formatted(name, maxP99Millis, formatLatencies(latencies)));
  }

  private void checkTarget(boolean isMet, String description) {
    printProgress((isMet ? "met:    " : "MISSED: ") + description);
    if (!isMet) {
      missedTargets.add(description);
    }
  }

  private static String formatLatencies(Histogram nanos) {
    return "count %,d, p50 %.1f ms, p99 %.1f ms, max %.0f ms"
        .formatted(
            nanos.getTotalCount(),
            nanos.getValueAtPercentile(50) / 1e6,
            nanos.getValueAtPercentile(99) / 1e6,
            nanos.getMaxValue() / 1e6);
  }
}
