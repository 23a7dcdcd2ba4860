package io.purgedb.bench.report;

import io.purgedb.bench.engine.Measurements;
import java.util.List;
import java.util.Map;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * The measured seconds of the run phase. Request counts and rates exclude failed requests.
 *
 * @param targetRequestsPerSecond 0 in a closed loop
 * @param serverCpuMicrosPerRequest null if no server process was found
 * @param control null in a report that lacks it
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
    List<Second> timeline,
    @Nullable Control control) {

  /** What {@link ControlMeter} measured on the generator's machine. */
  public record Control(Latency echoMs, double stealPercent) {}

  public record OperationResult(long requests, long documents, long failures, Latency latencyMs) {}

  public record UrlResult(
      String url,
      long requests,
      Map<String, Long> failures,
      double readP99Ms,
      double worstSecondReadP99Ms) {}

  /**
   * One second of the run.
   *
   * @param operations by label; omits those without a request
   * @param operationsByUrl empty without {@code --url-histograms}
   */
  public record Second(
      long endEpochMillis,
      long requests,
      long failures,
      double readP99Ms,
      List<Double> readP99MsByUrl,
      double writeP99Ms,
      double serverCores,
      Map<String, Sample> operations,
      List<Map<String, Sample>> operationsByUrl,
      @Nullable Control control) {}

  /**
   * The requests of one operation. {@code histogram} is a compressed HdrHistogram of microseconds.
   */
  public record Sample(long requests, long failures, byte[] histogram) {
    static Sample fromSeries(Measurements.Series series) {
      return new Sample(
          series.getSuccessCount(),
          series.getFailureCount(),
          Histograms.encodeHistogram(series.getLatencyMicros()));
    }
  }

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
