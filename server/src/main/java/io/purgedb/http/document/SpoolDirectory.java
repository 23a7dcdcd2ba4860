package io.purgedb.http.document;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.purgedb.model.DatabaseException;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import javax.crypto.Cipher;
import javax.crypto.CipherInputStream;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * Holds large request bodies and query results in unlinked files. Each is encrypted with a key that
 * exists only in memory, so no block needs an erasure, even after a crash. Thread-safe.
 */
public final class SpoolDirectory {
  private static final long MAX_TOTAL_BYTES = 8L << 30;
  private static final long MIN_SPARE_BYTES = 64 << 20;
  private static final int KEY_SIZE_BYTES = 32;
  private static final int BLOCK_SIZE_BYTES = 16;
  private static final int READ_BUFFER_BYTES = 64 << 10;

  private final SecureRandom random = new SecureRandom();
  private final Path path;
  private final AtomicLong totalBytes = new AtomicLong();

  public SpoolDirectory(Path path) {
    this.path = path;
  }

  static DatabaseException createIoError(IOException cause) {
    return DatabaseException.createUnavailable(
        "The node cannot spool the request body: " + cause.getClass().getSimpleName());
  }

  /** Returns whether the files take less than half of their limit. */
  boolean hasSpareSpace() {
    return 2 * totalBytes.get() + MIN_SPARE_BYTES < computeLimitBytes();
  }

  private long computeLimitBytes() {
    return Math.min(MAX_TOTAL_BYTES, path.toFile().getUsableSpace());
  }

  SpoolFile createFile() throws IOException {
    return new SpoolFile();
  }

  /** A file that is written once and then read. Its methods block. Not thread-safe. */
  final class SpoolFile implements Closeable {
    private final byte[] key = new byte[KEY_SIZE_BYTES];
    private final Cipher encryption;
    private final FileChannel channel;
    private long sizeBytes;

    private SpoolFile() throws IOException {
      random.nextBytes(key);
      encryption = createCipher(Cipher.ENCRYPT_MODE, 0);
      channel =
          FileChannel.open(
              path.resolve("spool-" + UUID.randomUUID()), CREATE_NEW, READ, WRITE, DELETE_ON_CLOSE);
    }

    long getSizeBytes() {
      return sizeBytes;
    }

    /** Throws status 503 if all files would exceed their limit, or half of the free space. */
    void appendBytes(byte[] bytes, int length) {
      sizeBytes += length;
      if (totalBytes.addAndGet(length) > computeLimitBytes()) {
        throw DatabaseException.createUnavailable(
            "The node's disk space for request bodies is in use.");
      }
      try {
        Channels.newOutputStream(channel).write(encryption.update(bytes, 0, length));
      } catch (IOException exception) {
        throw createIoError(exception);
      }
    }

    /** Returns the content from {@code offset}. The stream is valid until the next call. */
    InputStream readFrom(long offset) throws IOException {
      InputStream input =
          new CipherInputStream(
              new BufferedInputStream(
                  Channels.newInputStream(channel.position(0)), READ_BUFFER_BYTES),
              createCipher(Cipher.DECRYPT_MODE, 0));
      input.skipNBytes(offset);
      return input;
    }

    /** Returns {@code length} bytes from {@code offset}. More may be appended afterwards. */
    byte[] readBytes(long offset, int length) throws IOException {
      int skippedBytes = (int) (offset % BLOCK_SIZE_BYTES);
      ByteBuffer buffer = ByteBuffer.allocate(skippedBytes + length);
      while (buffer.hasRemaining()) {
        if (channel.read(buffer, offset - skippedBytes + buffer.position()) < 0) {
          throw new EOFException("the spool ends before offset " + (offset + length));
        }
      }
      byte[] blocks =
          createCipher(Cipher.DECRYPT_MODE, offset / BLOCK_SIZE_BYTES).update(buffer.array());
      return Arrays.copyOfRange(blocks, skippedBytes, blocks.length);
    }

    @Override
    public void close() throws IOException {
      totalBytes.addAndGet(-sizeBytes);
      channel.close();
    }

    /** The key encrypts one stream, so the counter may start at 0. */
    private Cipher createCipher(int mode, long blockIndex) {
      byte[] counter =
          ByteBuffer.allocate(BLOCK_SIZE_BYTES).putLong(Long.BYTES, blockIndex).array();
      try {
        Cipher cipher = Cipher.getInstance("AES/CTR/NoPadding");
        cipher.init(mode, new SecretKeySpec(key, "AES"), new IvParameterSpec(counter));
        return cipher;
      } catch (GeneralSecurityException exception) {
        throw new IllegalStateException("AES/CTR is unavailable", exception);
      }
    }
  }
}
