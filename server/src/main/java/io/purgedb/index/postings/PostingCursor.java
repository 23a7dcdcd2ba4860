package io.purgedb.index.postings;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;

/** Visits the postings of one term in ascending order. */
public interface PostingCursor {
  /** The number after the last posting, and the new number of a dropped document. */
  int END = Integer.MAX_VALUE;

  /** Returns the first document number from {@code target} on. It never moves backward. */
  int advanceTo(int target) throws IOException;

  /** Returns the number of the term's occurrences in the current document. */
  int getFrequency();

  /**
   * Fills {@code numbers} and {@code frequencies}, as far as they reach, with the postings from
   * {@code start} up to {@code end}, and returns their count. It may move to the next posting.
   */
  default int readPostings(int start, int end, int[] numbers, int[] frequencies)
      throws IOException {
    int count = 0;
    for (int number = advanceTo(start);
        number < end && count < numbers.length;
        number = advanceTo(number + 1)) {
      numbers[count] = number;
      frequencies[count++] = getFrequency();
    }
    return count;
  }

  /** Sets the frequency, or 0, for each of the first {@code count} ascending {@code numbers}. */
  default void readFrequencies(int[] numbers, int count, int[] frequencies) throws IOException {
    for (int index = 0; index < count; index++) {
      frequencies[index] = advanceTo(numbers[index]) == numbers[index] ? getFrequency() : 0;
    }
  }

  /** Replaces {@code positions} by those of the term in the current document, ascending. */
  void readPositions(IntArrayList positions) throws IOException;

  /** Retains those of the ascending {@code positions} that have the term at {@code distance}. */
  void retainPositions(IntArrayList positions, int distance) throws IOException;
}
