package io.purgedb.system.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.system.harness.Polling;
import io.purgedb.system.harness.TestCluster;
import io.purgedb.system.harness.TestNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs each of the {@link LimitCases} beside a {@link ReadProbe}. */
@Command(
    name = "limits",
    description = "Runs each expensive request at its limit on a small heap, beside point reads.")
final class LimitsScenario extends ClusterScenario {
  private static final String PROBE_PATH = "/probe/document";

  @Option(names = "--cases", description = "Runs the cases whose name contains this expression.")
  private Pattern casePattern = Pattern.compile("");

  @Option(names = "--documents", description = "Small indexed documents.")
  private int documentCount = 500_000;

  @Option(names = "--large-documents", description = "Documents of 4 MiB.")
  private int largeDocumentCount = 256;

  @Option(names = "--idle-databases", description = "Databases with one index each.")
  private int idleDatabaseCount = 1_000;

  @Option(names = "--clients", description = "Concurrent clients; feeds are five thirds of them.")
  private int clientCount = 3_000;

  @Option(
      names = "--case-seconds",
      description = "The minimum duration of a case, and of the warm-up.")
  private int caseSeconds = 8;

  @Option(names = "--max-read-p99", description = "The limit for each case, in ms.")
  private double maxReadP99Millis = 50;

  LimitsScenario() {
    heapMegabytes = 1024;
  }

  @Override
  boolean needsProxies() {
    return false;
  }

  @Override
  void runScenario(TestCluster cluster) {
    cluster.getNodes().forEach(TestNode::waitUntilUp);
    LimitClient client = new LimitClient(cluster, Duration.ofSeconds(caseSeconds));
    client.createDatabase("/probe");
    cluster.getNode(0).putDocument(PROBE_PATH, Map.of("notes", "x".repeat(1_500)));
    LimitData data = new LimitData(client, documentCount, largeDocumentCount, idleDatabaseCount);
    List<String> missedNames = new ArrayList<>();
    try (ReadProbe probe = new ReadProbe(cluster.getEndpoints(), PROBE_PATH)) {
      Polling.sleepFor(Duration.ofSeconds(caseSeconds));
      for (LimitCases.Case next : new LimitCases(client, data, clientCount).getCases()) {
        if (casePattern.matcher(next.name()).find() && !runCase(next, client, probe)) {
          missedNames.add(next.name());
        }
        assertThat(cluster.getNodes())
            .as("nodes after %s", next.name())
            .allMatch(TestNode::isRunning, "running");
      }
    }
    assertThat(missedNames).as("cases that missed a condition").isEmpty();
  }

  /** Returns whether the requests of {@code testCase} and the probe met their conditions. */
  private boolean runCase(LimitCases.Case testCase, LimitClient client, ReadProbe probe) {
    testCase.setup().run();
    client.takeStatusCounts();
    probe.takeResult();
    double startSeconds = getElapsedSeconds();
    String error = "";
    try {
      testCase.load().run();
    } catch (AssertionError failure) {
      error = "; %.500s".formatted(failure.getMessage());
    }
    ReadProbe.Result result = probe.takeResult();
    if (!result.firstFailure().isEmpty()) {
      error += "; first failed probe " + result.firstFailure();
    }
    boolean isMet =
        error.isEmpty()
            && result.readCount() > 0
            && result.failureCount() == 0
            && result.p99Millis() <= maxReadP99Millis;
    printProgress(
        "%-7s %-22s %5.1f s, probe p99 %6.1f ms, max %6.1f, control p99 %5.1f, %d failed; statuses %s%s%s"
            .formatted(
                isMet ? "met:" : "MISSED:",
                testCase.name(),
                getElapsedSeconds() - startSeconds,
                result.p99Millis(),
                result.maxMillis(),
                result.controlP99Millis(),
                result.failureCount(),
                client.takeStatusCounts(),
                client.takeLatencyReport(),
                error));
    return isMet;
  }
}
