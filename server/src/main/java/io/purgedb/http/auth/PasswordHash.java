package io.purgedb.http.auth;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.PBEKeySpec;

/**
 * A salted PBKDF2-HMAC-SHA256 hash. Its text form is {@code
 * pbkdf2-sha256:<iterations>:<salt>:<hash>}, with salt and hash in hexadecimal.
 */
public final class PasswordHash {
  private static final int DEFAULT_ITERATION_COUNT = 600_000;
  private static final int SALT_BYTES = 16;
  private static final int HASH_BITS = 256;
  private static final HexFormat HEX = HexFormat.of();
  private static final Pattern TEXT_FORM =
      Pattern.compile("pbkdf2-sha256:([1-9][0-9]{0,7}):([0-9a-f]{32}):([0-9a-f]{64})");

  private final int iterationCount;
  private final byte[] salt;
  private final byte[] hash;

  private PasswordHash(int iterationCount, byte[] salt, byte[] hash) {
    this.iterationCount = iterationCount;
    this.salt = salt;
    this.hash = hash;
  }

  /** Hashes {@code password} with a new salt. Takes some hundred milliseconds. */
  public static PasswordHash create(String password) {
    return create(password, DEFAULT_ITERATION_COUNT);
  }

  public static PasswordHash create(String password, int iterationCount) {
    byte[] salt = new byte[SALT_BYTES];
    new SecureRandom().nextBytes(salt);
    return new PasswordHash(iterationCount, salt, deriveKey(password, salt, iterationCount));
  }

  /** Parses the text form, or throws an {@link IllegalArgumentException}. */
  public static PasswordHash parse(String text) {
    Matcher matcher = TEXT_FORM.matcher(text);
    if (!matcher.matches()) {
      throw new IllegalArgumentException(
          "a password hash must have the form pbkdf2-sha256:<iterations>:<salt>:<hash>");
    }
    return new PasswordHash(
        Integer.parseInt(matcher.group(1)),
        HEX.parseHex(matcher.group(2)),
        HEX.parseHex(matcher.group(3)));
  }

  public String format() {
    return "pbkdf2-sha256:"
        + String.join(
            ":", Integer.toString(iterationCount), HEX.formatHex(salt), HEX.formatHex(hash));
  }

  /** Takes as long as {@link #create}. */
  public boolean matches(String password) {
    return MessageDigest.isEqual(hash, deriveKey(password, salt, iterationCount));
  }

  private static byte[] deriveKey(String password, byte[] salt, int iterationCount) {
    try {
      return SecretKeyFactory.getInstance("PBKDF2WithHmacSHA256")
          .generateSecret(new PBEKeySpec(password.toCharArray(), salt, iterationCount, HASH_BITS))
          .getEncoded();
    } catch (GeneralSecurityException exception) {
      throw new IllegalStateException("the JDK lacks PBKDF2WithHmacSHA256", exception);
    }
  }
}
