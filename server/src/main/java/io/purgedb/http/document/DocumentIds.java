package io.purgedb.http.document;

import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import java.nio.charset.StandardCharsets;
import java.util.UUID;

/** Validates and generates document ids. */
public final class DocumentIds {
  public static final int MAX_SIZE_BYTES = 2048;

  private static final String LOCAL_PREFIX = "_local/";

  private DocumentIds() {}

  /** Returns the UTF-8 form of an id that a document may have, or throws status 400. */
  public static byte[] encode(String id) {
    if (id.startsWith("_") && !hasName(id, Document.DESIGN_PREFIX) && !hasName(id, LOCAL_PREFIX)) {
      throw createError("Only reserved document ids may start with underscore.");
    }
    return encodeAllowingReserved(id);
  }

  private static boolean hasName(String id, String prefix) {
    return id.startsWith(prefix) && id.length() > prefix.length();
  }

  /** As {@link #encode}, but also accepts an id with a leading underscore. */
  static byte[] encodeAllowingReserved(String id) {
    if (id.isEmpty()) {
      throw createError("Document id must not be empty");
    }
    byte[] bytes = id.getBytes(StandardCharsets.UTF_8);
    if (bytes.length > MAX_SIZE_BYTES) {
      throw createError("Document id exceeds the limit of " + MAX_SIZE_BYTES + " bytes");
    }
    return bytes;
  }

  /** Returns 32 random hexadecimal digits. */
  public static byte[] generate() {
    return UUID.randomUUID().toString().replace("-", "").getBytes(StandardCharsets.US_ASCII);
  }

  static DatabaseException createError(String reason) {
    return new DatabaseException(400, "illegal_docid", reason);
  }
}
