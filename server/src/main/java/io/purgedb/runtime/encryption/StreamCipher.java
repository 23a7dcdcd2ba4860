package io.purgedb.runtime.encryption;

import java.io.InputStream;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.concurrent.atomic.AtomicReference;
import javax.crypto.Cipher;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * AES-256 in counter mode, with random access: the counter block is a nonce and the offset divided
 * by 16. Encryption and decryption are the same transformation. The caller must never encrypt two
 * contents with one nonce at one offset. Thread-safe.
 */
public final class StreamCipher {
  public static final int KEY_BYTES = 32;

  /** The nonce for a key that encrypts only one file. */
  public static final long FILE_NONCE = 0;

  private static final int BLOCK_BYTES = 16;

  /** The JCA allocates a copy of an input that overlaps its output. */
  private static final ThreadLocal<byte[]> INPUT_BUFFER =
      ThreadLocal.withInitial(() -> new byte[8 << 10]);

  private final SecretKeySpec key;

  /** Keeps the expanded key between calls. Null while a call uses it. */
  private final AtomicReference<@Nullable Cipher> idleCipher = new AtomicReference<>();

  public StreamCipher(byte[] key) {
    this.key = new SecretKeySpec(key, 0, KEY_BYTES, "AES");
  }

  /** Transforms {@code length} bytes at the stream's {@code offset} into another array. */
  public void transformCopy(
      long nonce,
      long offset,
      byte[] source,
      int sourceIndex,
      byte[] target,
      int targetIndex,
      int length) {
    try {
      Cipher cipher = acquireCipher(nonce, offset);
      cipher.update(source, sourceIndex, length, target, targetIndex);
      idleCipher.setRelease(cipher);
    } catch (GeneralSecurityException exception) {
      throw new IllegalStateException("AES/CTR failed", exception);
    }
  }

  /** Transforms the {@code length} bytes from {@code index}, which lie at {@code offset}. */
  public void transformInPlace(long nonce, long offset, byte[] bytes, int index, int length) {
    byte[] input = INPUT_BUFFER.get();
    for (int doneBytes = 0; doneBytes < length; doneBytes += input.length) {
      int stepBytes = Math.min(input.length, length - doneBytes);
      System.arraycopy(bytes, index + doneBytes, input, 0, stepBytes);
      transformCopy(nonce, offset + doneBytes, input, 0, bytes, index + doneBytes, stepBytes);
    }
  }

  /** Decrypts the rest of a file, whose {@code ciphertext} is positioned at {@code offset}. */
  public InputStream decryptStream(InputStream ciphertext, long offset) {
    return new DecryptingInputStream(ciphertext, this, offset);
  }

  private Cipher acquireCipher(long nonce, long offset) throws GeneralSecurityException {
    Cipher idle = idleCipher.getAndSet(null);
    Cipher cipher = idle != null ? idle : Cipher.getInstance("AES/CTR/NoPadding");
    byte[] counter =
        ByteBuffer.allocate(BLOCK_BYTES).putLong(nonce).putLong(offset / BLOCK_BYTES).array();
    cipher.init(Cipher.ENCRYPT_MODE, key, new IvParameterSpec(counter));
    cipher.update(counter, 0, (int) (offset % BLOCK_BYTES), new byte[BLOCK_BYTES], 0);
    return cipher;
  }
}
