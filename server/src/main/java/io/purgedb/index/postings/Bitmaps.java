package io.purgedb.index.postings;

/** Operations on bitmaps that are arrays of 64-bit words. */
public final class Bitmaps {
  private Bitmaps() {}

  public static int getWordCount(int bitCount) {
    return (bitCount + 63) >>> 6;
  }

  public static boolean isSet(long[] words, int index) {
    return (words[index >>> 6] >>> index & 1) != 0;
  }

  public static void setBit(long[] words, int index) {
    words[index >>> 6] |= 1L << index;
  }

  /** Sets the bit {@code number - base} for the {@code numbers} between two indexes. */
  public static void setBits(long[] words, int[] numbers, int startIndex, int endIndex, int base) {
    for (int index = startIndex; index < endIndex; index++) {
      setBit(words, numbers[index] - base);
    }
  }

  public static void clearBit(long[] words, int index) {
    words[index >>> 6] &= ~(1L << index);
  }

  /**
   * Returns the number of set bits from {@code startIndex} up to, not including, {@code endIndex}.
   */
  public static int countRange(long[] words, int startIndex, int endIndex) {
    int count = 0;
    for (int wordIndex = startIndex >>> 6; wordIndex < endIndex >>> 6; wordIndex++) {
      count += Long.bitCount(words[wordIndex]);
    }
    return count + countInLastWord(words, endIndex) - countInLastWord(words, startIndex);
  }

  /** Writes the common bits of two bitmaps to {@code target}, which may be one, and counts them. */
  public static int intersectWords(long[] first, long[] second, long[] target, int wordCount) {
    long count = 0;
    for (int index = 0; index < wordCount; index++) {
      long word = first[index] & second[index];
      target[index] = word;
      count += Long.bitCount(word);
    }
    return (int) count;
  }

  public static int countCommon(long[] first, long[] second, long[] third, int wordCount) {
    int count = 0;
    for (int index = 0; index < wordCount; index++) {
      count += Long.bitCount(first[index] & second[index] & third[index]);
    }
    return count;
  }

  /** Sets or clears the bits from {@code startIndex} up to, not including, {@code endIndex}. */
  public static void fillRange(long[] words, int startIndex, int endIndex, boolean isSet) {
    for (int index = startIndex; index < endIndex; index = (index | 63) + 1) {
      long mask = -1L << index & (endIndex >>> 6 == index >>> 6 ? ~(-1L << endIndex) : -1L);
      words[index >>> 6] = isSet ? words[index >>> 6] | mask : words[index >>> 6] & ~mask;
    }
  }

  private static int countInLastWord(long[] words, int endIndex) {
    return (endIndex & 63) == 0 ? 0 : Long.bitCount(words[endIndex >>> 6] & ~(-1L << endIndex));
  }
}
