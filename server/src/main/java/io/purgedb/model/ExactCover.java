package io.purgedb.model;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Comparator;

/**
 * The cover of one revision. A revision id is a hash of its parent and its body, and would confirm
 * a guessed body, so the cover holds only a hash of it, keyed by the document id.
 *
 * @param keyedHash the result of {@link #computeKeyedHash}
 * @param epoch the epoch of the revision, or {@link #UNKNOWN_EPOCH}
 */
public record ExactCover(Revision keyedHash, int epoch, Kind kind) {
  /** What a cover excludes. Each kind includes the earlier ones. Data files hold the index. */
  public enum Kind {
    /** The revision. Its cover was stored without a document id, so its hash has an empty key. */
    LEGACY,
    /** The revision, which is an ancestor of a purged one. */
    ANCESTOR,
    /** The revision, which a purge named, and every new branch from it. */
    NAMED,
    /** The revision and all its descendants, of which two copies held none after the purge. */
    SUBTREE
  }

  /** The epoch of a revision that the quorum did not hold. No watermark reaches it. */
  static final int UNKNOWN_EPOCH = Integer.MAX_VALUE;

  /** Covers that differ only in their kind are equal in this order. */
  static final Comparator<ExactCover> ORDER =
      Comparator.comparing(ExactCover::keyedHash).thenComparingInt(ExactCover::epoch);

  static ExactCover create(byte[] id, Revision revision, int epoch, Kind kind) {
    return new ExactCover(computeKeyedHash(id, revision), epoch, kind);
  }

  /** Returns the generation of {@code revision} with the truncated SHA-256 of it and {@code id}. */
  static Revision computeKeyedHash(byte[] id, Revision revision) {
    ByteBuffer input = ByteBuffer.allocate(Integer.BYTES + 2 * Long.BYTES);
    input.putInt(revision.generation()).putLong(revision.hashHigh()).putLong(revision.hashLow());
    MessageDigest sha256 = Hashing.getSha256();
    sha256.update(input.array());
    ByteBuffer hash = ByteBuffer.wrap(sha256.digest(id));
    return new Revision(revision.generation(), hash.getLong(), hash.getLong());
  }

  boolean hasKnownEpoch() {
    return epoch != UNKNOWN_EPOCH;
  }

  /**
   * Returns whether this is the first phase of a purge of an unknown revision. It refuses edits but
   * removes no leaf: the revision may have been saved since, and its ancestors are not covered.
   */
  boolean isProvisional() {
    return kind == Kind.NAMED && !hasKnownEpoch();
  }

  boolean includesKind(Kind other) {
    return kind.compareTo(other) >= 0;
  }

  ExactCover withKind(Kind newKind) {
    return new ExactCover(keyedHash, epoch, newKind);
  }
}
