package io.purgedb.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.runtime.memory.MemoryPool;
import io.purgedb.runtime.scheduler.WorkClass;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class HeapMonitorTest {
  private static final long MEGABYTE = 1 << 20;
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private final AtomicLong usedBytes = new AtomicLong(800 * MEGABYTE);
  private final CompletableFuture<Void> collectionEnd = new CompletableFuture<>();
  private final HeapMonitor monitor =
      new HeapMonitor(1000 * MEGABYTE, 2, usedBytes::get, collectionEnd::join);

  @AfterEach
  void finishCollection() {
    collectionEnd.complete(null);
  }

  @Test
  void largeReservationWaitsUntilGarbageIsFreed() {
    CompletableFuture<Void> grant = reserveBytes(4 * MEGABYTE);
    assertThat(grant).isNotDone();
    assertThat(reserveBytes(100_000)).isDone();

    usedBytes.set(300 * MEGABYTE);
    assertThat(grant).succeedsWithin(TIMEOUT);
  }

  @Test
  void liveDataBlocksNoReservationAfterOneCollection() {
    finishCollection();
    assertThat(reserveBytes(4 * MEGABYTE)).succeedsWithin(TIMEOUT);

    usedBytes.set(890 * MEGABYTE);
    assertThat(reserveBytes(4 * MEGABYTE)).isDone();
  }

  private CompletableFuture<Void> reserveBytes(long sizeBytes) {
    return monitor
        .getBudget()
        .getShare(MemoryPool.LOAD, WorkClass.READ)
        .createReservation()
        .awaitResize(sizeBytes, Runnable::run);
  }
}
