package io.purgedb.runtime.encryption;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Encrypts a file that must be readable without its cluster, such as a backup. The operator's key
 * wraps the key in its {@link KeyHeader} directly, and its id takes the field of the writer's.
 */
public final class PortableFile {
  private PortableFile() {}

  /** Writes the header to {@code target}, and returns the stream for the content. */
  public static OutputStream encryptFile(
      OutputStream target, WrappingKey wrappingKey, RandomGenerator secureRandom)
      throws IOException {
    byte[] fileKey = new byte[StreamCipher.KEY_BYTES];
    secureRandom.nextBytes(fileKey);
    long keyId = HexFormat.fromHexDigitsToLong(wrappingKey.computeId());
    target.write(new KeyHeader(keyId, wrappingKey.wrapKey(fileKey)).encodeBlock().array());
    StreamCipher cipher = new StreamCipher(fileKey);
    return new OutputStream() {
      private long offset;

      @Override
      public void write(int value) throws IOException {
        write(new byte[] {(byte) value});
      }

      @Override
      public void write(byte[] bytes, int index, int length) throws IOException {
        byte[] ciphertext = new byte[length];
        System.arraycopy(bytes, index, ciphertext, 0, length);
        cipher.transformInPlace(StreamCipher.FILE_NONCE, offset, ciphertext, 0, length);
        offset += length;
        target.write(ciphertext);
      }

      @Override
      public void flush() throws IOException {
        target.flush();
      }
    };
  }

  /** Returns the content of the file at {@code path}, which may also be plaintext. */
  public static InputStream decryptFile(
      Path path, BufferedInputStream storedBytes, List<WrappingKey> wrappingKeys)
      throws IOException {
    storedBytes.mark(KeyHeader.SIZE_BYTES);
    KeyHeader header = KeyHeader.parseBlock(storedBytes.readNBytes(KeyHeader.SIZE_BYTES));
    if (header == null) {
      storedBytes.reset();
      return storedBytes;
    }
    for (WrappingKey wrappingKey : wrappingKeys) {
      byte[] fileKey = wrappingKey.unwrapKey(header.wrappedKey());
      if (fileKey != null) {
        return new StreamCipher(fileKey).decryptStream(storedBytes, 0);
      }
    }
    throw new MissingKeyException(
        "%s is encrypted under the key with id %016x; pass a --key-file that has it"
            .formatted(path, header.writerId()));
  }
}
