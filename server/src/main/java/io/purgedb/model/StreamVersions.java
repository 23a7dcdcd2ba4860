package io.purgedb.model;

import java.util.List;
import java.util.Optional;

/**
 * Keeps the stem version of every copy of a standby at or below the saved version, as edits do in a
 * primary. A forced promotion may leave a streamed state on one copy only. With a higher stem
 * version, it would drop the edits that the other two admit meanwhile.
 */
public final class StreamVersions {
  private StreamVersions() {}

  /** Returns the state that a quorum must store before any copy stores {@code incoming}. */
  public static Optional<Document> createVersionState(Document saved, Document incoming) {
    long version = incoming.stemVersion();
    if (saved.version() >= version) {
      return Optional.empty();
    }
    // An absent document cannot store a version.
    Document base = saved.computeDigest() == Document.ABSENT_DIGEST ? incoming : saved;
    List<Leaf> leaves =
        base.leaves().stream()
            .map(leaf -> leaf.withVersion(Math.min(leaf.version(), version)))
            .toList();
    return Optional.of(
        new Document(base.key(), base.id(), leaves, base.covers(), version, saved.stemVersion()));
  }
}
