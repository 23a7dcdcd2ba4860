package io.purgedb.http;

import io.purgedb.model.DatabaseException;
import java.security.MessageDigest;
import java.util.Base64;

/** The {@code Content-MD5} header, which covers a request body before decompression. */
public final class ContentMd5 {
  private ContentMd5() {}

  /** Throws status 400 unless {@code bodyDigest} completes to the value of {@code header}. */
  public static void checkDigest(String header, MessageDigest bodyDigest) {
    if (!header.equals(Base64.getEncoder().encodeToString(bodyDigest.digest()))) {
      throw new DatabaseException(
          400, "content_md5_mismatch", "The request body does not match its Content-MD5 header.");
    }
  }
}
