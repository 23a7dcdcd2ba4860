package io.purgedb.runtime.encryption;

import java.io.IOException;
import java.io.InputStream;

/** See {@link StreamCipher#decryptStream}. */
final class DecryptingInputStream extends InputStream {
  private final InputStream ciphertext;
  private final StreamCipher cipher;
  private long offset;

  DecryptingInputStream(InputStream ciphertext, StreamCipher cipher, long offset) {
    this.offset = offset;
    this.ciphertext = ciphertext;
    this.cipher = cipher;
  }

  @Override
  public int read() throws IOException {
    byte[] bytes = readNBytes(1);
    return bytes.length == 0 ? -1 : Byte.toUnsignedInt(bytes[0]);
  }

  @Override
  public int read(byte[] target, int index, int length) throws IOException {
    int readBytes = ciphertext.read(target, index, length);
    if (readBytes > 0) {
      cipher.transformInPlace(StreamCipher.FILE_NONCE, offset, target, index, readBytes);
      offset += readBytes;
    }
    return readBytes;
  }

  @Override
  public long skip(long length) throws IOException {
    long skippedBytes = ciphertext.skip(length);
    offset += skippedBytes;
    return skippedBytes;
  }

  @Override
  public void close() throws IOException {
    ciphertext.close();
  }
}
