package io.purgedb.coordinator.document;

import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;

/** The fence numbers of one database that a coordinator has learned, and when. Thread-safe. */
final class KnownFenceNumbers {
  /** A fence rises about once a second at most. */
  private static final int MAX_NUMBER_COUNT = 4096;

  private final NavigableMap<Long, Integer> numbersByNanos = new ConcurrentSkipListMap<>();

  /** Returns the highest number that was known at {@code nanos}, or 0 if it is not retained. */
  int getNumberAt(long nanos) {
    Map.Entry<Long, Integer> entry = numbersByNanos.floorEntry(nanos);
    return entry == null ? 0 : entry.getValue();
  }

  synchronized void recordNumber(int number, long nowNanos) {
    if (number > getNumberAt(Long.MAX_VALUE)) {
      numbersByNanos.tailMap(nowNanos).clear();
      numbersByNanos.put(nowNanos, number);
      if (numbersByNanos.size() > MAX_NUMBER_COUNT) {
        numbersByNanos.pollFirstEntry();
      }
    }
  }
}
