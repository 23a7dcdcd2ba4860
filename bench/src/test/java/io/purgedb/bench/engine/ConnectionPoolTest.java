package io.purgedb.bench.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.purgedb.bench.check.Operation;
import io.purgedb.bench.driver.DriverConnection;
import io.purgedb.bench.driver.DriverResponse;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ConnectionPoolTest implements ConnectionPool.Listener {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);

  private final StubDriver driver = new StubDriver();

  @Test
  void replacesIdleConnectionsGraduallyBeforeTheServerClosesThem() {
    EmbeddedChannel channel = new EmbeddedChannel();
    ConnectionPool pool = new ConnectionPool(driver, channel.eventLoop(), this);
    long beforeIdleNanos = System.nanoTime();
    pool.openConnections(8);
    driver.listeners.forEach(DriverConnection.Listener::onReady);
    long afterIdleNanos = System.nanoTime();

    pool.closeTimedOutConnections(REQUEST_TIMEOUT, beforeIdleNanos + 30_000_000_000L);
    assertThat(driver.closedCount).isZero();
    pool.closeTimedOutConnections(REQUEST_TIMEOUT, beforeIdleNanos + 45_000_000_000L);
    assertThat(driver.closedCount).isBetween(1, 4);
    pool.closeTimedOutConnections(REQUEST_TIMEOUT, afterIdleNanos + 60_000_000_000L);
    assertThat(driver.closedCount).isEqualTo(8);

    channel.advanceTimeBy(1, TimeUnit.SECONDS);
    channel.runPendingTasks();
    assertThat(driver.listeners).hasSize(16);
  }

  @Test
  void movesConnectionsThatTheServerEndsAndReturnsThemAfterFailure() {
    EmbeddedChannel channel = new EmbeddedChannel();
    driver.endpointNames = List.of("a", "b", "c");
    ConnectionPool pool = new ConnectionPool(driver, channel.eventLoop(), this);
    pool.openConnections(4);

    for (int index = 0; index < driver.listeners.size(); index++) {
      DriverConnection.Listener listener = driver.listeners.get(index);
      listener.onReady();
      if (driver.endpointIndexes.get(index) == 0) {
        listener.onCloseAnnounced();
        listener.onClosed("connection closed");
        channel.runPendingTasks();
      }
    }
    assertThat(pool.findIdleEndpoint(index -> index == 0)).isEqualTo(-1);
    assertThat(driver.endpointIndexes.subList(12, driver.listeners.size())).contains(1, 2);

    driver.listeners.getLast().onClosed("connect failed");
    channel.advanceTimeBy(1, TimeUnit.SECONDS);
    channel.runPendingTasks();
    assertThat(driver.endpointIndexes.getLast()).isZero();
  }

  @Override
  public void onConnectionIdle() {}

  @Override
  public void onResponse(
      Operation operation, int endpointIndex, DriverResponse response, long scheduledNanos) {
    throw new AssertionError("closing an idle connection produced " + response);
  }
}
