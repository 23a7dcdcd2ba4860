package io.purgedb.bench.engine;

import io.purgedb.bench.check.OperationKind;
import io.purgedb.bench.driver.Request;
import io.purgedb.bench.driver.Response;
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
  private static final int MAX_EXAMPLE_COUNT = 20;

  /** The requests of one operation kind or one endpoint. */
  public static final class Series {
    private final Histogram latencyMicros = new Histogram(2);
    private final Map<String, Long> failureCounts = new TreeMap<>();
    private long successCount;
    private long documentCount;

    /** For an endpoint, holds reads only. */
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

    private void countResponse(Request request, Response response) {
      if (response instanceof Response.Failed failed) {
        failureCounts.merge(failed.reason(), 1L, Long::sum);
        return;
      }
      successCount++;
      if (response instanceof Response.Found) {
        documentCount++;
      } else if (request instanceof Request.Write write) {
        documentCount += write.edits().size();
      } else if (request instanceof Request.Purge purge) {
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

  private final Map<OperationKind, Series> seriesByKind = new EnumMap<>(OperationKind.class);
  private final List<Series> seriesByEndpoint;
  private final List<String> wrongAnswerExamples = new ArrayList<>();
  private long wrongAnswerCount;
  private String failureExample = "";

  public Measurements(int endpointCount) {
    for (OperationKind kind : OperationKind.values()) {
      seriesByKind.put(kind, new Series());
    }
    seriesByEndpoint = Stream.generate(Series::new).limit(endpointCount).toList();
  }

  void recordRequest(
      OperationKind kind,
      int endpointIndex,
      Request request,
      Response response,
      long latencyNanos) {
    Series kindSeries = getSeries(kind);
    Series endpointSeries = getSeries(endpointIndex);
    kindSeries.countResponse(request, response);
    endpointSeries.countResponse(request, response);
    if (response instanceof Response.Failed failed) {
      failureExample = kind.getLabel() + ": " + failed.reason() + " " + failed.detail();
    }
    kindSeries.latencyMicros.recordValue(latencyNanos / 1000);
    if (kind == OperationKind.READ) {
      endpointSeries.latencyMicros.recordValue(latencyNanos / 1000);
    }
  }

  void recordWrongAnswer(String description) {
    wrongAnswerCount++;
    addExample(description);
  }

  public void add(Measurements other) {
    seriesByKind.forEach((kind, series) -> series.add(other.getSeries(kind)));
    for (int index = 0; index < seriesByEndpoint.size(); index++) {
      getSeries(index).add(other.getSeries(index));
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

  public Series getSeries(OperationKind kind) {
    return Objects.requireNonNull(seriesByKind.get(kind));
  }

  public Series getSeries(int endpointIndex) {
    return seriesByEndpoint.get(endpointIndex);
  }

  public long getSuccessCount() {
    return seriesByEndpoint.stream().mapToLong(Series::getSuccessCount).sum();
  }

  public long getFailureCount() {
    return seriesByEndpoint.stream().mapToLong(Series::getFailureCount).sum();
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
