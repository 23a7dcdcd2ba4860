package io.purgedb.storage.inspection;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import io.purgedb.runtime.encryption.DirectoryEncryption;
import io.purgedb.storage.log.SegmentDecryptor;
import io.purgedb.storage.log.SegmentDecryptor.Keystream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Decodes the files of one directory into texts for a search, with one character for each byte. It
 * decrypts and decompresses without regard to the framing of records. Not thread-safe.
 */
public final class FileSearch {
  private static final String FRAME_MAGIC = "(\u00B5/\u00FD";
  private static final int MAX_DECOMPRESSED_BYTES = 128 << 10;
  private static final int CHUNK_BYTES = 16 << 20;

  private final DirectoryEncryption encryption;
  private final SegmentDecryptor segmentDecryptor;
  private final int overlapBytes;
  private Map<@Nullable Keystream, byte[]> segmentEndsByStream = new HashMap<>();

  /**
   * {@code overlapBytes} of a log segment, or of a chunk of a large file, precede the text of the
   * next one, so that a match or a compressed frame of that size may span the two.
   *
   * @param logKeyFiles see {@link SegmentDecryptor#SegmentDecryptor}
   */
  public FileSearch(DirectoryEncryption encryption, List<byte[]> logKeyFiles, int overlapBytes)
      throws IOException {
    this.encryption = encryption;
    this.overlapBytes = overlapBytes;
    segmentDecryptor = new SegmentDecryptor(encryption, logKeyFiles);
  }

  /** Passes the texts of a file to {@code consumer}. Call it in the order of the names. */
  public void decodeFile(Path path, InputStream content, Consumer<String> consumer)
      throws IOException {
    if (SegmentDecryptor.isSegmentFile(path)) {
      Map<@Nullable Keystream, byte[]> ends = new HashMap<>();
      for (var version : segmentDecryptor.listVersions(path, content.readAllBytes())) {
        byte[] previousEnd = segmentEndsByStream.getOrDefault(version.keystream(), new byte[0]);
        ends.put(version.keystream(), decodeChunk(previousEnd, version.bytes(), consumer));
      }
      segmentEndsByStream = ends;
      return;
    }
    InputStream plaintext = encryption.decryptFile(content);
    byte[] previousEnd = new byte[0];
    for (byte[] chunk = plaintext.readNBytes(CHUNK_BYTES);
        chunk.length > 0;
        chunk = plaintext.readNBytes(CHUNK_BYTES)) {
      previousEnd = decodeChunk(previousEnd, chunk, consumer);
    }
  }

  /** Returns the bytes that precede the next chunk. */
  private byte[] decodeChunk(byte[] previousEnd, byte[] chunk, Consumer<String> consumer) {
    byte[] bytes = Arrays.copyOf(previousEnd, previousEnd.length + chunk.length);
    System.arraycopy(chunk, 0, bytes, previousEnd.length, chunk.length);
    decodeFrames(bytes, consumer);
    return Arrays.copyOfRange(bytes, Math.max(0, bytes.length - overlapBytes), bytes.length);
  }

  /** Passes on {@code bytes}, and then the content of each complete Zstandard frame among them. */
  public static void decodeFrames(byte[] bytes, Consumer<String> consumer) {
    String stored = new String(bytes, ISO_8859_1);
    consumer.accept(stored);
    int offset = stored.indexOf(FRAME_MAGIC);
    if (offset < 0) {
      return;
    }
    byte[] output = new byte[MAX_DECOMPRESSED_BYTES];
    try (ZstdDecompressCtx decompressor = new ZstdDecompressCtx()) {
      for (; offset >= 0; offset = stored.indexOf(FRAME_MAGIC, offset + 1)) {
        try {
          int frameBytes = (int) Zstd.findFrameCompressedSize(bytes, offset, bytes.length - offset);
          int outputBytes =
              decompressor.decompressByteArray(output, 0, output.length, bytes, offset, frameBytes);
          consumer.accept(new String(output, 0, outputBytes, ISO_8859_1));
        } catch (ZstdException _) {
          // The frame is incomplete, or other bytes equal the magic number.
        }
      }
    }
  }
}
