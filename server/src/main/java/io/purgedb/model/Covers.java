package io.purgedb.model;

import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.TreeSet;

/**
 * The purged revisions of one document. Covers only grow, and they are kept forever.
 *
 * @param watermark the highest covered position, with the epoch in the upper 32 bits and the
 *     generation in the lower; 0 covers nothing
 * @param revisions individually covered revisions, sorted and distinct
 */
public record Covers(long watermark, List<Revision> revisions) {
  public static final Covers NONE = new Covers(0, List.of());

  static long toPosition(int epoch, int generation) {
    return (long) epoch << 32 | generation;
  }

  static Covers createExact(Collection<Revision> revisions) {
    return new Covers(0, List.copyOf(new TreeSet<>(revisions)));
  }

  public boolean isEmpty() {
    return watermark == 0 && revisions.isEmpty();
  }

  public boolean covers(Leaf leaf) {
    return covers(leaf.epoch(), leaf.revision());
  }

  boolean covers(int epoch, Revision revision) {
    return toPosition(epoch, revision.generation()) <= watermark || coversExactly(revision);
  }

  boolean coversExactly(Revision revision) {
    return Collections.binarySearch(revisions, revision) >= 0;
  }

  /** Returns the epoch that a new root takes. */
  public int getRootEpoch() {
    return watermark == 0 ? 0 : Math.addExact((int) (watermark >>> 32), 1);
  }

  /** Returns the union, which is this instance if {@code other} adds nothing. */
  public Covers merge(Covers other) {
    List<Revision> union = revisions;
    if (!other.revisions.isEmpty()) {
      TreeSet<Revision> sorted = new TreeSet<>(revisions);
      if (sorted.addAll(other.revisions)) {
        union = List.copyOf(sorted);
      }
    }
    return other.watermark <= watermark && union.size() == revisions.size()
        ? this
        : new Covers(Math.max(watermark, other.watermark), union);
  }

  long mixInto(long hash) {
    long result = Hashing.mix(hash, watermark);
    for (Revision revision : revisions) {
      result = Hashing.mix(result, revision);
    }
    return result;
  }
}
