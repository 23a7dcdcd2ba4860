package io.purgedb.runtime.encryption;

import io.purgedb.runtime.io.FileHandle;
import io.purgedb.runtime.io.FileSystem;
import io.purgedb.runtime.io.ForwardingFileSystem;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.random.RandomGenerator;

/**
 * Gives each empty file a new key while {@code encryption} is on, and decrypts each file that has a
 * {@link KeyHeader}. Any other file is passed through: it is either plaintext, or fails the
 * checksums of its reader.
 */
final class EncryptingFileSystem extends ForwardingFileSystem {
  private final DirectoryEncryption encryption;
  private final long writerId;

  EncryptingFileSystem(
      FileSystem delegate, DirectoryEncryption encryption, RandomGenerator random) {
    super(delegate);
    this.encryption = encryption;
    writerId = random.nextLong();
  }

  @Override
  public FileHandle open(Path path) throws IOException {
    return wrapFile(delegate.open(path));
  }

  @Override
  public FileHandle openMapped(Path path, long sizeBytes) throws IOException {
    return wrapFile(delegate.openMapped(path, KeyHeader.SIZE_BYTES + sizeBytes));
  }

  @Override
  public FileHandle openRaw(Path path) throws IOException {
    return delegate.open(path);
  }

  @Override
  public boolean hasWrappingKey() {
    return true;
  }

  @Override
  public boolean isEncrypting() {
    return encryption.isEncrypting();
  }

  @Override
  public boolean tryDestroyKey(FileHandle rawFile) throws IOException {
    try {
      if (KeyHeader.readFrom(rawFile) == null) {
        return false;
      }
    } catch (IOException _) {
      // Zeros over the whole file erase it whatever the unreadable block holds.
      return false;
    }
    rawFile.write(ByteBuffer.allocate(KeyHeader.SIZE_BYTES), 0);
    rawFile.sync();
    return true;
  }

  private FileHandle wrapFile(FileHandle file) throws IOException {
    try {
      long sizeBytes = file.getSize();
      return sizeBytes == 0 ? wrapEmptyFile(file) : wrapExistingFile(file, sizeBytes);
    } catch (IOException failure) {
      file.close();
      throw failure;
    }
  }

  private FileHandle wrapEmptyFile(FileHandle file) throws IOException {
    if (!isEncrypting()) {
      return file;
    }
    FileKey key = encryption.generateFileKey();
    return new EncryptedFileHandle(
        file, key.cipher(), new KeyHeader(writerId, key.wrappedKey()), 0);
  }

  private FileHandle wrapExistingFile(FileHandle file, long sizeBytes) throws IOException {
    KeyHeader header = KeyHeader.readFrom(file);
    StreamCipher cipher = header == null ? null : encryption.unwrapFileKey(header.wrappedKey());
    if (header == null || cipher == null) {
      return file;
    }
    // A crash may have removed a tail, and a copy of the directory may have another.
    long writtenEndOffset =
        header.writerId() == writerId
            ? sizeBytes - KeyHeader.SIZE_BYTES
            : EncryptedFileHandle.READ_ONLY;
    return new EncryptedFileHandle(file, cipher, null, writtenEndOffset);
  }
}
