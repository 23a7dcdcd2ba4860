package io.purgedb.index.postings;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Little-endian access to byte arrays. An array that holds terms has {@link #PADDING} spare bytes
 * after its content, so that a term can be read eight bytes at a time.
 */
public final class Bytes {
  public static final int PADDING = Long.BYTES;

  private static final VarHandle LONG = createView(long[].class);
  private static final VarHandle INT = createView(int[].class);
  private static final VarHandle CHAR = createView(char[].class);

  private Bytes() {}

  public static long getLong(byte[] bytes, int offset) {
    return (long) LONG.get(bytes, offset);
  }

  public static void setLong(byte[] bytes, int offset, long value) {
    LONG.set(bytes, offset, value);
  }

  public static int getInt(byte[] bytes, int offset) {
    return (int) INT.get(bytes, offset);
  }

  public static void setInt(byte[] bytes, int offset, int value) {
    INT.set(bytes, offset, value);
  }

  public static char getChar(byte[] bytes, int offset) {
    return (char) CHAR.get(bytes, offset);
  }

  /** Copies {@code count} numbers to {@code target} from {@code targetIndex} on. */
  public static void copyLongs(
      byte[] source, int sourceOffset, long[] target, int targetIndex, int count) {
    for (int index = 0; index < count; index++) {
      target[targetIndex + index] = getLong(source, sourceOffset + index * Long.BYTES);
    }
  }

  public static void setChar(byte[] bytes, int offset, int value) {
    CHAR.set(bytes, offset, (char) value);
  }

  /** Returns the first eight bytes, zero-extended, as a number in unsigned byte order. */
  public static long getSortPrefix(byte[] padded, int offset, int length) {
    return Long.reverseBytes(getLeadingBytes(padded, offset, length));
  }

  /** Copies in units of eight bytes, which for short ranges is faster than an array copy. */
  public static void copyPadded(
      byte[] source, int sourceOffset, byte[] target, int offset, int length) {
    for (int index = 0; index < length; index += Long.BYTES) {
      setLong(target, offset + index, getLong(source, sourceOffset + index));
    }
  }

  /** Returns the number of equal leading bytes of two padded ranges, at most {@code maxLength}. */
  public static int countCommonPrefix(
      byte[] first, int firstOffset, byte[] second, int secondOffset, int maxLength) {
    for (int index = 0; index < maxLength; index += Long.BYTES) {
      long difference = getLong(first, firstOffset + index) ^ getLong(second, secondOffset + index);
      if (difference != 0) {
        return Math.min(maxLength, index + (Long.numberOfTrailingZeros(difference) >>> 3));
      }
    }
    return maxLength;
  }

  /** Compares two padded ranges in unsigned byte order. */
  public static int compare(
      byte[] first, int firstOffset, int firstLength, byte[] second, int offset, int length) {
    int minLength = Math.min(firstLength, length);
    int commonLength = countCommonPrefix(first, firstOffset, second, offset, minLength);
    return commonLength == minLength
        ? firstLength - length
        : Byte.compareUnsigned(first[firstOffset + commonLength], second[offset + commonLength]);
  }

  /** Hashes a padded range. Bloom filters store the result for seed 0, so it must never change. */
  public static long computeHash(byte[] padded, int offset, int length, long seed) {
    long hash = seed + length;
    for (int index = 0; index < length; index += Long.BYTES) {
      long word = getLeadingBytes(padded, offset + index, length - index);
      hash = foldProduct(hash ^ word ^ 0xA0761D6478BD642FL, 0x9E3779B97F4A7C15L);
    }
    return foldProduct(hash, 0xBF58476D1CE4E5B9L);
  }

  /** Returns the exclusive or of the two halves of the 128-bit product. */
  public static long foldProduct(long first, long second) {
    return Math.unsignedMultiplyHigh(first, second) ^ (first * second);
  }

  /** Returns the first eight bytes of a padded range, zero-extended. */
  public static long getLeadingBytes(byte[] padded, int offset, int length) {
    // Two shifts, because a single shift by 64 would be a shift by 0.
    int halfBitCount = Math.min(length, Long.BYTES) * 4;
    return getLong(padded, offset) & ~(-1L << halfBitCount << halfBitCount);
  }

  private static VarHandle createView(Class<?> arrayType) {
    return MethodHandles.byteArrayViewVarHandle(arrayType, ByteOrder.LITTLE_ENDIAN);
  }
}
