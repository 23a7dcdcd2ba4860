package io.purgedb.index.postings;

import io.purgedb.model.Checksums;
import io.purgedb.model.Encoding;
import java.util.Arrays;

/** A growing byte array that always keeps {@link Bytes#PADDING} spare bytes. */
public final class ByteBuilder {
  public byte[] bytes;
  public int size;

  public ByteBuilder(int capacity) {
    bytes = new byte[capacity + Bytes.PADDING];
  }

  /** Makes room for {@code byteCount} more bytes and returns the array. */
  public byte[] reserve(int byteCount) {
    if (byteCount + Bytes.PADDING > bytes.length - size) {
      int capacity = Math.addExact(size, byteCount + Bytes.PADDING);
      bytes = Arrays.copyOf(bytes, Math.max(capacity, bytes.length + (bytes.length >> 1)));
    }
    return bytes;
  }

  public void append(byte[] source, int offset, int length) {
    System.arraycopy(source, offset, reserve(length), size, length);
    size += length;
  }

  public void appendPadded(byte[] source, int offset, int length) {
    Bytes.copyPadded(source, offset, reserve(length), size, length);
    size += length;
  }

  public void appendInt(int value) {
    Bytes.setInt(reserve(Integer.BYTES), size, value);
    size += Integer.BYTES;
  }

  public void appendLong(long value) {
    Bytes.setLong(reserve(Long.BYTES), size, value);
    size += Long.BYTES;
  }

  /** Appends an unsigned LEB128 number. */
  public void appendVarLong(long value) {
    size = Encoding.writeVarLong(reserve(Encoding.MAX_VAR_LONG_BYTES), size, value);
  }

  /** Appends the CRC-32C of the bytes from {@code offset} on. */
  public void appendChecksum(int offset) {
    appendInt(Checksums.computeCrc32c(bytes, offset, size - offset));
  }
}
