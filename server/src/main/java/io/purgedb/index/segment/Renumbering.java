package io.purgedb.index.segment;

import io.purgedb.index.postings.Bitmaps;
import io.purgedb.index.postings.PostingCursor;

/**
 * The new numbers of a merged segment's documents, in a form that fits the processor's cache: a
 * merge looks one up for each posting. Within a group of 64 documents they are usually consecutive.
 */
final class Renumbering {
  static final Renumbering EMPTY = new Renumbering(new int[0]);

  private static final int IRREGULAR = -1;

  private final int[] newNumbers;

  /** For each group, the bits of its kept documents, and their first new number or IRREGULAR. */
  private final long[] groups;

  /** {@code newNumbers} has {@link PostingCursor#END} for a dropped document. */
  Renumbering(int[] newNumbers) {
    this.newNumbers = newNumbers;
    groups = new long[2 * Bitmaps.getWordCount(newNumbers.length)];
    for (int number = 0; number < newNumbers.length; number++) {
      int index = 2 * (number >>> 6);
      if (newNumbers[number] != PostingCursor.END) {
        int firstNumber = newNumbers[number] - Long.bitCount(groups[index]);
        groups[index + 1] =
            groups[index] == 0 || groups[index + 1] == firstNumber ? firstNumber : IRREGULAR;
        groups[index] |= 1L << number;
      }
    }
  }

  int getNewNumber(int number) {
    int index = 2 * (number >>> 6);
    long keptBits = groups[index];
    int firstNumber = (int) groups[index + 1];
    if (firstNumber == IRREGULAR) {
      return newNumbers[number];
    }
    return (keptBits >>> number & 1) == 0
        ? PostingCursor.END
        : firstNumber + Long.bitCount(keptBits & ~(-1L << number));
  }
}
