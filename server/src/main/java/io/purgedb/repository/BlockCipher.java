package io.purgedb.repository;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Arrays;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * Compresses and encrypts blocks. A block is a random nonce of 12 bytes, and the AES-256-GCM
 * encryption of a Zstandard frame. Not thread-safe.
 */
final class BlockCipher implements AutoCloseable {
  static final int KEY_BYTES = 32;

  private static final int NONCE_BYTES = 12;
  private static final int TAG_BYTES = 16;
  private static final int RANDOM_BUFFER_BYTES = 2048;

  private final ZstdCompressCtx compressor = new ZstdCompressCtx().setLevel(1);
  private final ZstdDecompressCtx decompressor = new ZstdDecompressCtx();
  private final SecureRandom random;
  private final Cipher cipher;
  private ByteBuffer randomBytes = ByteBuffer.allocate(0);

  BlockCipher() {
    try {
      // The instances of the default generator share one lock.
      random = SecureRandom.getInstance("DRBG");
      cipher = Cipher.getInstance("AES/GCM/NoPadding");
    } catch (GeneralSecurityException failure) {
      throw new IllegalStateException(failure);
    }
  }

  byte[] createKey() {
    return takeRandomBytes(KEY_BYTES);
  }

  /** Each call of the generator costs several hashes besides those of its output. */
  private byte[] takeRandomBytes(int count) {
    if (randomBytes.remaining() < count) {
      byte[] next = new byte[RANDOM_BUFFER_BYTES];
      random.nextBytes(next);
      randomBytes = ByteBuffer.wrap(next);
    }
    byte[] bytes = new byte[count];
    randomBytes.get(bytes);
    return bytes;
  }

  byte[] encryptBlock(byte[] key, byte[] content) {
    byte[] frame = compressor.compress(content);
    byte[] block =
        Arrays.copyOf(takeRandomBytes(NONCE_BYTES), NONCE_BYTES + frame.length + TAG_BYTES);
    try {
      initializeCipher(Cipher.ENCRYPT_MODE, key, block);
      cipher.doFinal(frame, 0, frame.length, block, NONCE_BYTES);
    } catch (GeneralSecurityException failure) {
      throw new IllegalStateException(failure);
    }
    return block;
  }

  /**
   * Throws an exception that names {@code objectName} unless {@code key} authenticates the block.
   */
  byte[] decryptBlock(byte[] key, byte[] block, String objectName) throws IOException {
    if (block.length < NONCE_BYTES + TAG_BYTES) {
      throw new DamagedObjectException(objectName + " in the repository is truncated");
    }
    try {
      initializeCipher(Cipher.DECRYPT_MODE, key, block);
      byte[] frame = cipher.doFinal(block, NONCE_BYTES, block.length - NONCE_BYTES);
      return decompressor.decompress(frame, Math.toIntExact(Zstd.getFrameContentSize(frame)));
    } catch (GeneralSecurityException _) {
      throw new DamagedObjectException(
          objectName + " in the repository is damaged, or its key is wrong");
    }
  }

  @Override
  public void close() {
    compressor.close();
    decompressor.close();
  }

  private void initializeCipher(int mode, byte[] key, byte[] block)
      throws GeneralSecurityException {
    cipher.init(
        mode,
        new SecretKeySpec(key, "AES"),
        new GCMParameterSpec(TAG_BYTES * Byte.SIZE, block, 0, NONCE_BYTES));
  }
}
