package io.purgedb.system.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.system.harness.Launcher;
import io.purgedb.system.harness.Polling;
import io.purgedb.system.harness.TestCluster;
import io.purgedb.system.harness.TestNode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import tools.jackson.databind.JsonNode;

/** The operations whose duration may grow with the database, beside the main workload. */
@Command(
    name = "backup",
    description =
        "Times a first erasure order, a backup and a restore under open-loop load, and checks read p99 in every second.")
final class BackupScenario extends LatencyScenario {
  private static final int MIN_MEGABYTES_PER_SECOND = 400;
  private static final int MAX_ORDER_MILLIS = 2000;
  private static final int MEAN_DOCUMENT_BYTES = 1500;
  private static final int PATIENT_DOCUMENT_COUNT = 10;

  @Override
  boolean needsProxies() {
    return false;
  }

  @Override
  void runScenario(TestCluster cluster) {
    TestNode node = cluster.getNode(0);
    runRepositoryCommand(cluster, "init");
    BenchRun bench =
        startOpenLoop(
            cluster,
            "backup",
            "--warmup=0",
            "--duration=" + BenchRun.MAX_RUN_SECONDS,
            "--verify=none");
    bench.waitForSecond(warmupSeconds);
    measureFirstOrder(node);
    measureTransfer(cluster, bench, "backup", "bench", "--url=" + node.getUrl());

    // A restore discards later writes, so the workload continues on a small, second database.
    bench =
        new BenchRun(
            cluster.getDirectory(),
            "restore",
            cluster.getNodes(),
            List.of(
                "--database=other",
                "--documents=20000",
                "--warmup=0",
                "--rate=" + getRequestRate(cluster),
                "--connections=" + connectionCount,
                "--url-histograms",
                "--duration=" + BenchRun.MAX_RUN_SECONDS));
    bench.waitForSecond(Math.min(warmupSeconds, 5));
    measureTransfer(cluster, bench, "restore", "--replace", "--url=" + node.getUrl());

    node.sendUntilDefinite("GET", "/bench/erased0", null).expectStatus(404);
    assertConditions();
  }

  private void measureFirstOrder(TestNode node) {
    Map<String, String> patient = Map.of("erased_patient", "p1");
    for (int index = 0; index < PATIENT_DOCUMENT_COUNT; index++) {
      node.putDocument("/bench/erased" + index, patient);
    }

    long startMillis = System.currentTimeMillis();
    String orderId =
        node.sendRequest(
                "POST", "/bench/_erasures", Map.of("selector", patient, "reference", "case"))
            .expectStatus(202)
            .required("id")
            .stringValue();
    JsonNode receipt =
        Polling.waitUntil(
            "the order to be saved",
            () ->
                node.sendUntilDefinite("GET", "/bench/_erasures/" + orderId, null)
                    .expectStatus(200),
            json -> !json.required("state").stringValue().equals("running"));
    long durationMillis = System.currentTimeMillis() - startMillis;

    assertThat(receipt.required("purged_count").intValue()).isEqualTo(PATIENT_DOCUMENT_COUNT);
    checkCondition(
        durationMillis <= MAX_ORDER_MILLIS,
        "the first order is saved within %d ms; it took %d"
            .formatted(MAX_ORDER_MILLIS, durationMillis));
  }

  private void measureTransfer(TestCluster cluster, BenchRun bench, String... arguments) {
    long startMillis = System.currentTimeMillis();
    runRepositoryCommand(cluster, arguments);
    long endMillis = System.currentTimeMillis();

    String name = arguments[0];
    Timeline timeline =
        Timeline.parseRun(bench.stopAndWaitForReport()).selectSeconds(startMillis, endMillis);
    double rate = 1e-3 * documentCount * MEAN_DOCUMENT_BYTES / (endMillis - startMillis);
    printPhase(name, timeline);
    checkCondition(
        rate >= MIN_MEGABYTES_PER_SECOND,
        "%s at %d MB/s or more; it ran at %.0f".formatted(name, MIN_MEGABYTES_PER_SECOND, rate));
    checkReadLimit(name, timeline);
  }

  private static void runRepositoryCommand(TestCluster cluster, String... arguments) {
    Path directory = cluster.getDirectory();
    Path logFile = directory.resolve("repository.log");
    List<String> command = new ArrayList<>(List.of(arguments));
    command.addFirst("repository");
    command.add("--repository=" + directory.resolve("repository"));
    command.add("--key-directory=" + directory.resolve("keys"));

    assertThat(Launcher.startCommand(logFile, command).onExit().join().exitValue())
        .as(() -> Launcher.readFile(logFile))
        .isZero();
  }
}
