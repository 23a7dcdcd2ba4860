package io.purgedb.bench.engine;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.EventLoop;
import io.purgedb.bench.check.Operation;
import io.purgedb.bench.check.OperationKind;
import io.purgedb.bench.driver.Driver;
import io.purgedb.bench.driver.DriverResponse;
import io.purgedb.bench.workload.ArrivalSource;
import io.purgedb.bench.workload.OperationSource;
import io.purgedb.bench.workload.RequestClass;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Sends one event loop's share of a phase. In an open loop, each {@link RequestClass} has its own
 * connections and Poisson arrivals, and latency starts at the arrival time.
 */
final class LoadWorker {
  private static final long POLL_INTERVAL_MILLIS = 20;
  private static final long RETRY_DELAY_NANOS = Duration.ofMillis(100).toNanos();

  /** With this many retries waiting, a closed loop starts no new operation. */
  private static final int MAX_RETRY_COUNT = 10_000;

  private record Retry(Operation operation, long dueNanos) {}

  private final Driver driver;
  private final EventLoop eventLoop;
  private final int workerCount;
  private final int connectionsPerEndpoint;
  private final List<String> endpointNames;

  /** A closed loop uses only the first. */
  private final List<ClassSender> senders = new ArrayList<>();

  private final SplittableRandom random = new SplittableRandom();
  private final Queue<Retry> retries = new ArrayDeque<>();
  private final EndpointHealth health;
  private Measurements measurements;
  private @Nullable OperationSource closedLoopSource;

  /** Empty unless an open loop is running. */
  private Map<RequestClass, ArrivalSource> arrivalSources = Map.of();

  private int maxInFlightCount;
  private int inFlightCount;

  LoadWorker(Driver driver, EventLoop eventLoop, int workerCount, int connectionsPerEndpoint) {
    this.driver = driver;
    this.eventLoop = eventLoop;
    this.workerCount = workerCount;
    this.connectionsPerEndpoint = connectionsPerEndpoint;
    this.endpointNames = driver.getEndpointNames();
    this.measurements = new Measurements(endpointNames.size());
    this.health = new EndpointHealth(endpointNames.size());
  }

  EventLoop getEventLoop() {
    return eventLoop;
  }

  /** Opens a pool for each of {@code requestClasses}, of which the first is {@code READ}. */
  void openConnections(List<RequestClass> requestClasses, Duration requestTimeout) {
    requestClasses.forEach(requestClass -> senders.add(new ClassSender(requestClass)));
    senders.forEach(sender -> sender.pool.openConnections(connectionsPerEndpoint));
    eventLoop.scheduleWithFixedDelay(
        () -> {
          long nowNanos = System.nanoTime();
          probeEndpoints(nowNanos);
          for (ClassSender sender : senders) {
            sender.pool.closeTimedOutConnections(requestTimeout, nowNanos);
            sender.sendDueOperations();
          }
        },
        POLL_INTERVAL_MILLIS,
        POLL_INTERVAL_MILLIS,
        MILLISECONDS);
  }

  /** {@code maxInFlightCount} applies to a closed loop, and to the retries after an open one. */
  void startPhase(OperationSource source, int maxInFlightCount) {
    this.maxInFlightCount = maxInFlightCount;
    setArrivalSources(source.createArrivalSources());
    closedLoopSource = arrivalSources.isEmpty() ? source : null;
    for (ClassSender sender : senders) {
      sender.nextArrivalNanos = System.nanoTime();
      sender.sendDueOperations();
    }
  }

  boolean isPhaseFinished() {
    return closedLoopSource == null
        && arrivalSources.isEmpty()
        && inFlightCount == 0
        && retries.isEmpty();
  }

  /** Returns the measurements since the last call, and records into {@code replacement}. */
  Measurements swapMeasurements(Measurements replacement) {
    Measurements completed = measurements;
    measurements = replacement;
    return completed;
  }

  private void setArrivalSources(Map<RequestClass, ArrivalSource> sources) {
    arrivalSources = sources;
    // In an open loop, a pause would lower the offered load.
    senders.forEach(sender -> sender.pool.setPausesAfterFailure(sources.isEmpty()));
  }

  /** Sends checked reads, which are not measured, to the ejected endpoints. */
  private void probeEndpoints(long nowNanos) {
    health.ejectFailingEndpoints(nowNanos);
    ClassSender reader = senders.getFirst();
    while (!arrivalSources.isEmpty()) {
      int endpointIndex = reader.pool.findIdleEndpoint(index -> health.isProbeDue(index, nowNanos));
      Operation read = endpointIndex < 0 ? null : reader.createArrival(nowNanos);
      if (read == null) {
        return;
      }
      reader.sendOperation(
          endpointIndex,
          new Operation(OperationKind.PROBE, read.request(), read.completion()),
          nowNanos,
          nowNanos);
    }
  }

