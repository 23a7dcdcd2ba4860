package io.purgedb.bench.report;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/** The compressed form in which files hold a histogram. */
public final class Histograms {
  private Histograms() {}

  public static byte[] encodeHistogram(Histogram histogram) {
    ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
    return Arrays.copyOf(buffer.array(), histogram.encodeIntoCompressedByteBuffer(buffer));
  }

  public static Histogram decodeHistogram(byte[] bytes) {
    try {
      return Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(bytes), 0);
    } catch (DataFormatException exception) {
      throw new IllegalArgumentException("a file holds a damaged histogram", exception);
    }
  }
}
