package io.purgedb.http.document;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.purgedb.model.DatabaseException;
import io.purgedb.runtime.encryption.StreamCipher;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Holds large request bodies and query results in unlinked files. Each is encrypted with a key that
 * exists only in memory, so no block needs an erasure, even after a crash. Thread-safe.
 */
public final class SpoolDirectory {
  private static final long MAX_TOTAL_BYTES = 8L << 30;
  private static final long MIN_SPARE_BYTES = 64 << 20;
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
    private final StreamCipher cipher;
    private final FileChannel channel;
    private long sizeBytes;

    private SpoolFile() throws IOException {
      byte[] key = new byte[StreamCipher.KEY_BYTES];
      random.nextBytes(key);
      cipher = new StreamCipher(key);
      channel =
          FileChannel.open(
              path.resolve("spool-" + UUID.randomUUID()), CREATE_NEW, READ, WRITE, DELETE_ON_CLOSE);
    }

    long getSizeBytes() {
      return sizeBytes;
    }

    /** Throws status 503 if all files would exceed their limit, or half of the free space. */
    void appendBytes(byte[] bytes, int length) {
      byte[] ciphertext = new byte[length];
      cipher.transformCopy(StreamCipher.FILE_NONCE, sizeBytes, bytes, 0, ciphertext, 0, length);
      sizeBytes += length;
      if (totalBytes.addAndGet(length) > computeLimitBytes()) {
        throw DatabaseException.createUnavailable(
            "The node's disk space for request bodies is in use.");
      }
      try {
        Channels.newOutputStream(channel).write(ciphertext);
      } catch (IOException exception) {
        throw createIoError(exception);
      }
    }

    /** Returns the content from {@code offset}. The stream is valid until the next call. */
    InputStream readFrom(long offset) throws IOException {
      InputStream ciphertext = Channels.newInputStream(channel.position(offset));
      return new BufferedInputStream(cipher.decryptStream(ciphertext, offset), READ_BUFFER_BYTES);
    }

    /** Returns {@code length} bytes from {@code offset}. More may be appended afterwards. */
    byte[] readBytes(long offset, int length) throws IOException {
      ByteBuffer buffer = ByteBuffer.allocate(length);
      while (buffer.hasRemaining()) {
        if (channel.read(buffer, offset + buffer.position()) < 0) {
          throw new EOFException("the spool ends before offset " + (offset + length));
        }
      }
      cipher.transformInPlace(StreamCipher.FILE_NONCE, offset, buffer.array(), 0, length);
      return buffer.array();
    }

    @Override
    public void close() throws IOException {
      totalBytes.addAndGet(-sizeBytes);
      channel.close();
    }
  }
}
