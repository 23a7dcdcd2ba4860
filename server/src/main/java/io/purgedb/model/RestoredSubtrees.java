package io.purgedb.model;

import io.purgedb.model.ExactCover.Kind;
import io.purgedb.model.PurgeMarker.MarkerType;
import io.purgedb.model.PurgeMarker.Origin;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Applies subtree covers to the leaves of a backup. Such a cover is meant for unsaved descendants,
 * but a backup may hold a saved one that the purge retained, or would have retained.
 */
final class RestoredSubtrees {
  private final Document union;
  private final Covers backupCovers;

  /** The revisions that were purged by name before the backup, which retained its leaves. */
  private final Set<Revision> namedHashes;

  /** A leaf below this generation may be a stemmed ancestor of a leaf that a purge retained. */
  private final int boundaryGeneration;

  /** {@code union} has the leaves of the backup, and the covers of the backup and the registry. */
  RestoredSubtrees(Document union, Covers backupCovers) {
    this.union = union;
    this.backupCovers = backupCovers;
    namedHashes =
        backupCovers.exactCovers().stream()
            .filter(cover -> cover.includesKind(Kind.NAMED) && !cover.isProvisional())
            .map(ExactCover::keyedHash)
            .collect(Collectors.toSet());
    boolean wasStemmed =
        union.stemVersion() > 0 || !AncestryBound.listGapsAbove(union, 0).isEmpty();
    boundaryGeneration = wasStemmed ? union.covers().findBoundaryGeneration() : 0;
  }

  /** Returns a stem boundary for each leaf to which none of its subtree covers applies. */
  Covers computeExemptions() {
    return Covers.createMarkers(
        union.leaves().stream()
            .filter(this::isExempt)
            .map(
                leaf ->
                    MarkerType.STEM_BOUNDARY.createMarker(
                        union.id(), leaf.revision(), leaf.epoch()))
            .toList());
  }

  private boolean isExempt(Leaf leaf) {
    List<ExactCover> subtrees = listSubtrees(leaf);
    return !subtrees.isEmpty()
        && subtrees.stream()
            .allMatch(
                cover ->
                    namedHashes.contains(cover.keyedHash())
                        || union
                            .covers()
                            .hasMarker(MarkerType.EMPTY_SUBTREE, union.id(), cover.keyedHash())
                        || (!mayHaveBeenLeaf(cover) && isBelowBoundary(leaf)));
  }

  /**
   * Returns whether a purge may have retained a descendant of {@code leaf}, which is not exempt.
   */
  boolean isAmbiguous(Leaf leaf) {
    return isBelowBoundary(leaf) && !listSubtrees(leaf).isEmpty();
  }

  /** A purged leaf was stored, and had no cover before its purge. */
  private boolean mayHaveBeenLeaf(ExactCover cover) {
    return cover.hasKnownEpoch() && !backupCovers.hasExactCover(cover);
  }

  private boolean isBelowBoundary(Leaf leaf) {
    return leaf.revision().generation() < boundaryGeneration;
  }

  /** Returns the subtree covers of the ancestors of {@code leaf}, if nothing else covers it. */
  private List<ExactCover> listSubtrees(Leaf leaf) {
    Covers covers = union.covers();
    return union.isLocal()
            || leaf.getPosition() <= covers.watermark()
            || covers.removesRevision(union.id(), leaf.revision())
        ? List.of()
        : covers.exactCovers().stream()
            .filter(cover -> covers.isInSubtree(union.id(), leaf, cover))
            .toList();
  }

  /**
   * Returns the markers that the purges of unknown revisions since the backup would have stored, if
   * the database had held the leaves of {@code restored}.
   */
  Covers computeMarkersOfUnknownRevisions(Document restored) {
    List<ExactCover> purges =
        restored.covers().listUnknownRevisions().stream()
            .filter(cover -> !backupCovers.hasExactCover(cover))
            .toList();
    Covers gaps = AncestryBound.computeGapsOfUnknownRevisions(restored, purges, Origin.RESTORE);
    return gaps.isEmpty() || restored.isLocal()
        ? Covers.NONE
        : gaps.merge(PurgeRules.computeStemBoundaries(restored, purges));
  }
}
