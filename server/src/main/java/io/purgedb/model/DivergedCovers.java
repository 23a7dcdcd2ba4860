package io.purgedb.model;

import io.purgedb.model.LeafOutcome.Resolved;
import io.purgedb.model.LeafOutcome.Unresolved;
import io.purgedb.model.PurgeMarker.MarkerType;
import org.jspecify.annotations.Nullable;

/** Applies the purges of each of two databases to the leaves of the other, as a restore does. */
final class DivergedCovers {
  private final Document stored;
  private final Document incoming;
  private final RestoreMerge storedResult;
  private final RestoreMerge incomingResult;
  private final Covers covers;

  /** Present if both states have one writer, so that their versions are comparable. */
  private final @Nullable Document versionedMerge;

  DivergedCovers(Document stored, Document incoming, boolean isComparable) {
    this.stored = stored;
    this.incoming = incoming;
    storedResult =
        RestoreMerge.mergeStates(stored, RestoreMerge.createRegistryEntry(incoming), incoming);
    incomingResult =
        RestoreMerge.mergeStates(RestoreMerge.createRegistryEntry(stored), incoming, stored);
    versionedMerge = isComparable ? stored.merge(incoming) : null;
    covers =
        versionedMerge != null
            ? versionedMerge.covers()
            : Timelines.mergeCovers(storedResult.state().covers(), incomingResult.state().covers());
  }

  Covers getCovers() {
    return covers;
  }

  /** Returns whether the versions prove that {@code leaf} is no longer a leaf. */
  boolean isOutdated(Leaf leaf) {
    return versionedMerge != null && versionedMerge.findLeaf(leaf.revision()) == null;
  }

  /** Returns {@link Resolved#STORED} if no purge concerns {@code leaf}. */
  LeafOutcome classifyLeaf(Leaf leaf, boolean isIncoming) {
    Document holder = isIncoming ? incoming : stored;
    Document other = isIncoming ? stored : incoming;
    boolean isCovered = covers.covers(holder.id(), leaf);
    if (versionedMerge != null) {
      return isCovered ? Resolved.PURGED : Resolved.STORED;
    }
    if (isIncoming && isOmitted(leaf, stored.covers()) && !isOmitted(leaf, incoming.covers())) {
      return Resolved.PURGED;
    }
    RestoreMerge result = isIncoming ? incomingResult : storedResult;
    if (result.droppedLeaves().stream().anyMatch(each -> each.revision().equals(leaf.revision()))) {
      return leaf.getPosition() <= covers.watermark() ? Unresolved.CONFLICT : Unresolved.AMBIGUOUS;
    }
    if (isCovered || result.state().findLeaf(leaf.revision()) == null) {
      return Resolved.PURGED;
    }
    return mayDescendFromPurged(holder, leaf, other) ? Unresolved.AMBIGUOUS : Resolved.STORED;
  }

  private boolean isOmitted(Leaf leaf, Covers known) {
    return known.hasMarker(MarkerType.OMISSION, incoming.id(), leaf.revision());
  }

  /**
   * Returns whether the history of {@code leaf} starts above a revision that only {@code other} has
   * purged, and joins no branch that this purge retained.
   */
  private static boolean mayDescendFromPurged(Document holder, Leaf leaf, Document other) {
    return other.covers().exactCovers().stream()
            .anyMatch(
                cover ->
                    cover.includesKind(ExactCover.Kind.NAMED)
                        && cover.keyedHash().generation() < leaf.getOldestGeneration()
                        && (!cover.hasKnownEpoch() || cover.epoch() == leaf.epoch())
                        && !hasNamedCover(holder.covers(), cover))
        && other.findBranchPoint(leaf.getPath(Integer.MAX_VALUE)) == null;
  }

  private static boolean hasNamedCover(Covers covers, ExactCover cover) {
    return covers.exactCovers().stream()
        .anyMatch(
            own ->
                own.keyedHash().equals(cover.keyedHash())
                    && own.includesKind(ExactCover.Kind.NAMED));
  }
}
