package io.purgedb.testing;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;

/** Decodes the content of a file for searches. It does not depend on the framing of log records. */
public final class FileText {
  private static final String FRAME_MAGIC = "(\u00B5/\u00FD";
  private static final int MAX_DECOMPRESSED_BYTES = 128 << 10;

  private FileText() {}

  /**
   * Returns the first {@code length} bytes of {@code content}, followed by the content of each
   * complete Zstandard frame among them, with one character for each byte.
   */
  public static String decodeContent(byte[] content, int length) {
    String stored = new String(content, 0, length, ISO_8859_1);
    int offset = stored.indexOf(FRAME_MAGIC);
    if (offset < 0) {
      return stored;
    }
    StringBuilder text = new StringBuilder(stored);
    byte[] output = new byte[MAX_DECOMPRESSED_BYTES];
    try (ZstdDecompressCtx decompressor = new ZstdDecompressCtx()) {
      for (; offset >= 0; offset = stored.indexOf(FRAME_MAGIC, offset + 1)) {
        try {
          int frameBytes = (int) Zstd.findFrameCompressedSize(content, offset, length - offset);
          int outputBytes =
              decompressor.decompressByteArray(
                  output, 0, output.length, content, offset, frameBytes);
          text.append(new String(output, 0, outputBytes, ISO_8859_1));
        } catch (ZstdException _) {
          // The frame is incomplete, or other bytes equal the magic number.
        }
      }
    }
    return text.toString();
  }

  public static String decodeContent(byte[] content) {
    return decodeContent(content, content.length);
  }
}
