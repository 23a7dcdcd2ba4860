package io.purgedb.system.scenario;

import io.purgedb.system.harness.TestCluster;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** Adds writes and searches to the main workload until the offered load exceeds the capacity. */
@Command(
    name = "overload",
    description =
        "Raises writes and searches beyond the capacity, and checks reads, shedding and recovery.")
final class OverloadScenario extends LatencyScenario {
  private static final int RECOVERY_SECONDS = 2;
  private static final double MIN_SUCCESS_SHARE = 0.8;

  @Option(
      names = "--overload-percent",
      description = "The offered load as a share of the capacity.")
  private int overloadPercent = 150;

  @Option(
      names = "--healthy-seconds",
      description = "The measured time before the overload, and after it.")
  private int healthySeconds = 30;

  @Option(names = "--fault-seconds", description = "The duration of the overload.")
  private int faultSeconds = 60;

  @Option(
      names = "--max-answer-p99",
      description = "The limit for a result or 503 of a write or search, in ms.")
  private double maxAnswerP99Millis = 1_000;

  OverloadScenario() {
    connectionCount = 4096;
  }

  @Override
  boolean needsProxies() {
    return false;
  }

  @Override
  void runScenario(TestCluster cluster) {
    double capacity = getCapacity(cluster);
    int offeredRate = (int) (capacity * overloadPercent / 100);
    int endIndex = healthySeconds + faultSeconds;
    int recoveredIndex = endIndex + RECOVERY_SECONDS;
    printProgress("%,d requests/s, raised to %,d".formatted(getRequestRate(cluster), offeredRate));
    JsonNode run =
        startOpenLoop(
                cluster,
                "overload",
                "--warmup=" + warmupSeconds,
                "--duration=" + (recoveredIndex + healthySeconds),
                "--surge-rate=" + (offeredRate - getRequestRate(cluster)),
                "--surge-start=" + healthySeconds,
                "--surge-duration=" + faultSeconds)
            .waitForReport();

    Timeline timeline = Timeline.parseRun(run);
    Timeline healthy = timeline.selectIndexes(0, healthySeconds);
    Timeline overload = timeline.selectIndexes(healthySeconds, endIndex);
    Timeline recovery =
        timeline.selectIndexes(/* startIndex= */ endIndex, /* endIndex= */ recoveredIndex);
    Timeline recovered = timeline.selectIndexes(recoveredIndex, Integer.MAX_VALUE);
    printPhase("Healthy", healthy);
    printPhase("Overload", overload);
    printPhase("Next 2 s", recovery);
    printPhase("Afterwards", recovered);
    new ClusterAdmin(cluster).assertCopiesIdentical();
    checkReadLimit("Overload", overload);
    checkShedding(run, overload, capacity);
    checkReadLimit("Next 2 s", recovery);
    checkReadLimit("Afterwards", recovered);
    checkSlowdown("Afterwards", recovered, healthy);
    assertConditions();
  }

  private void checkShedding(JsonNode run, Timeline overload, double capacity) {
    long minSuccessCount =
        overload.seconds().stream()
            .mapToLong(second -> second.required("requests").longValue())
            .min()
            .orElseThrow();
    checkCondition(
        minSuccessCount > MIN_SUCCESS_SHARE * capacity,
        "Overload: over %,.0f successes in every second; the lowest has %,d"
            .formatted(MIN_SUCCESS_SHARE * capacity, minSuccessCount));
    double answerP99Millis =
        Math.max(
            overload.getP99Millis(Timeline.WRITES.or("retry"::equals)),
            overload.getP99Millis(Timeline.SEARCHES));
    checkCondition(
        answerP99Millis <= maxAnswerP99Millis,
        "Overload: write and search p99, refusals included, at most %.0f ms; the higher is %.1f ms"
            .formatted(maxAnswerP99Millis, answerP99Millis));
    List<String> reasons =
        run.required("urls")
            .valueStream()
            .flatMap(url -> url.required("failures").propertyNames().stream())
            .distinct()
            .toList();
    checkCondition(
        reasons.stream().allMatch("HTTP 503"::equals),
        "every failure is a 503; the reasons are " + reasons);
  }
}
