package io.purgedb.index;

/** Operations on bitmaps that are arrays of 64-bit words. */
final class Bitmaps {
  private Bitmaps() {}

  static int getWordCount(int bitCount) {
    return (bitCount + 63) >>> 6;
  }

  static boolean isSet(long[] words, int index) {
    return (words[index >>> 6] >>> index & 1) != 0;
  }

  static void setBit(long[] words, int index) {
    words[index >>> 6] |= 1L << index;
  }

  static void clearBit(long[] words, int index) {
    words[index >>> 6] &= ~(1L << index);
  }

  /** Returns the number of set bits below {@code endIndex}. */
  static int countBelow(long[] words, int endIndex) {
    int count = 0;
    for (int wordIndex = 0; wordIndex < endIndex >>> 6; wordIndex++) {
      count += Long.bitCount(words[wordIndex]);
    }
    return (endIndex & 63) == 0
        ? count
        : count + Long.bitCount(words[endIndex >>> 6] & ~(-1L << endIndex));
  }
}
