package io.purgedb.runtime.encryption;

import io.purgedb.runtime.io.FileHandle;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The content that follows a {@link KeyHeader}. It reads into heap buffers only.
 *
 * <p>A second write of an offset would repeat a nonce, so it is refused. Writes ascend, except that
 * they may fill, in ascending order, the range that the first one skipped.
 */
final class EncryptedFileHandle implements FileHandle {
  /** The value of {@code writtenEndOffset} for a file that must not be written. */
  static final long READ_ONLY = Long.MAX_VALUE;

  private static final int MAX_WRITE_BYTES = 256 << 10;

  private final FileHandle file;
  private final StreamCipher cipher;
  private @Nullable KeyHeader unwrittenHeader;
  private long writtenEndOffset;
  private long gapStartOffset;
  private long gapEndOffset;

  /** {@code unwrittenHeader} precedes the first write, so that an empty file takes no space. */
  EncryptedFileHandle(
      FileHandle file,
      StreamCipher cipher,
      @Nullable KeyHeader unwrittenHeader,
      long writtenEndOffset) {
    this.file = file;
    this.cipher = cipher;
    this.unwrittenHeader = unwrittenHeader;
    this.writtenEndOffset = writtenEndOffset;
  }

  @Override
  public boolean isEncrypted() {
    return true;
  }

  @Override
  public void read(ByteBuffer target, long offset) throws IOException {
    int index = target.arrayOffset() + target.position();
    int length = target.remaining();
    file.read(target, KeyHeader.SIZE_BYTES + offset);
    cipher.transformInPlace(StreamCipher.FILE_NONCE, offset, target.array(), index, length);
  }

  @Override
  public boolean tryReadCached(byte[] target, int length, long offset) {
    boolean isRead = file.tryReadCached(target, length, KeyHeader.SIZE_BYTES + offset);
    if (isRead) {
      cipher.transformInPlace(StreamCipher.FILE_NONCE, offset, target, 0, length);
    }
    return isRead;
  }

  @Override
  public boolean tryReadUncached(byte[] target, long offset) throws IOException {
    boolean isRead = file.tryReadUncached(target, KeyHeader.SIZE_BYTES + offset);
    if (isRead) {
      cipher.transformInPlace(StreamCipher.FILE_NONCE, offset, target, 0, target.length);
    }
    return isRead;
  }

  @Override
  public synchronized void write(ByteBuffer source, long offset) throws IOException {
    reserveRange(offset, offset + source.remaining());
    if (unwrittenHeader != null) {
      file.write(unwrittenHeader.encodeBlock(), 0);
      unwrittenHeader = null;
    }
    byte[] bytes = new byte[Math.min(source.remaining(), MAX_WRITE_BYTES)];
    for (long stepOffset = offset; source.hasRemaining(); stepOffset += bytes.length) {
      int length = Math.min(source.remaining(), bytes.length);
      source.get(bytes, 0, length);
      cipher.transformInPlace(StreamCipher.FILE_NONCE, stepOffset, bytes, 0, length);
      file.write(ByteBuffer.wrap(bytes, 0, length), KeyHeader.SIZE_BYTES + stepOffset);
    }
  }

  private void reserveRange(long startOffset, long endOffset) {
    if (startOffset >= writtenEndOffset) {
      gapEndOffset = writtenEndOffset == 0 ? startOffset : gapEndOffset;
      writtenEndOffset = endOffset;
    } else if (startOffset >= gapStartOffset && endOffset <= gapEndOffset) {
      gapStartOffset = endOffset;
    } else {
      throw new IllegalStateException(
          "a write of the offsets %d to %d of an encrypted file could repeat a nonce"
              .formatted(startOffset, endOffset));
    }
  }

  @Override
  public void writeDurably(ByteBuffer source, long offset) throws IOException {
    write(source, offset);
    sync();
  }

  @Override
  public void clearBlock(long offset) throws IOException {
    file.clearBlock(KeyHeader.SIZE_BYTES + offset);
  }

  @Override
  public void sync() throws IOException {
    file.sync();
  }

  @Override
  public void syncAndDropCache() throws IOException {
    file.syncAndDropCache();
  }

  @Override
  public long getSize() throws IOException {
    return Math.max(0, file.getSize() - KeyHeader.SIZE_BYTES);
  }

  @Override
  public void truncate(long sizeBytes) {
    throw new UnsupportedOperationException("an append after a truncation would repeat a nonce");
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
