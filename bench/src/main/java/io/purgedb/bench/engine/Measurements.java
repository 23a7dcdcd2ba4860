package io.purgedb.bench.engine;

import io.purgedb.bench.check.OperationKind;
import io.purgedb.bench.driver.DriverRequest;
import io.purgedb.bench.driver.DriverResponse;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/**
 * The requests that completed in one interval. Latencies are in microseconds and include failed
 * requests. Not thread-safe.
 */
public final class Measurements {
  /** The latency of a failed read: the highest {@code --timeout}, and above any latency limit. */
  private static final long FAILED_READ_MICROS = 100_000_000;

  private static final int MAX_EXAMPLE_COUNT = 20;

  /** A set of requests. */
  public static final class Series {
    private final Histogram latencyMicros = new Histogram(2);
    private final Map<String, Long> failureCounts = new TreeMap<>();
    private long successCount;
    private long documentCount;

    public Histogram getLatencyMicros() {
      return latencyMicros;
    }

    public long getSuccessCount() {
      return successCount;
    }

    /** Returns the number of documents that successful requests found, wrote or purged. */
    public long getDocumentCount() {
      return documentCount;
    }

    public Map<String, Long> getFailureCountsByReason() {
      return Collections.unmodifiableMap(failureCounts);
    }

    public long getFailureCount() {
      return failureCounts.values().stream().mapToLong(Long::longValue).sum();
    }

    private void countResponse(DriverRequest request, DriverResponse response) {
      if (response instanceof DriverResponse.Failed failed) {
        failureCounts.merge(failed.reason(), 1L, Long::sum);
        return;
      }
      successCount++;
      if (response instanceof DriverResponse.Found) {
        documentCount++;
      } else if (request instanceof DriverRequest.Write write) {
        documentCount += write.edits().size();
      } else if (request instanceof DriverRequest.Purge purge) {
        documentCount += purge.targets().size();
      }
    }

    private void add(Series other) {
      latencyMicros.add(other.latencyMicros);
      other.failureCounts.forEach((reason, count) -> failureCounts.merge(reason, count, Long::sum));
      successCount += other.successCount;
      documentCount += other.documentCount;
    }
  }

  private final List<Map<OperationKind, Series>> seriesByEndpoint = new ArrayList<>();
  private final List<String> wrongAnswerExamples = new ArrayList<>();
  private long wrongAnswerCount;
  private String failureExample = "";

  public Measurements(int endpointCount) {
    for (int index = 0; index < endpointCount; index++) {
      seriesByEndpoint.add(new EnumMap<>(OperationKind.class));
    }
  }

  private Series getOrCreateSeries(int endpointIndex, OperationKind kind) {
    return seriesByEndpoint.get(endpointIndex).computeIfAbsent(kind, _ -> new Series());
  }

  void recordRequest(
      OperationKind kind,
      int endpointIndex,
      DriverRequest request,
      DriverResponse response,
      long latencyNanos) {
    Series series = getOrCreateSeries(endpointIndex, kind);
    series.countResponse(request, response);
    if (response instanceof DriverResponse.Failed failed) {
      failureExample = kind.getLabel() + ": " + failed.reason() + " " + failed.detail();
    }
    boolean isFailedRead = kind == OperationKind.READ && response instanceof DriverResponse.Failed;
    series.latencyMicros.recordValue(isFailedRead ? FAILED_READ_MICROS : latencyNanos / 1000);
  }

  void recordWrongAnswer(String description) {
    wrongAnswerCount++;
    addExample(description);
  }

  public void add(Measurements other) {

    for (int index = 0; index < seriesByEndpoint.size(); index++) {
      int endpointIndex = index;
      other
          .getSeriesByKind(index)
          .forEach((kind, series) -> getOrCreateSeries(endpointIndex, kind).add(series));
    }
    if (!other.failureExample.isEmpty()) {
      failureExample = other.failureExample;
    }
    wrongAnswerCount += other.wrongAnswerCount;
    other.wrongAnswerExamples.forEach(this::addExample);
  }

  private void addExample(String description) {
    if (wrongAnswerExamples.size() < MAX_EXAMPLE_COUNT) {
      wrongAnswerExamples.add(description);
    }
  }

  /** Omits the kinds without a request through the endpoint. */
  public Map<OperationKind, Series> getSeriesByKind(int endpointIndex) {
    return Collections.unmodifiableMap(seriesByEndpoint.get(endpointIndex));
  }

  /** Returns the requests of {@code kind} through all endpoints. */
  public Series mergeSeries(OperationKind kind) {
    return sumSeries(
        seriesByEndpoint.stream()
            .map(seriesByKind -> seriesByKind.get(kind))
            .filter(Objects::nonNull));
  }

  /** Returns the requests of all kinds through one endpoint. */
  public Series mergeSeries(int endpointIndex) {
    return sumSeries(seriesByEndpoint.get(endpointIndex).values().stream());
  }

  public Series getReadSeries(int endpointIndex) {
    return seriesByEndpoint.get(endpointIndex).getOrDefault(OperationKind.READ, new Series());
  }

  public long getSuccessCount() {
    return streamSeries().mapToLong(Series::getSuccessCount).sum();
  }

  public long getFailureCount() {
    return streamSeries().mapToLong(Series::getFailureCount).sum();
  }

  private Stream<Series> streamSeries() {
    return seriesByEndpoint.stream().flatMap(seriesByKind -> seriesByKind.values().stream());
  }

  private static Series sumSeries(Stream<Series> parts) {
    return parts.collect(Series::new, Series::add, Series::add);
  }

  /** Returns the description of one failed request, or an empty string if there was none. */
  public String getFailureExample() {
    return failureExample;
  }

  public long getWrongAnswerCount() {
    return wrongAnswerCount;
  }

  /** Returns the descriptions of the first wrong answers. */
  public List<String> getWrongAnswerExamples() {
    return List.copyOf(wrongAnswerExamples);
  }
}
