package io.purgedb.http;

import java.io.IOException;
import java.io.InputStream;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipException;
import org.apache.commons.io.input.BoundedInputStream;

/**
 * Decompresses gzip data, and fails if bytes follow its last valid member. {@link GZIPInputStream}
 * ignores those, and so takes a damaged member header for the end of the data.
 */
public final class StrictGzipStream extends GZIPInputStream {
  private static final int BUFFER_BYTES = 16 << 10;
  private static final int TRAILER_BYTES = 8;

  private final BoundedInputStream countingInput;

  /** The input offset at which the inflater's buffer ends. */
  private long bufferEndOffset;

  private StrictGzipStream(BoundedInputStream countingInput) throws IOException {
    super(countingInput, BUFFER_BYTES);
    this.countingInput = countingInput;
  }

  public static InputStream openStream(InputStream compressed) throws IOException {
    return new StrictGzipStream(BoundedInputStream.builder().setInputStream(compressed).get());
  }

  @Override
  protected void fill() throws IOException {
    super.fill();
    bufferEndOffset = countingInput.getCount();
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    int count = super.read(target, offset, length);
    if (count < 0) {
      long memberEndOffset = bufferEndOffset - inf.getRemaining() + TRAILER_BYTES;
      if (countingInput.getCount() != memberEndOffset || countingInput.read() >= 0) {
        throw new ZipException("no valid gzip member at offset " + memberEndOffset);
      }
    }
    return count;
  }
}
