package io.purgedb.http.auth;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.purgedb.model.DocumentKey;
import java.security.SecureRandom;

/**
 * What a cache keeps in place of a password or an {@code Authorization} header: its hash under a
 * random key of this process. A client cannot predict it, so a comparison's duration reveals
 * nothing.
 */
record CredentialDigest(DocumentKey keyedHash) {
  private static final byte[] HASH_KEY = createHashKey();

  static CredentialDigest compute(String credential) {
    return new CredentialDigest(DocumentKey.compute(HASH_KEY, credential.getBytes(UTF_8)));
  }

  private static byte[] createHashKey() {
    byte[] key = new byte[16];
    new SecureRandom().nextBytes(key);
    return key;
  }
}
