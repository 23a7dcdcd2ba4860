package io.purgedb.users;

import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.PBEKeySpec;

/**
 * A salted PBKDF2 hash. Its text form is {@code pbkdf2-<digest>:<iterations>:<salt>:<key>}. New
 * hashes use SHA-256; the other digests occur in users that were replicated from CouchDB.
 *
 * @param hasSha1Input whether the input of PBKDF2 is the salted SHA-1 of the password, as in
 *     CouchDB's {@code simple+pbkdf2}
 * @param digestName {@code sha1}, {@code sha224}, {@code sha256}, {@code sha384} or {@code sha512}
 * @param salt in hexadecimal
 * @param derivedKey in hexadecimal
 */
public record PasswordHash(
    boolean hasSha1Input, String digestName, int iterationCount, String salt, String derivedKey) {
  public static final int DEFAULT_ITERATION_COUNT = 600_000;

  private static final String DEFAULT_DIGEST_NAME = "sha256";
  private static final String SHA1_INPUT_PREFIX = "simple+";
  private static final int SALT_BYTES = 16;
  private static final int KEY_BYTES = 32;
  private static final HexFormat HEX = HexFormat.of();
  private static final Pattern TEXT_FORM =
      Pattern.compile(
          "(?:simple\\+)?pbkdf2-(sha(?:1|224|256|384|512)):([1-9][0-9]{0,6}):((?:[0-9a-f]{2}){1,128})"
              + ":((?:[0-9a-f]{2}){20,64})");

  /** Hashes {@code password} with a new salt. Takes some hundred milliseconds. */
  public static PasswordHash create(String password) {
    return create(password, DEFAULT_ITERATION_COUNT);
  }

  public static PasswordHash create(String password, int iterationCount) {
    byte[] randomBytes = new byte[SALT_BYTES];
    new SecureRandom().nextBytes(randomBytes);
    // A user document holds the salt as text.
    byte[] salt = HEX.formatHex(randomBytes).getBytes(StandardCharsets.US_ASCII);
    byte[] key = deriveKey(DEFAULT_DIGEST_NAME, password, salt, iterationCount, KEY_BYTES);
    return new PasswordHash(
        false, DEFAULT_DIGEST_NAME, iterationCount, HEX.formatHex(salt), HEX.formatHex(key));
  }

  /** Parses the text form, or throws an {@link IllegalArgumentException}. */
  public static PasswordHash parse(String text) {
    Matcher matcher = TEXT_FORM.matcher(text);
    if (!matcher.matches()) {
      throw new IllegalArgumentException(
          "a password hash must have the form pbkdf2-<digest>:<iterations>:<salt>:<key>");
    }
    return new PasswordHash(
        text.startsWith(SHA1_INPUT_PREFIX),
        matcher.group(1),
        Integer.parseInt(matcher.group(2)),
        matcher.group(3),
        matcher.group(4));
  }

  public String format() {
    return (hasSha1Input ? SHA1_INPUT_PREFIX : "")
        + "pbkdf2-"
        + digestName
        + ":"
        + iterationCount
        + ":"
        + salt
        + ":"
        + derivedKey;
  }

  /** Takes as long as {@link #create}. */
  public boolean matches(String password) {
    byte[] expectedKey = HEX.parseHex(derivedKey);
    return MessageDigest.isEqual(
        expectedKey,
        deriveKey(
            digestName,
            hasSha1Input ? computeSha1(password) : password,
            HEX.parseHex(salt),
            iterationCount,
            expectedKey.length));
  }

  @Override
  public String toString() {
    return "PasswordHash[" + digestName + "]";
  }

  private String computeSha1(String password) {
    try {
      MessageDigest sha1 = MessageDigest.getInstance("SHA-1");
      sha1.update(password.getBytes(StandardCharsets.UTF_8));
      return HEX.formatHex(sha1.digest(HEX.parseHex(salt)));
    } catch (GeneralSecurityException exception) {
      throw new IllegalStateException("the JDK lacks SHA-1", exception);
    }
  }

  private static byte[] deriveKey(
      String digestName, String password, byte[] salt, int iterationCount, int keyBytes) {
    String algorithm = "PBKDF2WithHmac" + digestName.toUpperCase(Locale.ROOT);
    try {
      return SecretKeyFactory.getInstance(algorithm)
          .generateSecret(
              new PBEKeySpec(password.toCharArray(), salt, iterationCount, keyBytes * Byte.SIZE))
          .getEncoded();
    } catch (GeneralSecurityException exception) {
      throw new IllegalStateException("the JDK lacks " + algorithm, exception);
    }
  }
}
