package io.purgedb.bench.engine;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.EventLoop;
import io.purgedb.bench.check.Operation;
import io.purgedb.bench.driver.Driver;
import io.purgedb.bench.driver.DriverConnection;
import io.purgedb.bench.driver.DriverResponse;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * One event loop's connections to all endpoints. Requests rotate over the endpoints that have an
 * idle connection. A connection is reopened a delay after it closes, so a stopped endpoint is
 * skipped and retried.
 *
 * <p>A connection that a response ends is reopened at once to the next endpoint, as by a balancer
 * in TCP mode. An endpoint that has lost connections gets proportionally fewer requests.
 */
final class ConnectionPool {
  private static final long FAILURE_DELAY_MILLIS = 250;

  /**
   * An idle connection is replaced after one to two times this duration. A server closes it after
   * two minutes, and a request that crosses that close would count as a failure.
   */
  private static final long MIN_IDLE_TIMEOUT_NANOS = Duration.ofSeconds(30).toNanos();

  /** The user of the pool. */
  interface Listener {
    void onConnectionIdle();

    void onResponse(
        Operation operation, int endpointIndex, DriverResponse response, long scheduledNanos);
  }

  private final Driver driver;
  private final EventLoop eventLoop;
  private final Listener listener;
  private final List<PooledConnection> connections = new ArrayList<>();
  private final List<Deque<PooledConnection>> idleByEndpoint = new ArrayList<>();
  private boolean pausesAfterFailure = true;
  private int[] connectionCounts = {};
  private int initialCountPerEndpoint;
  private int nextEndpointIndex;
  private int nextReconnectIndex;

  ConnectionPool(Driver driver, EventLoop eventLoop, Listener listener) {
    this.driver = driver;
    this.eventLoop = eventLoop;
    this.listener = listener;
  }

  void openConnections(int countPerEndpoint) {
    int endpointCount = driver.getEndpointNames().size();
    initialCountPerEndpoint = countPerEndpoint;
    connectionCounts = new int[endpointCount];
    Arrays.fill(connectionCounts, countPerEndpoint);
    nextReconnectIndex = ThreadLocalRandom.current().nextInt(endpointCount);
    for (int endpointIndex = 0; endpointIndex < endpointCount; endpointIndex++) {
      idleByEndpoint.add(new ArrayDeque<>());
      for (int count = 0; count < countPerEndpoint; count++) {
        connections.add(new PooledConnection(endpointIndex));
      }
    }
    connections.forEach(PooledConnection::open);
  }

  /** Sets whether a connection is unused for a delay after a failed request. */
  void setPausesAfterFailure(boolean pausesAfterFailure) {
    this.pausesAfterFailure = pausesAfterFailure;
  }

  /** Returns the next endpoint with an idle connection that {@code isUsable} accepts, or -1. */
  int findIdleEndpoint(IntPredicate isUsable) {
    int fallbackIndex = -1;
    for (int offset = 0; offset < idleByEndpoint.size(); offset++) {
      int endpointIndex = (nextEndpointIndex + offset) % idleByEndpoint.size();
      if (!idleByEndpoint.get(endpointIndex).isEmpty() && isUsable.test(endpointIndex)) {
        int count = connectionCounts[endpointIndex];
        if (count >= initialCountPerEndpoint
            || ThreadLocalRandom.current().nextInt(initialCountPerEndpoint) < count) {
          return endpointIndex;
        }
        if (fallbackIndex < 0 || count > connectionCounts[fallbackIndex]) {
          fallbackIndex = endpointIndex;
        }
      }
    }
    return fallbackIndex;
  }

  /**
   * Returns the usable endpoint with the data of {@code operation} that has the most idle
   * connections. If there is none, it returns {@code fallbackIndex}, whose node forwards the
   * request.
   */
  int routeOperation(Operation operation, IntPredicate isUsable, int fallbackIndex) {
    int[] candidates = driver.findPreferredEndpoints(operation.request());
    if (candidates == null || candidates.length == 0) {
      return fallbackIndex;
    }
    int bestIndex = fallbackIndex;
    int maxIdleCount = 0;
    int start = ThreadLocalRandom.current().nextInt(candidates.length);
    for (int offset = 0; offset < candidates.length; offset++) {
      int endpointIndex = candidates[(start + offset) % candidates.length];
      int idleCount = idleByEndpoint.get(endpointIndex).size();
      if (idleCount > maxIdleCount && isUsable.test(endpointIndex)) {
        bestIndex = endpointIndex;
        maxIdleCount = idleCount;
      }
    }
    return bestIndex;
  }

