package io.purgedb.index.segment;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RegionCacheTest {
  private static final int CAPACITY_BYTES = 4 << 20;

  private final RegionCache cache = new RegionCache(CAPACITY_BYTES);
  private final RegionCache.SegmentRanges ranges = cache.addSegment();

  @Test
  void admitsARangeAtItsSecondCompleteRead() {
    assertThat(ranges.recordMiss(0, 100_000, 100_000)).isFalse();
    assertThat(cache.addSegment().recordMiss(0, 100_000, 100_000)).isFalse();
    assertThat(ranges.recordMiss(0, 100_000, 100_000)).isTrue();
  }

  @Test
  void admitsARangeOnceItsPartialReadsHaveCostAsMuchAsAllOfIt() {
    int length = 10 * RegionCache.READ_COST_BYTES - 1;
    for (int count = 0; count < 10; count++) {
      assertThat(ranges.recordMiss(0, length, 0)).isFalse();
    }
    assertThat(ranges.recordMiss(0, length, 0)).isTrue();
  }

  @Test
  void neverAdmitsARangeThatWouldEvictMostOthers() {
    for (int count = 0; count < 3; count++) {
      assertThat(ranges.recordMiss(0, CAPACITY_BYTES / 4, CAPACITY_BYTES / 4)).isFalse();
    }
  }

  @Test
  void staysWithinItsCapacityAndKeepsAFrequentlyUsedRange() {
    SplittableRandom random = new SplittableRandom(1);
    byte[] frequent = new byte[100];
    ranges.addBytes(0, frequent);
    for (int offset = 1; offset < 1000; offset++) {
      assertThat(ranges.findBytes(0)).isSameAs(frequent);
      ranges.addBytes(offset, new byte[random.nextInt(100_000)]);
      assertThat(cache.getSizeBytes()).isLessThanOrEqualTo(CAPACITY_BYTES);
    }
    assertThat(ranges.findBytes(1)).isNull();
    assertThat(cache.getSizeBytes()).isGreaterThan(CAPACITY_BYTES * 9L / 10);
  }

  @Test
  void closedSegmentKeepsNoRangeOfARunningSearch() {
    RegionCache.SegmentRanges other = cache.addSegment();
    other.addWords(0, new long[8]);
    long otherBytes = cache.getSizeBytes();
    ranges.addBytes(0, new byte[100]);

    ranges.close();
    ranges.addBytes(200, new byte[100]);

    assertThat(ranges.findBytes(0)).isNull();
    assertThat(ranges.findBytes(200)).isNull();
    assertThat(other.findWords(0)).hasSize(8);
    assertThat(cache.getSizeBytes()).isEqualTo(otherBytes);
  }
}
