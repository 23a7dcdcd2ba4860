package io.purgedb.system.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.system.harness.HttpEndpoint;
import io.purgedb.system.harness.Polling;
import io.purgedb.system.harness.Reply;
import io.purgedb.system.harness.TestCluster;
import io.purgedb.system.harness.TestNode;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/** The traffic patterns of {@link LimitCases}. Each lasts for at least the case duration. */
final class LimitClient {
  private static final Duration REQUEST_TIMEOUT = Duration.ofMinutes(3);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  private final HttpClient httpClient = HttpEndpoint.createClient();
  private final Map<Integer, Integer> countsByStatus = new ConcurrentHashMap<>();
  private final TestCluster cluster;
  private final Duration caseDuration;
  private String latencyReport = "";

  LimitClient(TestCluster cluster, Duration caseDuration) {
    this.cluster = cluster;
    this.caseDuration = caseDuration;
  }

  TestNode getNode(int clientIndex) {
    return cluster.getNode(clientIndex % cluster.getNodes().size());
  }

  void createDatabase(String path) {
    createDatabase(path, 16);
  }

  void createDatabase(String path, int shardCount) {
    assertThat(getNode(0).sendUntilDefinite("PUT", path + "?q=" + shardCount, null).status())
        .isIn(201, 412);
  }

  Map<Integer, Integer> takeStatusCounts() {
    Map<Integer, Integer> counts = new TreeMap<>(countsByStatus);
    countsByStatus.clear();
    return counts;
  }

  /**
   * Sends a POST of {@code body}, or a GET without one. Discards the response body, and returns the
   * status.
   */
  int sendRequest(int clientIndex, String path, @Nullable Object body) {
    HttpEndpoint endpoint = getNode(clientIndex).getEndpoint();
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(endpoint.getUrl() + path))
            .header("Authorization", endpoint.getAuthorization())
            .header("Content-Type", "application/json")
            .timeout(REQUEST_TIMEOUT);
    if (body != null) {
      request.POST(BodyPublishers.ofByteArray(JsonMapper.shared().writeValueAsBytes(body)));
    }
    int status =
        httpClient
            .sendAsync(request.build(), BodyHandlers.discarding())
            .handle(
                (response, failure) -> failure == null ? response.statusCode() : Reply.NO_RESPONSE)
            .join();
    countsByStatus.merge(status, 1, Integer::sum);
    return status;
  }

  void requireSuccess(String path, @Nullable Object body) {
    assertThat(sendRequest(0, path, body)).as("status of %s", path).isBetween(200, 202);
  }

  /** Repeats one request, which must always succeed. */
  void repeatRequest(String path, @Nullable Object body) {
    repeatTask(() -> requireSuccess(path, body));
  }

  void repeatTask(Runnable task) {
    long startNanos = System.nanoTime();
    do {
      task.run();
    } while (System.nanoTime() - startNanos < caseDuration.toNanos());
  }

  /**
   * Runs closed-loop clients. {@code operation} returns a status; some must succeed, and the others
   * be 503.
   */
  void runClients(int clientCount, IntUnaryOperator operation) {
    AtomicInteger successCount = new AtomicInteger();
    runConcurrently(
        clientCount,
        clientIndex ->
            repeatTask(
                () -> {
                  int status = operation.applyAsInt(clientIndex);
                  assertThat(status).isIn(200, 201, 202, 503);
                  if (status == 503) {
                    Polling.sleepFor(RETRY_DELAY);
                  } else {
                    successCount.incrementAndGet();
                  }
                }));
    assertThat(successCount).as("successful requests").hasPositiveValue();
  }

  /** Starts {@code task} open loop, with the index of each start. */
  void runAtRate(int startsPerSecond, IntConsumer task) {
    runConcurrently(
        (int) caseDuration.toSeconds() * startsPerSecond,
        index -> {
          Polling.sleepFor(Duration.ofSeconds(index).dividedBy(startsPerSecond));
          task.accept(index);
        });
  }

  /** Sends GET requests open loop, which must all succeed. Returns their 99th percentile. */
  Duration measureRequests(int requestsPerSecond, IntFunction<String> createPath) {
    Histogram millis = new ConcurrentHistogram(2);
    runAtRate(
        requestsPerSecond,
        index -> {
          long startNanos = System.nanoTime();
          assertThat(sendRequest(index, createPath.apply(index), null)).isEqualTo(200);
          millis.recordValue(Duration.ofNanos(System.nanoTime() - startNanos).toMillis());
        });
    long p99Millis = millis.getValueAtPercentile(99);
    latencyReport =
        "; request median %d ms, p99 %d".formatted(millis.getValueAtPercentile(50), p99Millis);
    return Duration.ofMillis(p99Millis);
  }

  /** Returns the figures of {@link #measureRequests} since the previous call, or no text. */
  String takeLatencyReport() {
    String report = latencyReport;
    latencyReport = "";
    return report;
  }

  static void runConcurrently(int taskCount, IntConsumer task) {
    try (BackgroundTasks tasks = new BackgroundTasks()) {
      for (int index = 0; index < taskCount; index++) {
        int taskIndex = index;
        tasks.startTask(() -> task.accept(taskIndex));
      }
    }
  }

  /**
   * Sends a GET of {@code path} on each of many connections to node 0, and keeps them open. A
   * client that gets 503 connects again.
   */
  void holdConnections(int connectionCount, String path, boolean readsResponse) {
    HttpEndpoint endpoint = getNode(0).getEndpoint();
    URI uri = URI.create(endpoint.getUrl());
    String head =
        "GET %s HTTP/1.1\r\nHost: %s\r\nAuthorization: %s\r\n\r\n"
            .formatted(path, uri.getAuthority(), endpoint.getAuthorization());
    runConcurrently(
        connectionCount,
        _ -> {
          Instant deadline = Instant.now().plus(caseDuration);
          while (Instant.now().isBefore(deadline)
              && !tryHoldConnection(uri, head, readsResponse, deadline)) {
            Polling.sleepFor(RETRY_DELAY);
          }
        });
  }

  /** Returns false at once for status 503, and otherwise true at {@code deadline}. */
  private boolean tryHoldConnection(URI uri, String head, boolean readsResponse, Instant deadline) {
    try (Socket socket = new Socket(uri.getHost(), uri.getPort())) {
      socket.getOutputStream().write(head.getBytes(UTF_8));
      socket.setSoTimeout((int) Math.max(1, Instant.now().until(deadline).toMillis()));
      String statusPrefix =
          new String(socket.getInputStream().readNBytes("HTTP/1.1 200".length()), UTF_8);
      int status = Integer.parseInt(statusPrefix.substring("HTTP/1.1 ".length()));
      countsByStatus.merge(status, 1, Integer::sum);
      if (status == 503) {
        return false;
      }
      if (readsResponse) {
        Thread.startVirtualThread(() -> discardInput(socket));
      }
      Polling.sleepFor(Instant.now().until(deadline));
    } catch (SocketTimeoutException _) {
      countsByStatus.merge(Reply.NO_RESPONSE, 1, Integer::sum);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return true;
  }

  private static void discardInput(Socket socket) {
    try {
      socket.getInputStream().transferTo(OutputStream.nullOutputStream());
    } catch (IOException _) {
      // The case has ended and closed the socket.
    }
  }
}
