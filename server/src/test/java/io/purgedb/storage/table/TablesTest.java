package io.purgedb.storage.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.model.DocumentKey;
import io.purgedb.storage.Sequences;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

/** Compares the tables with JDK collections, at sizes that span many chunks. */
class TablesTest {
  private final RandomGenerator random = new SplittableRandom(1);

  @Test
  void keyTableFindsEveryKeyAfterGrowth() {
    KeyTable table = new KeyTable(createLiveByteMap());
    int keyCount = 50_000;
    for (int ordinal = 0; ordinal < keyCount; ordinal++) {
      table.setEntry(ordinal, new DocumentKey(ordinal % 7, ordinal), 1, 1, 1, 1 + ordinal, 10);
      if (ordinal == 1000) {
        table.buildHashTable();
      }
    }
    for (int ordinal = 0; ordinal < keyCount; ordinal++) {
      assertThat(table.findOrdinal(new DocumentKey(ordinal % 7, ordinal))).isEqualTo(ordinal);
      assertThat(table.findOrdinal(new DocumentKey(7, ordinal))).isEqualTo(-1);
    }
    assertThat(table.getStatistics(0, 0).liveBytes()).isEqualTo(10L * keyCount);
  }

  @Test
  void keyTableReusesTheLowestOrdinalAndFindsEveryKeyAfterRemovals() {
    KeyTable table = new KeyTable(createLiveByteMap());
    table.buildHashTable();
    List<DocumentKey> keys = new ArrayList<>();
    TreeSet<Integer> freeOrdinals = new TreeSet<>();
    for (int round = 0; round < 6; round++) {
      for (int count = random.nextInt(40_000); count > 0; count--) {
        int ordinal = freeOrdinals.isEmpty() ? keys.size() : freeOrdinals.removeFirst();
        assertThat(table.findFreeOrdinal()).isEqualTo(ordinal);
        DocumentKey key = new DocumentKey(random.nextLong(), random.nextLong());
        table.setEntry(ordinal, key, 1, 1, 0, 1, 10);
        if (ordinal == keys.size()) {
          keys.add(key);
        }
        keys.set(ordinal, key);
      }
      for (int ordinal = 0; ordinal < keys.size(); ordinal++) {
        if (random.nextInt(1 << (2 * round)) > 0 && freeOrdinals.add(ordinal)) {
          table.removeEntry(ordinal);
        }
      }
      for (int ordinal = 0; ordinal < keys.size(); ordinal++) {
        assertThat(table.findOrdinal(keys.get(ordinal)))
            .isEqualTo(freeOrdinals.contains(ordinal) ? -1 : ordinal);
      }
      assertThat(table.getLeaflessCount()).isEqualTo(keys.size() - freeOrdinals.size());
      assertThat(table.getStatistics(0, 0).liveBytes()).isEqualTo(10L * table.getLeaflessCount());
    }
  }

  @Test
  void keyTableRetainsValuesThatExceedItsPackedFields() {
    KeyTable table = new KeyTable(createLiveByteMap());
    Map<Integer, long[]> expected = new HashMap<>();
    for (int step = 0; step < 600_000; step++) {
      int ordinal = random.nextInt(200_000);
      if (random.nextInt(8) == 0 && expected.remove(ordinal) != null) {
        table.removeEntry(ordinal);
        continue;
      }
      // The first half fills the dictionaries, and the second half releases their prefixes.
      long bound = 1L << random.nextInt(10, step < 300_000 ? 63 : 34);
      long sequence = random.nextLong(1, bound);
      long position = random.nextLong(1, bound);
      int sizeBytes = random.nextInt(1, 17_000);
      int flags = random.nextInt(256);
      table.setEntry(ordinal, new DocumentKey(1, ordinal), 1, sequence, flags, position, sizeBytes);
      expected.put(ordinal, new long[] {sequence, flags, position, sizeBytes});
    }

    expected.forEach(
        (ordinal, values) ->
            assertThat(
                    new long[] {
                      table.getSequence(ordinal),
                      table.getFlags(ordinal),
                      table.getPosition(ordinal),
                      table.getSizeBytes(ordinal)
                    })
                .isEqualTo(values));
  }

  @Test
  void changeListScansLatestChangesInOrder() {
    ChangeList changes = new ChangeList();
    TreeMap<Long, Integer> expected = new TreeMap<>();
    Map<Integer, Long> sequences = new HashMap<>();
    long sequence = 0;
    for (int step = 1; step <= 200_000; step++) {
      int ordinal = random.nextInt(1 << random.nextInt(step / 10_000 % 2 == 0 ? 14 : 2));
      sequence = step % 30_000 == 0 ? Sequences.getBase(step) + 1 : sequence + 1;
      Long previous = sequences.put(ordinal, sequence);
      if (previous != null) {
        changes.remove(previous);
        expected.remove(previous);
      }
      changes.add(sequence, ordinal);
      expected.put(sequence, ordinal);
      if (step % 997 == 0) {
        long after =
            sequences.getOrDefault(random.nextInt(1 << random.nextInt(14)), 1L) - random.nextInt(2);
        List<Map.Entry<Long, Integer>> actual = new ArrayList<>();
        changes.scan(after, (each, eachOrdinal) -> actual.add(Map.entry(each, eachOrdinal)));
        assertThat(actual).isEqualTo(List.copyOf(expected.tailMap(after, false).entrySet()));
        assertThat(changes.estimateCount(after)).isGreaterThanOrEqualTo(actual.size());
      }
    }
  }

  @Test
  void purgeIndexAnswersRangeQueries() {
    PurgeIndex index = new PurgeIndex(createLiveByteMap());
    TreeMap<Long, Integer> expected = new TreeMap<>();
    for (int step = 1; step <= 20_000; step++) {
      long sequence = drawSequence();
      if (step % 5000 == 0) {
        index.removeThrough(sequence);
        expected.headMap(sequence, true).clear();
      } else {
        index.setEntry(sequence, step, step);
        expected.put(sequence, step);
      }
      if (step % 50 == 0) {
        long after = drawSequence() - 1;
        Map<Long, Integer> tail = expected.tailMap(after, false);
        assertThat(index.computeTotals(after))
            .isEqualTo(
                new PurgeIndex.Totals(
                    tail.size(), tail.values().stream().mapToLong(size -> size).sum()));
        List<Long> actual = new ArrayList<>();
        for (long cursor = after; cursor < Long.MAX_VALUE; ) {
          cursor = index.scan(cursor, Long.MAX_VALUE, 100, (each, _, _) -> actual.add(each));
        }
        assertThat(actual).isEqualTo(List.copyOf(tail.keySet()));
        Long last = expected.floorKey(after);
        assertThat(index.findLastSequence(after)).isEqualTo(last == null ? 0 : last);
      }
    }
    assertThat(index.getSizeBytes()).isEqualTo(index.computeTotals(0).sizeBytes());
  }

  private long drawSequence() {
    return Sequences.getBase(random.nextInt(3)) + random.nextInt(1, 2000);
  }

  /** Returns a map that ignores every record. */
  private static LiveByteMap createLiveByteMap() {
    return new LiveByteMap(Long.MAX_VALUE, 1);
  }
}
