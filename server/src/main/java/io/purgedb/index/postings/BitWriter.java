package io.purgedb.index.postings;

/** Packs numbers of up to {@link #MAX_WIDTH} bits into a growing array, lowest bit first. */
public final class BitWriter {
  public static final int MAX_WIDTH = 56;

  /** The complete bytes. The incomplete byte, if any, follows them in the array. */
  private final ByteBuilder content = new ByteBuilder(256);

  private long pendingBits;
  private int pendingCount;

  /** Returns the {@code width} bits at {@code bitOffset} of a padded array. */
  public static long readBits(byte[] padded, long bitOffset, int width) {
    return (Bytes.getLong(padded, (int) (bitOffset >>> 3)) >>> (bitOffset & 7)) & ~(-1L << width);
  }

  /** Returns the number of bits that {@code value} needs. */
  public static int getWidth(int value) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(value);
  }

  public void appendBits(long value, int width) {
    long bits = pendingBits | value << pendingCount;
    int bitCount = pendingCount + width;
    Bytes.setLong(content.reserve(Long.BYTES), content.size, bits);
    content.size += bitCount >>> 3;
    pendingBits = bits >>> (bitCount & ~7);
    pendingCount = bitCount & 7;
  }

  /** Appends the first {@code count} of {@code values}. */
  public void appendAll(int[] values, int count, int width) {
    byte[] bytes = content.reserve(count * width / Byte.SIZE + Long.BYTES);
    int size = content.size;
    long bits = pendingBits;
    int bitCount = pendingCount;
    for (int index = 0; index < count; index++) {
      bits |= (long) values[index] << bitCount;
      bitCount += width;
      Bytes.setLong(bytes, size, bits);
      size += bitCount >>> 3;
      bits >>>= bitCount & ~7;
      bitCount &= 7;
    }
    content.size = size;
    pendingBits = bits;
    pendingCount = bitCount;
  }

  /**
   * Appends the first {@code count} of {@code values}, each of which is above its width (8 bits).
   */
  public void appendWithWidths(long[] values, int count) {
    byte[] bytes = content.reserve(count * Long.BYTES);
    int size = content.size;
    long bits = pendingBits;
    int bitCount = pendingCount;
    for (int index = 0; index < count; index++) {
      bits |= values[index] >>> Byte.SIZE << bitCount;
      bitCount += (byte) values[index];
      Bytes.setLong(bytes, size, bits);
      size += bitCount >>> 3;
      bits >>>= bitCount & ~7;
      bitCount &= 7;
    }
    content.size = size;
    pendingBits = bits;
    pendingCount = bitCount;
  }

  /** Appends the bits of a padded array from {@code startOffset} up to {@code endOffset}. */
  public void copyBits(byte[] padded, long startOffset, long endOffset) {
    long offset = startOffset;
    // A step of whole bytes leaves the number of pending bits as it is.
    byte[] bytes = content.reserve((int) ((endOffset - offset) >>> 3) + Long.BYTES);
    int size = content.size;
    long bits = pendingBits;
    for (; offset + MAX_WIDTH <= endOffset; offset += MAX_WIDTH, size += MAX_WIDTH / Byte.SIZE) {
      bits |= readBits(padded, offset, MAX_WIDTH) << pendingCount;
      Bytes.setLong(bytes, size, bits);
      bits >>>= MAX_WIDTH;
    }
    content.size = size;
    pendingBits = bits;
    int width = (int) (endOffset - offset);
    appendBits(readBits(padded, offset, width), width);
  }

  /** Returns the number of complete bytes. */
  public int getSizeBytes() {
    return content.size;
  }

  /** Fills the last byte with zeros, and returns the content, to which the caller may append. */
  public ByteBuilder finishByte() {
    content.size += (pendingCount + 7) >>> 3;
    pendingBits = 0;
    pendingCount = 0;
    return content;
  }

  public void clear() {
    finishByte().size = 0;
  }
}
