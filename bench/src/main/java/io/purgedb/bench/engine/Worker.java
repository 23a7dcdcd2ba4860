package io.purgedb.bench.engine;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.EventLoop;
import io.purgedb.bench.check.Operation;
import io.purgedb.bench.driver.Driver;
import io.purgedb.bench.driver.Response;
import io.purgedb.bench.workload.OperationSource;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Sends one event loop's share of a phase. In an open loop, arrivals are a Poisson process and
 * latency starts at the arrival time, so it includes any wait for a connection.
 */
final class Worker implements ConnectionPool.Listener {
  private static final long POLL_INTERVAL_MILLIS = 20;
  private static final long RETRY_DELAY_NANOS = Duration.ofMillis(100).toNanos();

  /** With this many retries waiting, no new operation starts. */
  private static final int MAX_RETRY_COUNT = 10_000;

  private record Retry(Operation operation, long dueNanos) {}

  private final EventLoop eventLoop;
  private final List<String> endpointNames;
  private final ConnectionPool pool;
  private final SplittableRandom random = new SplittableRandom();
  private final Queue<Retry> retries = new ArrayDeque<>();
  private Measurements measurements;
  private @Nullable OperationSource source;
  private int maxInFlightCount;
  private int inFlightCount;

  /** Zero in a closed loop. */
  private double meanArrivalGapNanos;

  private long nextArrivalNanos;
  private boolean isTimerScheduled;

  Worker(Driver driver, EventLoop eventLoop) {
    this.eventLoop = eventLoop;
    this.endpointNames = driver.getEndpointNames();
    this.measurements = new Measurements(endpointNames.size());
    this.pool = new ConnectionPool(driver, eventLoop, this);
  }

  EventLoop getEventLoop() {
    return eventLoop;
  }

  void openConnections(int countPerEndpoint, Duration requestTimeout) {
    pool.openConnections(countPerEndpoint);
    eventLoop.scheduleWithFixedDelay(
        () -> {
          pool.closeTimedOutConnections(requestTimeout, System.nanoTime());
          sendDueOperations();
        },
        POLL_INTERVAL_MILLIS,
        POLL_INTERVAL_MILLIS,
        MILLISECONDS);
  }

  /** A {@code requestsPerSecond} of 0 selects the closed loop. */
  void startPhase(OperationSource source, int maxInFlightCount, double requestsPerSecond) {
    this.source = source;
    this.maxInFlightCount = maxInFlightCount;
    meanArrivalGapNanos = requestsPerSecond == 0 ? 0 : 1e9 / requestsPerSecond;
    nextArrivalNanos = System.nanoTime() + sampleArrivalGapNanos();
    sendDueOperations();
  }

  boolean isPhaseFinished() {
    return source == null && inFlightCount == 0 && retries.isEmpty();
  }

  /** Returns the measurements since the last call, and records into {@code replacement}. */
  Measurements swapMeasurements(Measurements replacement) {
    Measurements completed = measurements;
    measurements = replacement;
    return completed;
  }

  @Override
  public void onConnectionIdle() {
    sendDueOperations();
  }

  private void sendDueOperations() {
    while (inFlightCount < maxInFlightCount && pool.hasIdleConnection()) {
      long nowNanos = System.nanoTime();
      Retry retry = retries.peek();
      if (retry != null && nowNanos - retry.dueNanos() >= 0) {
        send(retries.remove().operation(), nowNanos, nowNanos);
      } else if (!sendNewOperation(nowNanos)) {
        return;
      }
    }
  }

  private boolean sendNewOperation(long nowNanos) {
    if (source == null || retries.size() >= MAX_RETRY_COUNT) {
      return false;
    }
    long scheduledNanos = meanArrivalGapNanos == 0 ? nowNanos : nextArrivalNanos;
    if (scheduledNanos - nowNanos > 0) {
      scheduleTimer(scheduledNanos - nowNanos);
      return false;
    }
    Operation operation = source.createOperation(random, nowNanos);
    if (operation == null) {
      source = null;
      return false;
    }
    nextArrivalNanos += sampleArrivalGapNanos();
    send(operation, scheduledNanos, nowNanos);
    return true;
  }

  private long sampleArrivalGapNanos() {
    return meanArrivalGapNanos == 0
        ? 0
        : Math.round(random.nextExponential() * meanArrivalGapNanos);
  }

  private void scheduleTimer(long delayNanos) {
    if (!isTimerScheduled) {
      isTimerScheduled = true;
      eventLoop.schedule(
          () -> {
            isTimerScheduled = false;
            sendDueOperations();
          },
          delayNanos,
          NANOSECONDS);
    }
  }

  private void send(Operation operation, long scheduledNanos, long nowNanos) {
    inFlightCount++;
    pool.send(operation, scheduledNanos, nowNanos);
  }

  @Override
  public void onResponse(
      Operation operation, int endpointIndex, Response response, long scheduledNanos) {
    inFlightCount--;
    long nowNanos = System.nanoTime();
    measurements.recordRequest(
        operation.kind(), endpointIndex, operation.request(), response, nowNanos - scheduledNanos);
    Operation.Context context =
        new Operation.Context() {
          @Override
          public void scheduleRetry(Operation retry) {
            retries.add(new Retry(retry, nowNanos + RETRY_DELAY_NANOS));
          }

          @Override
          public void reportWrongAnswer(String description) {
            measurements.recordWrongAnswer(
                "%s via %s: %s"
                    .formatted(
                        operation.kind().getLabel(),
                        endpointNames.get(endpointIndex),
                        description));
          }
        };
    if (response instanceof Response.Invalid invalid) {
      context.reportWrongAnswer(invalid.reason());
      return;
    }
    try {
      operation.completion().complete(response, context);
    } catch (RuntimeException exception) {
      // Otherwise Netty would report it as a connection failure and the answer would be unchecked.
      context.reportWrongAnswer("the check failed with " + exception);
    }
  }
}
