package io.purgedb.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HeapSizerTest {
  private static final long MEGABYTE = 1 << 20;

  @Test
  void smallHeapGetsHeadroomForEachWorker() {
    assertThat(HeapSizer.computeLimitBytes(300 * MEGABYTE, 4, 8192 * MEGABYTE))
        .isEqualTo(2348 * MEGABYTE);
  }

  @Test
  void largeHeapGetsHalfOfItsUsageAsHeadroom() {
    assertThat(HeapSizer.computeLimitBytes(4000 * MEGABYTE, 2, 16384 * MEGABYTE))
        .isEqualTo(6000 * MEGABYTE);
  }

  @Test
  void limitLeavesTwoThirdsOfTheFreeHeap() {
    assertThat(HeapSizer.computeLimitBytes(196 * MEGABYTE, 1, 256 * MEGABYTE))
        .isEqualTo(216 * MEGABYTE);
  }
}
