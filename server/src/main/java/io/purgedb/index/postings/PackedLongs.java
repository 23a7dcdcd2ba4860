package io.purgedb.index.postings;

import java.util.Arrays;
import java.util.function.IntToLongFunction;

/**
 * An immutable array of numbers from 0 to 2^56 - 1. Each group of them stores its minimum, and each
 * number's difference from that in as few bits as the group needs.
 */
public final class PackedLongs {
  private static final int GROUP_BITS = 7;
  private static final int GROUP_LENGTH = 1 << GROUP_BITS;

  private final int length;

  /** For each group its minimum, and then its bit offset above its width (8 bits). */
  private final long[] groups;

  private final byte[] differences;

  public PackedLongs(int length, IntToLongFunction getValue) {
    this.length = length;
    groups = new long[2 * Math.ceilDiv(length, GROUP_LENGTH)];
    BitWriter bits = new BitWriter();
    long bitOffset = 0;
    for (int start = 0; start < length; start += GROUP_LENGTH) {
      int end = Math.min(length, start + GROUP_LENGTH);
      long min = Long.MAX_VALUE;
      long max = 0;
      for (int index = start; index < end; index++) {
        min = Math.min(min, getValue.applyAsLong(index));
        max = Math.max(max, getValue.applyAsLong(index));
      }
      int width = Long.SIZE - Long.numberOfLeadingZeros(max - min);
      groups[2 * (start >>> GROUP_BITS)] = min;
      groups[2 * (start >>> GROUP_BITS) + 1] = bitOffset << Byte.SIZE | width;
      for (int index = start; index < end; index++) {
        bits.appendBits(getValue.applyAsLong(index) - min, width);
        bitOffset += width;
      }
    }
    ByteBuilder content = bits.finishByte();
    differences = Arrays.copyOf(content.bytes, content.size + Bytes.PADDING);
  }

  public int getLength() {
    return length;
  }

  public long getLong(int index) {
    int group = 2 * (index >>> GROUP_BITS);
    int width = (byte) groups[group + 1];
    long bitOffset =
        (groups[group + 1] >>> Byte.SIZE) + (long) (index & (GROUP_LENGTH - 1)) * width;
    return groups[group] + BitWriter.readBits(differences, bitOffset, width);
  }

  public int getInt(int index) {
    return (int) getLong(index);
  }

  public long getHeapSizeBytes() {
    return 8L * groups.length + differences.length;
  }
}
