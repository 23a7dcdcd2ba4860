package io.purgedb.model;

import static java.nio.charset.StandardCharsets.UTF_8;

/** The documents of a partitioned database whose ids start with {@code name} and a colon. */
public record Partition(String name) {
  /** Throws status 400 for an invalid name. */
  public Partition {
    if (!isValidName(name)) {
      throw new DatabaseException(
          400,
          "illegal_partition",
          "A partition must not be empty, start with an underscore or contain a colon.");
    }
  }

  public static boolean isValidName(String name) {
    return !name.isEmpty() && !name.startsWith("_") && !name.contains(":");
  }

  /** Returns the length of the partition name that starts {@code id}, or 0 if there is none. */
  public static int findNameLength(byte[] id) {
    for (int index = 0; index < id.length && id[0] != '_'; index++) {
      if (id[index] == ':') {
        return index;
      }
    }
    return 0;
  }

  /** Returns whether a partitioned database may store a document with {@code id}. */
  public static boolean isValidDocumentId(byte[] id) {
    int nameLength = findNameLength(id);
    return Document.isDesignId(id)
        || Document.isLocalId(id)
        || (nameLength > 0 && nameLength + 1 < id.length && id[nameLength + 1] != '_');
  }

  public boolean containsId(byte[] id) {
    return Document.hasPrefix(id, getLowerBound());
  }

  /** Returns the prefix of all ids of the partition, which is itself no valid id. */
  public byte[] getLowerBound() {
    return (name + ":").getBytes(UTF_8);
  }

  /**
   * Returns a bound with the partition's prefix that follows all of its ids, because they are
   * UTF-8.
   */
  public byte[] getUpperBound() {
    byte[] bound = (name + "::").getBytes(UTF_8);
    bound[bound.length - 1] = (byte) 0xFF;
    return bound;
  }

  /** Returns the error for an id that fails {@link #isValidDocumentId}. */
  public static DatabaseException createIdError() {
    return new DatabaseException(400, "illegal_docid", "Doc id must be of form partition:id");
  }
}
