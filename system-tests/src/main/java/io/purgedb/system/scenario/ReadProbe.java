package io.purgedb.system.scenario;

import io.purgedb.system.harness.HttpEndpoint;
import io.purgedb.system.harness.Polling;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/**
 * Reads one document and {@code /_up} through every node, open loop. It has its own connections and
 * platform threads, so the scenario's other clients cannot delay it.
 */
final class ReadProbe implements AutoCloseable {
  /** {@code controlP99Millis} is the lateness of a thread with the same schedule and no request. */
  record Result(
      long readCount,
      long failureCount,
      double p99Millis,
      double maxMillis,
      double controlP99Millis,
      String firstFailure) {}

  private static final Duration PERIOD = Duration.ofMillis(100);
  private static final int TIMEOUT_MILLIS = 10_000;

  /** A thread delays its next read only after one that took twice the latency limit. */
  private static final int THREADS_PER_NODE = 30;

  private final Recorder latencyMicros = new Recorder(2);
  private final Recorder controlMicros = new Recorder(2);
  private final AtomicLong failureCount = new AtomicLong();
  private final AtomicReference<String> firstFailure = new AtomicReference<>("");
  private volatile boolean isClosed;

  ReadProbe(List<HttpEndpoint> endpoints, String documentPath) {
    System.setProperty("http.maxConnections", Integer.toString(THREADS_PER_NODE + 1));
    for (HttpEndpoint endpoint : endpoints) {
      for (int index = 0; index < THREADS_PER_NODE; index++) {
        startThread(latencyMicros, () -> readPath(endpoint, documentPath));
      }
      startThread(latencyMicros, () -> readPath(endpoint, "/_up"));
    }
    for (int index = 0; index < THREADS_PER_NODE; index++) {
      startThread(controlMicros, () -> {});
    }
  }

  /** Returns the result since the previous call. */
  Result takeResult() {
    Histogram micros = latencyMicros.getIntervalHistogram();
    return new Result(
        micros.getTotalCount(),
        failureCount.getAndSet(0),
        micros.getValueAtPercentile(99) / 1e3,
        micros.getMaxValue() / 1e3,
        controlMicros.getIntervalHistogram().getValueAtPercentile(99) / 1e3,
        firstFailure.getAndSet(""));
  }

  @Override
  public void close() {
    isClosed = true;
  }

  private void startThread(Recorder recorder, Runnable operation) {
    Thread.ofPlatform()
        .daemon()
        .start(
            () -> {
              long offsetNanos = ThreadLocalRandom.current().nextLong(PERIOD.toNanos());
              for (long dueNanos = System.nanoTime() + offsetNanos;
                  !isClosed;
                  dueNanos += PERIOD.toNanos()) {
                Polling.sleepFor(Duration.ofNanos(dueNanos - System.nanoTime()));
                operation.run();
                recorder.recordValue(Math.max(0, System.nanoTime() - dueNanos) / 1_000);
              }
            });
  }

  private void readPath(HttpEndpoint endpoint, String path) {
    try {
      HttpURLConnection connection =
          (HttpURLConnection)
              URI.create(endpoint.getUrl() + path).toURL().openConnection(Proxy.NO_PROXY);
      connection.setRequestProperty("Authorization", endpoint.getAuthorization());
      connection.setConnectTimeout(TIMEOUT_MILLIS);
      connection.setReadTimeout(TIMEOUT_MILLIS);
      boolean isError = connection.getResponseCode() >= 400;
      try (InputStream body = isError ? connection.getErrorStream() : connection.getInputStream()) {
        byte[] bytes = body == null ? new byte[0] : body.readAllBytes();
        if (isError) {
          recordFailure(path, new String(bytes, StandardCharsets.UTF_8).strip());
        }
      }
    } catch (IOException exception) {
      recordFailure(path, exception.toString());
    }
  }

  private void recordFailure(String path, String reason) {
    failureCount.incrementAndGet();
    firstFailure.updateAndGet(first -> first.isEmpty() ? path + ": " + reason : first);
  }
}
