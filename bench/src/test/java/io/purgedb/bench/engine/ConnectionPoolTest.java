package io.purgedb.bench.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.purgedb.bench.check.Operation;
import io.purgedb.bench.driver.DriverConnection;
import io.purgedb.bench.driver.DriverResponse;
import java.time.Duration;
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

  @Override
  public void onConnectionIdle() {}

  @Override
  public void onResponse(
      Operation operation, int endpointIndex, DriverResponse response, long scheduledNanos) {
    throw new AssertionError("closing an idle connection produced " + response);
  }
}
