package io.purgedb.model;

/** The cost of a document in a message or in memory, which includes its histories and covers. */
public final class DocumentSizes {
  private static final int DOCUMENT_BYTES = 48;
  private static final int LEAF_BYTES = 64;
  private static final int ANCESTOR_BYTES = 16;
  private static final int COVER_BYTES = 24;

  private static final int MAX_SHORT_HISTORY_BYTES = 64 << 10;

  private DocumentSizes() {}

  /** Returns whether a purge of {@code document} hashes too many revisions for an event loop. */
  public static boolean hasLongHistory(Document document) {
    return estimateEncodedBytes(document) - document.getContentSizeBytes()
        > MAX_SHORT_HISTORY_BYTES;
  }

  /** Returns the approximate size of {@code document} with its full history. */
  public static long estimateEncodedBytes(Document document) {
    long sizeBytes = DOCUMENT_BYTES + (long) document.covers().getExactCount() * COVER_BYTES;
    for (Leaf leaf : document.leaves()) {
      sizeBytes += LEAF_BYTES + (long) leaf.getAncestorCount() * ANCESTOR_BYTES;
    }
    return sizeBytes + document.getContentSizeBytes();
  }
}