  /** {@code endpointIndex} must have an idle connection. */
  void sendOperation(int endpointIndex, Operation operation, long scheduledNanos, long nowNanos) {
    PooledConnection connection = idleByEndpoint.get(endpointIndex).removeLast();
    nextEndpointIndex = endpointIndex + 1;
    connection.isIdle = false;
    connection.operation = operation;
    connection.scheduledNanos = scheduledNanos;
    connection.sentNanos = nowNanos;
    Objects.requireNonNull(connection.delegate).send(operation.request());
  }

  void closeTimedOutConnections(Duration requestTimeout, long nowNanos) {
    for (int index = 0; index < connections.size(); index++) {
      PooledConnection connection = connections.get(index);
      // The timeouts differ, so that the connections do not all reconnect at once.
      long idleTimeoutNanos =
          MIN_IDLE_TIMEOUT_NANOS + MIN_IDLE_TIMEOUT_NANOS / connections.size() * index;
      if (connection.operation != null
          && nowNanos - connection.sentNanos > requestTimeout.toNanos()) {
        Objects.requireNonNull(connection.delegate).close("timeout");
      } else if (connection.isIdle && nowNanos - connection.idleSinceNanos > idleTimeoutNanos) {
        Objects.requireNonNull(connection.delegate).close("idle");
      }
    }
  }

  private final class PooledConnection implements DriverConnection.Listener {
    private final int initialEndpointIndex;
    private int endpointIndex;
    private boolean isCloseAnnounced;
    private @Nullable DriverConnection delegate;
    private @Nullable Operation operation;
    private long scheduledNanos;
    private long sentNanos;
    private boolean hasFailed;
    private boolean isIdle;
    private long idleSinceNanos;

    /** Incremented on close, which invalidates a delayed return to the idle list. */
    private int closeCount;

    PooledConnection(int endpointIndex) {
      initialEndpointIndex = endpointIndex;
      this.endpointIndex = endpointIndex;
    }

    void open() {
      if (!eventLoop.isShuttingDown()) {
        delegate = driver.openConnection(endpointIndex, eventLoop, this);
      }
    }

    @Override
    public void onReady() {
      if (!hasFailed) {
        markIdle(closeCount);
        return;
      }
      hasFailed = false;
      int expectedCloseCount = closeCount;
      eventLoop.schedule(() -> markIdle(expectedCloseCount), FAILURE_DELAY_MILLIS, MILLISECONDS);
    }

    private void markIdle(int expectedCloseCount) {
      if (closeCount == expectedCloseCount) {
        idleByEndpoint.get(endpointIndex).addLast(this);

        isIdle = true;
        idleSinceNanos = System.nanoTime();
        listener.onConnectionIdle();
      }
    }

    @Override
    public void onResponse(DriverResponse response) {
      Operation completed = Objects.requireNonNull(operation);
      operation = null;
      hasFailed = pausesAfterFailure && response instanceof DriverResponse.Failed;
      listener.onResponse(completed, endpointIndex, response, scheduledNanos);
    }

    @Override
    public void onCloseAnnounced() {
      isCloseAnnounced = true;
    }

    @Override
    public void onClosed(String reason) {
      if (eventLoop.isShuttingDown()) {
        return;
      }
      closeCount++;
      isIdle = false;
      idleByEndpoint.get(endpointIndex).remove(this);
      if (operation != null) {
        onResponse(new DriverResponse.Failed(reason, ""));
      }
      boolean reconnectsAtOnce = isCloseAnnounced && !hasFailed;
      isCloseAnnounced = false;
      hasFailed = false;
      if (reconnectsAtOnce) {
        nextReconnectIndex = (nextReconnectIndex + 1) % connectionCounts.length;
        setEndpoint(nextReconnectIndex);
        eventLoop.execute(this::open);
      } else {
        // Otherwise a stopped endpoint would collect all connections that move.
        setEndpoint(initialEndpointIndex);
        eventLoop.schedule(this::open, FAILURE_DELAY_MILLIS, MILLISECONDS);
      }
    }

    private void setEndpoint(int newIndex) {
      connectionCounts[endpointIndex]--;
      connectionCounts[newIndex]++;
      endpointIndex = newIndex;
    }
  }
}
