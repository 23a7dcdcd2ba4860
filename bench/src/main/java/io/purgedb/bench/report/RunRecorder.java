package io.purgedb.bench.report;

import io.purgedb.bench.check.OperationKind;
import io.purgedb.bench.engine.Measurements;
import io.purgedb.bench.engine.Measurements.Series;
import io.purgedb.bench.report.RunResult.Latency;
import io.purgedb.bench.report.RunResult.Second;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Accumulates the seconds of the run phase into a {@link RunResult}. */
public final class RunRecorder {
  private final List<String> urls;
  private final boolean withUrlHistograms;
  private final CpuMeter serverCpu;
  private final CpuMeter generatorCpu =
      new CpuMeter(List.of(ProcessHandle.current().pid()), List.of());
  private final ControlMeter control;
  private final ControlMeter.Interval totalControl = new ControlMeter.Interval();
  private final Measurements total;
  private final double[] worstReadP99MsByUrl;
  private final List<Second> timeline = new ArrayList<>();
  private Duration serverCpuTime = Duration.ZERO;
  private Duration generatorCpuTime = Duration.ZERO;

  /** CPU accounting starts now. */
  public RunRecorder(
      List<String> urls, CpuMeter serverCpu, ControlMeter control, boolean withUrlHistograms) {
    this.control = control;
    this.withUrlHistograms = withUrlHistograms;
    this.urls = urls;
    this.serverCpu = serverCpu;
    this.total = new Measurements(urls.size());
    this.worstReadP99MsByUrl = new double[urls.size()];
    serverCpu.sampleCpuTime();
    generatorCpu.sampleCpuTime();
  }

  /** Summarizes the second that just ended, and adds it to the result if {@code isMeasured}. */
  public Second recordSecond(Measurements interval, boolean isMeasured) {
    Duration serverTime = serverCpu.sampleCpuTime();
    Duration generatorTime = generatorCpu.sampleCpuTime();
    ControlMeter.Interval controlInterval = control.sampleInterval();
    Second second =
        new Second(
            Instant.now().toEpochMilli(),
            interval.getSuccessCount(),
            interval.getFailureCount(),
            getP99Ms(interval.mergeSeries(OperationKind.READ)),
            IntStream.range(0, urls.size())
                .mapToObj(index -> getP99Ms(interval.getReadSeries(index)))
                .toList(),
            getP99Ms(interval.mergeSeries(OperationKind.UPDATE)),
            serverTime.toMillis() / 1e3,
            createSamples(interval::mergeSeries),
            IntStream.range(0, withUrlHistograms ? urls.size() : 0)
                .mapToObj(index -> createSamples(interval.getSeriesByKind(index)::get))
                .toList(),
            controlInterval.createResult());
    if (isMeasured) {
      totalControl.addInterval(controlInterval);
      timeline.add(second);
      total.add(interval);
      serverCpuTime = serverCpuTime.plus(serverTime);
      generatorCpuTime = generatorCpuTime.plus(generatorTime);
      for (int index = 0; index < urls.size(); index++) {
        worstReadP99MsByUrl[index] =
            Math.max(worstReadP99MsByUrl[index], second.readP99MsByUrl().get(index));
      }
    }
    return second;
  }

  public RunResult createResult(int targetRequestsPerSecond) {
    Map<String, RunResult.OperationResult> operations = new LinkedHashMap<>();
    for (OperationKind kind : OperationKind.values()) {
      Series series = total.mergeSeries(kind);
      if (series.getLatencyMicros().getTotalCount() > 0) {
        operations.put(
            kind.getLabel(),
            new RunResult.OperationResult(
                series.getSuccessCount(),
                series.getDocumentCount(),
                series.getFailureCount(),
                Latency.fromHistogram(series.getLatencyMicros())));
      }
    }
    List<RunResult.UrlResult> urlResults = new ArrayList<>();
    for (int index = 0; index < urls.size(); index++) {
      Series series = total.mergeSeries(index);
      urlResults.add(
          new RunResult.UrlResult(
              urls.get(index),
              series.getSuccessCount(),
              series.getFailureCountsByReason(),
              getP99Ms(total.getReadSeries(index)),
              worstReadP99MsByUrl[index]));
    }
    long requestCount = total.getSuccessCount();
    return new RunResult(
        timeline.size(),
        targetRequestsPerSecond,
        requestCount,
        (double) requestCount / Math.max(timeline.size(), 1),
        total.getFailureCount(),
        timeline.stream().mapToDouble(Second::readP99Ms).max().orElse(0),
        serverCpu.hasProcesses() ? getMicrosPerRequest(serverCpuTime) : null,
        getMicrosPerRequest(generatorCpuTime),
        operations,
        urlResults,
        List.copyOf(timeline),
        totalControl.createResult());
  }

  private static Map<String, RunResult.Sample> createSamples(
      Function<OperationKind, @Nullable Series> findSeries) {
    Map<String, RunResult.Sample> samples = new LinkedHashMap<>();
    for (OperationKind kind : OperationKind.values()) {
      Series series = findSeries.apply(kind);
      if (series != null && series.getLatencyMicros().getTotalCount() > 0) {
        samples.put(kind.getLabel(), RunResult.Sample.fromSeries(series));
      }
    }
    return samples;
  }

  private double getMicrosPerRequest(Duration cpuTime) {
    return cpuTime.toNanos() / 1e3 / Math.max(total.getSuccessCount(), 1);
  }

  private static double getP99Ms(Series series) {
    return Latency.fromHistogram(series.getLatencyMicros()).p99();
  }
}
