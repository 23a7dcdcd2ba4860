package io.purgedb.runtime.encryption;

import java.security.GeneralSecurityException;
import java.util.HexFormat;
import javax.crypto.Cipher;
import javax.crypto.IllegalBlockSizeException;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/** A 256-bit key that encrypts other keys with AES Key Wrap (RFC 3394). Thread-safe. */
public final class WrappingKey {
  public static final int SIZE_BYTES = 32;

  /** A wrapped key is longer by its integrity check. */
  static final int OVERHEAD_BYTES = 8;

  private final SecretKeySpec key;

  public WrappingKey(byte[] key) {
    if (key.length != SIZE_BYTES) {
      throw new IllegalArgumentException(
          "key has " + key.length + " bytes, expected " + SIZE_BYTES);
    }
    this.key = new SecretKeySpec(key, "AES");
  }

  /** Returns a check value, which names this key in messages and does not reveal it. */
  public String computeId() {
    return HexFormat.of().formatHex(wrapKey(new byte[SIZE_BYTES]), 0, OVERHEAD_BYTES);
  }

  byte[] wrapKey(byte[] plainKey) {
    try {
      return createCipher(Cipher.ENCRYPT_MODE).doFinal(plainKey);
    } catch (GeneralSecurityException exception) {
      throw new IllegalStateException("AES/KW failed", exception);
    }
  }

  /** Returns null if {@code wrappedKey} is damaged, or was wrapped by another key. */
  byte @Nullable [] unwrapKey(byte[] wrappedKey) {
    try {
      return createCipher(Cipher.DECRYPT_MODE).doFinal(wrappedKey);
    } catch (IllegalBlockSizeException _) {
      // The JCA's report of a failed integrity check.
      return null;
    } catch (GeneralSecurityException exception) {
      throw new IllegalStateException("AES/KW failed", exception);
    }
  }

  private Cipher createCipher(int mode) throws GeneralSecurityException {
    Cipher cipher = Cipher.getInstance("AES/KW/NoPadding");
    cipher.init(mode, key);
    return cipher;
  }
}
