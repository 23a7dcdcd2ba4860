package io.purgedb.index.postings;

import java.util.Arrays;

/**
 * Stores the number of a document's positions in one byte. A length is rounded down to five
 * significant bits, and from 32,768 on to three.
 */
public final class LengthCodes {
  private static final int MIN_COARSE_LENGTH = 1 << 15;
  private static final int[] LENGTHS = new int[256];
  private static final byte[] POSITION_WIDTHS = new byte[256];

  static {
    for (int code = 1; code < LENGTHS.length; code++) {
      int previous = LENGTHS[code - 1];
      int step = Integer.highestOneBit(previous) >> (previous < MIN_COARSE_LENGTH ? 4 : 2);
      LENGTHS[code] = previous + Math.max(1, step);
      POSITION_WIDTHS[code] = (byte) BitWriter.getWidth(LENGTHS[code]);
    }
  }

  private LengthCodes() {}

  public static byte encodeLength(int length) {
    int index = Arrays.binarySearch(LENGTHS, length);
    return (byte) (index >= 0 ? index : -index - 2);
  }

  public static int decodeLength(byte code) {
    return LENGTHS[code & 0xFF];
  }

  /** Sums the lengths of the first {@code count} of the document {@code numbers}. */
  public static long sumLengths(byte[] codes, int[] numbers, int count) {
    long sum = 0;
    for (int index = 0; index < count; index++) {
      sum += decodeLength(codes[numbers[index]]);
    }
    return sum;
  }

  /** Returns the number of bits of each stored position of a document. */
  public static int getPositionWidth(byte code) {
    return POSITION_WIDTHS[code & 0xFF];
  }
}
