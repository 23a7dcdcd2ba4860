package io.purgedb.index.postings;

import java.util.Arrays;

/** Sorts document numbers without a branch on their values, which would often be mispredicted. */
final class NumberSorter {
  private static final int MAX_INSERTION_SORT_COUNT = 16;

  private final int bitCount;
  private final int[] offsets;
  private int[] scratch = {};

  /** The numbers are below {@code endNumber}. */
  NumberSorter(int endNumber) {
    bitCount = Integer.SIZE - Integer.numberOfLeadingZeros(endNumber);
    offsets = new int[1 << Math.ceilDiv(bitCount, 2)];
  }

  /** Returns the array that holds the result, which may be {@code numbers}. */
  int[] sortNumbers(int[] numbers, int count) {
    if (count <= MAX_INSERTION_SORT_COUNT) {
      sortByInsertion(numbers, count);
      return numbers;
    }
    if (scratch.length < count) {
      scratch = new int[2 * count];
    }
    // A radix sort, with about as many buckets as numbers.
    int passCount =
        Math.max(2, Math.ceilDiv(bitCount, Integer.SIZE + 1 - Integer.numberOfLeadingZeros(count)));
    int digitBits = Math.ceilDiv(bitCount, passCount);
    int[] source = numbers;
    int[] target = scratch;
    for (int pass = 0; pass < passCount; pass++) {
      distributeByDigit(source, target, count, pass * digitBits, 1 << digitBits);
      int[] sorted = target;
      target = source;
      source = sorted;
    }
    return source;
  }

  private void distributeByDigit(
      int[] source, int[] target, int count, int shift, int bucketCount) {
    int[] buckets = offsets;
    int mask = bucketCount - 1;
    Arrays.fill(buckets, 0, bucketCount, 0);
    for (int index = 0; index < count; index++) {
      buckets[source[index] >>> shift & mask]++;
    }
    int offset = 0;
    for (int bucket = 0; bucket < bucketCount; bucket++) {
      int size = buckets[bucket];
      buckets[bucket] = offset;
      offset += size;
    }
    for (int index = 0; index < count; index++) {
      int number = source[index];
      target[buckets[number >>> shift & mask]++] = number;
    }
  }

  private static void sortByInsertion(int[] numbers, int count) {
    for (int index = 1; index < count; index++) {
      int number = numbers[index];
      for (int target = 0; target < index; target++) {
        int other = numbers[target];
        numbers[target] = Math.min(other, number);
        number = Math.max(other, number);
      }
      numbers[index] = number;
    }
  }
}
