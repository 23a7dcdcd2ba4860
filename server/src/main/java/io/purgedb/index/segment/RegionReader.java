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
      (segment, offset, length) ->
          readRegion(segment.path, segment.file::readBytes, offset, length);

  /** Returns the verified payload of {@code length} bytes at the start of a padded array. */
  byte[] read(Segment segment, long offset, int length) throws IOException;

  /**
   * As {@link #read}, but the next call of this method may overwrite the array.
   *
   * @param isDecoded whether the caller will decode every posting, which costs more than the read
   */
  default byte[] readTemporary(Segment segment, long offset, int length, boolean isDecoded)
      throws IOException {
    return read(segment, offset, length);
  }

  static byte[] readRegion(Path path, ByteSource file, long offset, int length) throws IOException {
    byte[] region = new byte[length + Bytes.PADDING];
    readBytes(path, file, ByteBuffer.wrap(region, 0, length + Integer.BYTES), offset);
    return verifyRegion(path, region, offset, length);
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

  static byte[] verifyRegion(Path path, byte[] region, long offset, int length)
      throws CorruptIndexException {
    verifyChecksum(path, region, offset, length, Bytes.getInt(region, length));
    return region;
  }

  /**
   * Checks the first {@code length} of {@code bytes}, which were read at the file's {@code offset}.
   */
  static void verifyChecksum(Path path, byte[] bytes, long offset, int length, int expected)
      throws CorruptIndexException {
    int actual = Checksums.computeCrc32c(bytes, 0, length);
    if (actual != expected) {
      throw new CorruptIndexException(
          path,
          "the checksum at offset %d is %08x, expected %08x".formatted(offset, actual, expected),
          null);
    }
  }

  /** A blocking reader for one segment that reads ahead, for sequential scans. */
  final class Sequential implements RegionReader {
    private static final int WINDOW_BYTES = 128 << 10;

    private byte[] window = new byte[0];
    private long windowOffset;
    private int windowLength;

    @Override
    public byte[] read(Segment segment, long offset, int length) throws IOException {
      int regionLength = length + Integer.BYTES;
      if (regionLength > WINDOW_BYTES / 2) {
        return BLOCKING.read(segment, offset, length);
      }
      if (offset < windowOffset || offset + regionLength > windowOffset + windowLength) {
        windowOffset = offset;
        windowLength = (int) Math.min(WINDOW_BYTES, segment.sizeBytes - offset);
        if (window.length < windowLength) {
          window = new byte[windowLength];
        }
        readBytes(
            segment.path,
            segment.file::readBytes,
            ByteBuffer.wrap(window, 0, windowLength),
            offset);
      }
      byte[] region = new byte[length + Bytes.PADDING];
      System.arraycopy(window, (int) (offset - windowOffset), region, 0, regionLength);
      return verifyRegion(segment.path, region, offset, length);
    }
  }
}
