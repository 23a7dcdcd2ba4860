package io.purgedb.runtime.encryption;

import io.purgedb.runtime.io.DiskFullException;
import io.purgedb.runtime.io.FileSystem;
import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The encryption of the files below one directory. The directory holds its own {@link KeyFile}, so
 * it can be a disk that is replaced or restored by itself. Thread-safe.
 *
 * <p>New data is encrypted once the key is stored, and either the {@link #setPermit permit} holds
 * or the directory has encrypted data already. Plaintext stays readable.
 */
public final class DirectoryEncryption {
  private static final Logger LOGGER = LoggerFactory.getLogger(DirectoryEncryption.class);

  private final KeyFile keyFile;
  private final RandomGenerator random;
  private volatile @Nullable WrappingKey wrappingKey;
  private volatile @Nullable DirectoryKey key;
  private volatile BooleanSupplier permit = () -> false;
  private volatile boolean isEncrypting;
  private boolean isKeyStored;

  /**
   * Reads the key of {@code directory}, which need not exist. Changes no file. Blocks.
   *
   * @param wrappingKeys the current key and any former ones; empty if encryption is off
   * @param random the source of keys and nonces, which must be secure and thread-safe
   * @throws MissingKeyException if none of {@code wrappingKeys} unwraps an existing key
   */
  public DirectoryEncryption(
      FileSystem fileSystem, Path directory, List<WrappingKey> wrappingKeys, RandomGenerator random)
      throws IOException {
    this.random = random;
    keyFile = new KeyFile(fileSystem, directory);
    key = keyFile.readKey(wrappingKeys);
    wrappingKey = wrappingKeys.isEmpty() ? null : wrappingKeys.getFirst();
  }

  /** Returns the encryption of a directory without a wrapping key. Blocks. */
  public static DirectoryEncryption openWithoutKey(FileSystem fileSystem, Path directory)
      throws IOException {
    RandomGenerator unusedRandom =
        () -> {
          throw new IllegalStateException(directory + " has no wrapping key");
        };
    return new DirectoryEncryption(fileSystem, directory, List.of(), unusedRandom);
  }

  /** Sets the condition from which new data is encrypted. Any thread may evaluate it. */
  public void setPermit(BooleanSupplier permit) {
    this.permit = permit;
  }

  /**
   * Creates or repairs the key file, under the current wrapping key if there is one. Call it after
   * the directory's data was opened, which fails if that needs a lost key. Blocks.
   */
  public synchronized void storeKey() throws IOException {
    if (wrappingKey == null) {
      return;
    }
    try {
      replaceWrappingKey(wrappingKey);
    } catch (DiskFullException failure) {
      if (key == null) {
        throw failure;
      }
      // A node with a full disk must start, because only its purges and deletions free space.
      LOGGER.error("The key of {} is not stored twice: the disk is full", keyFile.directory());
    }
  }

  /** Durably wraps the directory's key with {@code newWrappingKey}, and no other. Blocks. */
  public synchronized void replaceWrappingKey(WrappingKey newWrappingKey) throws IOException {
    DirectoryKey storedKey = key != null ? key : DirectoryKey.generateKey(random);
    isKeyStored = false;
    keyFile.writeKey(storedKey, newWrappingKey);
    wrappingKey = newWrappingKey;
    key = storedKey;
    isKeyStored = true;
  }

  /** Returns whether both copies of the key file were written under {@code wrappingKeyId}. */
  public synchronized boolean isStoredUnder(String wrappingKeyId) {
    return isKeyStored && Objects.requireNonNull(wrappingKey).computeId().equals(wrappingKeyId);
  }

  public boolean isEncrypting() {
    if (!isEncrypting && key != null && permit.getAsBoolean()) {
      isEncrypting = true;
    }
    return isEncrypting;
  }

  /** Returns a view of {@code fileSystem} that encrypts whole files, each with its own key. */
  public FileSystem wrapFileSystem(FileSystem fileSystem) {
    return wrappingKey == null ? fileSystem : new EncryptingFileSystem(fileSystem, this, random);
  }

  /** Returns the content of a file, given all its stored bytes, which may be plaintext. Blocks. */
  public InputStream decryptFile(InputStream storedBytes) throws IOException {
    byte[] firstBlock = storedBytes.readNBytes(KeyHeader.SIZE_BYTES);
    KeyHeader header = KeyHeader.parseBlock(firstBlock);
    StreamCipher cipher = header == null ? null : unwrapFileKey(header.wrappedKey());
    if (cipher != null) {
      return cipher.decryptStream(storedBytes, 0);
    }
    PushbackInputStream plaintext = new PushbackInputStream(storedBytes, KeyHeader.SIZE_BYTES);
    plaintext.unread(firstBlock);
    return plaintext;
  }

  /** Returns whether {@code storedBytes} are those of a file with a key. Blocks. */
  public static boolean hasFileKey(InputStream storedBytes) throws IOException {
    return KeyHeader.parseBlock(storedBytes.readNBytes(KeyHeader.SIZE_BYTES)) != null;
  }

  /** Returns random bits for the nonce of a log, which is new at each opening. */
  public long createLogNonce() {
    return random.nextLong();
  }

  boolean hasWrappingKey() {
    return wrappingKey != null;
  }

  FileKey generateFileKey() throws MissingKeyException {
    byte[] fileKey = new byte[StreamCipher.KEY_BYTES];
    random.nextBytes(fileKey);
    return new FileKey(new StreamCipher(fileKey), getKey().fileKeyWrapper.wrapKey(fileKey));
  }

  /** Returns null for a file from another directory, such as an index that outlived its store. */
  @Nullable StreamCipher unwrapFileKey(byte[] wrappedKey) throws MissingKeyException {
    byte[] fileKey = getKey().fileKeyWrapper.unwrapKey(wrappedKey);
    if (fileKey == null) {
      return null;
    }
    isEncrypting = true;
    return new StreamCipher(fileKey);
  }

  DirectoryKey getKey() throws MissingKeyException {
    DirectoryKey storedKey = key;
    if (storedKey == null) {
      throw createMissingKeyFailure();
    }
    return storedKey;
  }

  MissingKeyException createMissingKeyFailure() {
    return new MissingKeyException(
        "%s holds encrypted data, but its files key.0 and key.1 are missing or belong to other data"
            .formatted(keyFile.directory()));
  }
}
