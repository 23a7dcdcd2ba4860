package io.purgedb.model;

import java.util.Comparator;

/**
 * A fact that a purge records beside its covers. It covers no revision, and ends with its epoch.
 */
public sealed interface PurgeMarker extends Comparable<PurgeMarker> {
  /** Returns the {@link ExactCover#computeKeyedHash} of the revision that the fact concerns. */
  Revision keyedHash();

  int epoch();

  /** Returns the number that identifies the type of the marker in data files. */
  int getTag();

  @Override
  default int compareTo(PurgeMarker other) {
    int order = keyedHash().compareTo(other.keyedHash());
    return order != 0
        ? order
        : Comparator.comparingInt(PurgeMarker::getTag)
            .thenComparingInt(PurgeMarker::epoch)
            .thenComparingInt(marker -> marker instanceof HistoryGap gap ? gap.endGeneration() : 0)
            .compare(this, other);
  }

  /** A property of one revision. */
  record RevisionMarker(Revision keyedHash, int epoch, MarkerType type) implements PurgeMarker {
    @Override
    public int getTag() {
      return type.tag;
    }
  }

  /** The properties that a {@link RevisionMarker} records. */
  enum MarkerType {
    /**
     * The oldest known ancestor of a leaf that a purge retained. It and its descendants are exempt
     * from the {@link ExactCover.Kind#SUBTREE} covers of its ancestors.
     */
    STEM_BOUNDARY(0),
    /**
     * No copy has or accepts a second phase that removes the leaf; see {@link UnresolvedPurges}.
     */
    ABANDONMENT(1),
    /** A first phase announced a subtree cover. The marked revision is the hash of that cover. */
    SUBTREE_INTENT(2),
    /** A purge removed the last descendant of a named revision, whose cover's hash is marked. */
    EMPTY_SUBTREE(3),
    /** A restore omitted the revision. It is refused from a replicator, but not from a backup. */
    OMISSION(4),

    /** A restore or a deletion of the database discarded the leaf; see {@link DiscardedHistory}. */
    DISCARDED_LEAF(16),
    /**
     * An exemption of a leaf in the result of {@link DiscardedHistory#markLeaves}. A database
     * stores it as a {@link #DISCARDED_LEAF} that matches no revision, which release 0.5.0 can
     * read.
     */
    LEAF_EXEMPTION(17);

    final int tag;

    MarkerType(int tag) {
      this.tag = tag;
    }

    PurgeMarker createMarker(byte[] id, Revision revision, int epoch) {
      return new RevisionMarker(ExactCover.computeKeyedHash(id, revision), epoch, this);
    }
  }

  /**
   * A purged revision may have ancestors below {@code endGeneration} that have no cover, because
   * they were stemmed. See {@link AncestryBound}.
   *
   * @param keyedHash names the <em>anchor</em>, a revision that descends from all those ancestors
   */
  record HistoryGap(Revision keyedHash, int epoch, int endGeneration, Origin origin)
      implements PurgeMarker {
    @Override
    public int getTag() {
      return origin.tag;
    }
  }

  /** What recorded a {@link HistoryGap}. */
  enum Origin {
    PURGE(5),
    /** A restore loaded a stemmed history after the purge of an unknown revision below it. */
    RESTORE(6),
    /** {@link LegacyCovers} assumes the gap. It applies only if the document was ever stemmed. */
    MIGRATION(7);

    final int tag;

    Origin(int tag) {
      this.tag = tag;
    }
  }
}
