package io.purgedb.index.segment;

import io.purgedb.index.postings.Bytes;
import java.io.IOException;

/** Reads regions of one segment at ascending offsets, and reads ahead while they are close. */
final class RegionWindow {
  static final int MAX_READ_BYTES = 64 << 10;

  /** A window without a minimum grows to this size, since its reader may stop at any time. */
  private static final int MAX_ADAPTIVE_BYTES = 16 << 10;

  private static final ThreadLocal<byte[]> THREAD_BUFFERS =
      ThreadLocal.withInitial(() -> new byte[MAX_READ_BYTES + Bytes.PADDING]);

  /** Skipping this many bytes costs less than another read. */
  private static final int MAX_GAP_BYTES = 4 << 10;

  /** The padded array that holds the last loaded region. */
  byte[] bytes = {};

  private final Segment segment;
  private final RegionReader reader;
  private final int minReadBytes;
  private long startOffset = Long.MIN_VALUE / 2;
  private int length;

  RegionWindow(Segment segment, RegionReader reader, int minReadBytes) {
    this.segment = segment;
    this.reader = reader;
    this.minReadBytes = minReadBytes;
  }

  /**
   * Returns the thread's padded array of {@link #MAX_READ_BYTES}, for a pass that does not keep it.
   * Unlike a new array it needs no clearing, and is in the processor's cache.
   */
  static byte[] getThreadBuffer() {
    return THREAD_BUFFERS.get();
  }

  /**
   * Verifies the region from {@code offset} up to {@code endOffset}, which includes its checksum,
   * and returns its index in {@link #bytes}. It reads nothing from {@code limitOffset} on.
   */
  int loadRegion(long offset, long endOffset, long limitOffset) throws IOException {
    if (offset < startOffset || endOffset > startOffset + length) {
      boolean isClose = offset - (startOffset + length) <= MAX_GAP_BYTES;
      long readBytes = isClose ? Math.clamp(2L * length, MAX_GAP_BYTES, MAX_ADAPTIVE_BYTES) : 0;
      readBytes = Math.min(Math.max(readBytes, minReadBytes), limitOffset - offset);
      length = (int) Math.max(endOffset - offset, readBytes);
      startOffset = offset;
      if (bytes.length < length + Bytes.PADDING) {
        bytes = new byte[length + Bytes.PADDING];
      }
      reader.readUnverified(segment, offset, bytes, length);
    }
    int index = (int) (offset - startOffset);
    int payloadLength = (int) (endOffset - offset) - Integer.BYTES;
    RegionReader.verifyRegion(segment.path, bytes, index, payloadLength, offset);
    return index;
  }
}
