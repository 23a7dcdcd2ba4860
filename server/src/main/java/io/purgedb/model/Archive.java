package io.purgedb.model;

import org.jspecify.annotations.Nullable;

/**
 * The older part of a leaf's history. It changes only once in many updates, so storage writes it
 * separately and loads it on request, and an update costs the same at any history length.
 *
 * @param id a hash of the content, by which storage recognizes an archive that it already holds
 * @param version the document version at which the archive was made
 * @param revisionCount the number of ancestors
 * @param hashes two words for each ancestor, newest first, or null if the archive is not loaded
 */
public record Archive(long id, long version, int revisionCount, long @Nullable [] hashes) {
  public static final Archive EMPTY = new Archive(0, 0, 0, new long[0]);

  static Archive create(long version, long[] hashes) {
    long id = hashes.length;
    for (long word : hashes) {
      id = Hashing.mix(id, word);
    }
    return new Archive(id, version, hashes.length / 2, hashes);
  }

  public long[] getLoadedHashes() {
    if (hashes == null) {
      throw new IllegalStateException(
          "the archive of " + revisionCount + " revisions is not loaded");
    }
    return hashes;
  }
}
