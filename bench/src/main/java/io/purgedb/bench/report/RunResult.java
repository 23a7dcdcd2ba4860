package io.purgedb.bench.report;

import java.util.List;
import java.util.Map;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * The measured seconds of the run phase. Request counts and rates exclude failed requests.
 *
 * @param targetRequestsPerSecond 0 in a closed loop
 * @param serverCpuMicrosPerRequest null if no server process was found
 */
public record RunResult(
    int seconds,
    int targetRequestsPerSecond,
    long requests,
    double requestsPerSecond,
    long failures,
    double worstSecondReadP99Ms,
    @Nullable Double serverCpuMicrosPerRequest,
    double generatorCpuMicrosPerRequest,
    Map<String, OperationResult> operations,
    List<UrlResult> urls,
    List<Second> timeline) {

  public record OperationResult(long requests, long documents, long failures, Latency latencyMs) {}

  public record UrlResult(
      String url,
      long requests,
      Map<String, Long> failures,
      double readP99Ms,
      double worstSecondReadP99Ms) {}

  public record Second(
      long endEpochMillis,
      long requests,
      long failures,
      double readP99Ms,
      List<Double> readP99MsByUrl,
      double writeP99Ms,
      double serverCores) {}

  public record Latency(double p50, double p90, double p99, double p999, double max) {
    static Latency fromHistogram(Histogram micros) {
      return new Latency(
          micros.getValueAtPercentile(50) / 1e3,
          micros.getValueAtPercentile(90) / 1e3,
          micros.getValueAtPercentile(99) / 1e3,
          micros.getValueAtPercentile(99.9) / 1e3,
          micros.getMaxValue() / 1e3);
    }
  }
}
