package io.purgedb.index.segment;

import io.purgedb.index.postings.Bytes;
import io.purgedb.model.Checksums;
import io.purgedb.runtime.io.DescriptorLimitException;
import io.purgedb.runtime.io.FileHandle;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;

/** Reads the <em>regions</em> of a segment file: a payload followed by its CRC-32C. */
public interface RegionReader {
  /** See {@link FileHandle#read}. */
  @FunctionalInterface
  interface ByteSource {
    void readBytes(ByteBuffer target, long offset) throws IOException;
  }

  /** Reads each region with one blocking call. */
  RegionReader BLOCKING =
      (segment, offset, target, length) ->
          readBytes(segment.path, segment.file::read, ByteBuffer.wrap(target, 0, length), offset);

  /** Fills the first {@code length} bytes of {@code target}. */
  void readUnverified(Segment segment, long offset, byte[] target, int length) throws IOException;

  /**
   * Precedes decoding {@code count} postings, or bytes of terms or values. It may fail like a read.
   */
  default void chargeDecoding(int count) {}

  /** Returns the verified payload of {@code length} bytes at the start of a padded array. */
  default byte[] read(Segment segment, long offset, int length) throws IOException {
    byte[] region = new byte[length + Bytes.PADDING];
    readUnverified(segment, offset, region, length + Integer.BYTES);
    verifyRegion(segment.path, region, 0, length, offset);
    return region;
  }

  static byte[] readRegion(Path path, ByteSource file, long offset, int length) throws IOException {
    byte[] region = new byte[length + Bytes.PADDING];
    readBytes(path, file, ByteBuffer.wrap(region, 0, length + Integer.BYTES), offset);
    verifyRegion(path, region, 0, length, offset);
    return region;
  }

  static void readBytes(Path path, ByteSource file, ByteBuffer target, long offset)
      throws IOException {
    try {
      file.readBytes(target, offset);
    } catch (DescriptorLimitException exception) {
      // The file is intact, and a later read opens it again.
      throw exception;
    } catch (IOException exception) {
      throw new CorruptIndexException(path, "cannot read at offset " + offset, exception);
    }
  }

  /**
   * Checks the payload of {@code length} at {@code start}, which was read at the file's {@code
   * offset}.
   */
  static void verifyRegion(Path path, byte[] bytes, int start, int length, long offset)
      throws CorruptIndexException {
    int expected = Bytes.getInt(bytes, start + length);
    int actual = Checksums.computeCrc32c(bytes, start, length);
    if (actual != expected) {
      throw new CorruptIndexException(
          path,
          "the checksum at offset %d is %08x, expected %08x".formatted(offset, actual, expected),
          null);
    }
  }

  /** Reads ahead for a scan of one segment, by more with each read. */
  final class Sequential implements RegionReader {
    private static final int WINDOW_BYTES = RegionWindow.MAX_READ_BYTES;

    private final RegionReader source;
    private byte[] window = new byte[0];
    private long windowOffset;
    private int windowLength;

    Sequential(RegionReader source) {
      this.source = source;
    }

    @Override
    public void chargeDecoding(int count) {
      source.chargeDecoding(count);
    }

    @Override
    public void readUnverified(Segment segment, long offset, byte[] target, int length)
        throws IOException {
      if (length > WINDOW_BYTES / 2) {
        source.readUnverified(segment, offset, target, length);
        return;
      }
      if (offset < windowOffset || offset + length > windowOffset + windowLength) {
        boolean isClose = offset - (windowOffset + windowLength) <= WINDOW_BYTES / 8;
        int readBytes =
            Math.min(WINDOW_BYTES, length + (isClose ? 2 * windowLength : windowLength / 2));
        windowOffset = offset;
        windowLength = (int) Math.min(readBytes, segment.sizeBytes - offset);
        if (window.length < windowLength) {
          window = new byte[windowLength];
        }
        source.readUnverified(segment, offset, window, windowLength);
      }
      System.arraycopy(window, (int) (offset - windowOffset), target, 0, length);
    }
  }
}
