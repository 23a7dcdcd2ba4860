package io.purgedb.bench.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoop;
import io.netty.channel.embedded.EmbeddedChannel;
import io.purgedb.bench.check.Operation;
import io.purgedb.bench.driver.Connection;
import io.purgedb.bench.driver.Driver;
import io.purgedb.bench.driver.Request;
import io.purgedb.bench.driver.Response;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ConnectionPoolTest implements Driver, ConnectionPool.Listener {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);

  private final List<Connection.Listener> listeners = new ArrayList<>();
  private int closedCount;

  @Test
  void replacesIdleConnectionsGraduallyBeforeTheServerClosesThem() {
    EmbeddedChannel channel = new EmbeddedChannel();
    ConnectionPool pool = new ConnectionPool(this, channel.eventLoop(), this);
    long beforeIdleNanos = System.nanoTime();
    pool.openConnections(8);
    listeners.forEach(Connection.Listener::onReady);
    long afterIdleNanos = System.nanoTime();

    pool.closeTimedOutConnections(REQUEST_TIMEOUT, beforeIdleNanos + 30_000_000_000L);
    assertThat(closedCount).isZero();
    pool.closeTimedOutConnections(REQUEST_TIMEOUT, beforeIdleNanos + 45_000_000_000L);
    assertThat(closedCount).isBetween(1, 4);
    pool.closeTimedOutConnections(REQUEST_TIMEOUT, afterIdleNanos + 60_000_000_000L);
    assertThat(closedCount).isEqualTo(8);

    channel.advanceTimeBy(1, TimeUnit.SECONDS);
    channel.runPendingTasks();
    assertThat(listeners).hasSize(16);
  }

  @Override
  public List<String> getEndpointNames() {
    return List.of("db1.example.com");
  }

  @Override
  public void prepareDatabase(int shardCount, boolean withTextIndex) {}

  @Override
  public Connection openConnection(
      int endpointIndex, EventLoop eventLoop, Connection.Listener listener) {
    listeners.add(listener);
    return new Connection() {
      @Override
      public void send(Request request) {
        throw new UnsupportedOperationException();
      }

      @Override
      public void close(String reason) {
        closedCount++;
        listener.onClosed(reason);
      }
    };
  }

  @Override
  public void onConnectionIdle() {}

  @Override
  public void onResponse(
      Operation operation, int endpointIndex, Response response, long scheduledNanos) {
    throw new AssertionError("closing an idle connection produced " + response);
  }
}