  private void sendClosedLoopOperations() {
    ClassSender sender = senders.getFirst();
    while (inFlightCount < maxInFlightCount) {
      int endpointIndex = sender.pool.findIdleEndpoint(_ -> true);
      if (endpointIndex < 0) {
        return;
      }
      long nowNanos = System.nanoTime();
      Operation operation = pollDueRetry(nowNanos);
      if (operation == null && closedLoopSource != null && retries.size() < MAX_RETRY_COUNT) {
        operation = closedLoopSource.createOperation(random, nowNanos);
        if (operation == null) {
          closedLoopSource = null;
        }
      }
      if (operation == null) {
        return;
      }
      sender.sendOperation(
          sender.pool.routeOperation(operation, _ -> true, endpointIndex),
          operation,
          nowNanos,
          nowNanos);
    }
  }

  private @Nullable Operation pollDueRetry(long nowNanos) {
    Retry retry = retries.peek();
    return retry != null && nowNanos - retry.dueNanos() >= 0 ? retries.remove().operation() : null;
  }

  /** The connections and arrivals of one class. */
  private final class ClassSender implements ConnectionPool.Listener {
    private final RequestClass requestClass;
    private final ConnectionPool pool = new ConnectionPool(driver, eventLoop, this);
    private long nextArrivalNanos;
    private boolean isTimerScheduled;

    ClassSender(RequestClass requestClass) {
      this.requestClass = requestClass;
    }

    @Override
    public void onConnectionIdle() {
      sendDueOperations();
    }

    void sendDueOperations() {
      while (!arrivalSources.isEmpty()) {
        long nowNanos = System.nanoTime();
        long scheduledNanos = nextArrivalNanos;
        if (scheduledNanos - nowNanos > 0) {
          scheduleTimer(scheduledNanos - nowNanos);
          return;
        }
        int endpointIndex = pool.findIdleEndpoint(health::isAdmitted);
        if (endpointIndex < 0) {
          return;
        }
        double meanGapNanos = 1e9 * workerCount / getSource().getArrivalRate(scheduledNanos);
        nextArrivalNanos += Math.round(random.nextExponential() * meanGapNanos);
        // A retry replaces an arrival, so that failures do not change the offered load.
        Operation retry = requestClass == RequestClass.WRITE ? pollDueRetry(nowNanos) : null;
        Operation operation = retry != null ? retry : createArrival(nowNanos);
        if (operation != null) {
          sendOperation(
              pool.routeOperation(operation, health::isAdmitted, endpointIndex),
              operation,
              scheduledNanos,
              nowNanos);
        }
      }
      sendClosedLoopOperations();
    }

    /** Returns null, and ends the open loop of all classes, once the source has no more. */
    @Nullable Operation createArrival(long nowNanos) {
      Operation operation = getSource().createOperation(random, nowNanos);
      if (operation == null) {
        setArrivalSources(Map.of());
      }
      return operation;
    }

    private ArrivalSource getSource() {
      return Objects.requireNonNull(arrivalSources.get(requestClass));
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

    void sendOperation(int endpointIndex, Operation operation, long scheduledNanos, long nowNanos) {
      inFlightCount++;
      if (requestClass == RequestClass.READ && !arrivalSources.isEmpty()) {
        health.recordReadSent(endpointIndex, nowNanos);
      }
      pool.sendOperation(endpointIndex, operation, scheduledNanos, nowNanos);
    }

    @Override
    public void onResponse(
        Operation operation, int endpointIndex, DriverResponse response, long scheduledNanos) {
      if (requestClass == RequestClass.READ && !(response instanceof DriverResponse.Failed)) {
        health.recordReadSuccess(endpointIndex);
      }
      completeOperation(operation, endpointIndex, response, scheduledNanos);
    }
  }

  private void completeOperation(
      Operation operation, int endpointIndex, DriverResponse response, long scheduledNanos) {
    inFlightCount--;
    long nowNanos = System.nanoTime();
    if (operation.kind() != OperationKind.PROBE) {
      measurements.recordRequest(
          operation.kind(),
          endpointIndex,
          operation.request(),
          response,
          nowNanos - scheduledNanos);
    }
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
    if (response instanceof DriverResponse.Invalid invalid) {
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
