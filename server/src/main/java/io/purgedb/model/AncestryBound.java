package io.purgedb.model;

import io.purgedb.model.PurgeMarker.HistoryGap;
import io.purgedb.model.PurgeMarker.Origin;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Excludes the ancestors of purged revisions that have no cover, because they were stemmed.
 *
 * <p>A purge in a stemmed history records a {@link HistoryGap}, and a leaf records whether its fork
 * from the other branches was seen ({@link ForkState}). An external revision below the end of a gap
 * is refused, unless it descends from a revision that was a leaf with a seen fork after that purge.
 */
final class AncestryBound {
  private AncestryBound() {}

  /** Returns the gaps of {@code document} that may contain a revision with {@code generation}. */
  static List<HistoryGap> listGapsAbove(Document document, int generation) {
    if (document.covers().getExactCount() == 0) {
      return List.of();
    }
    boolean wasStemmed = document.stemVersion() > 0;
    Covers covers =
        wasStemmed && LegacyCovers.hasPlainRevisionAbove(document.covers(), generation)
            ? document.covers().hashLegacyRevisions(document.id())
            : document.covers();
    List<HistoryGap> gaps = new ArrayList<>();
    for (PurgeMarker marker : covers.markers()) {
      if (marker instanceof HistoryGap gap
          && gap.endGeneration() > generation
          && (wasStemmed || gap.origin() != Origin.MIGRATION)) {
        gaps.add(gap);
      }
    }
    return gaps;
  }

  /**
   * Returns the gap that covering the history of {@code leaf} leaves. There is none if that history
   * is complete or reaches a covered one. Needs full history.
   */
  static Covers computeGap(Document document, Leaf leaf) {
    if (!isStemmed(document, leaf)) {
      return Covers.NONE;
    }
    ExactCover cover = document.covers().findExactCover(document.id(), leaf.getOldestRevision());
    return cover != null && cover.hasKnownEpoch()
        ? Covers.NONE
        : Covers.createMarkers(
            List.of(createGap(document, leaf, leaf.getOldestGeneration(), Origin.PURGE)));
  }

  /**
   * Returns a gap for each leaf from whose history one of the purged, unknown revisions may have
   * been stemmed. Needs full history.
   */
  static Covers computeGapsOfUnknownRevisions(
      Document document, List<ExactCover> unknownCovers, Origin origin) {
    List<PurgeMarker> gaps = new ArrayList<>();
    for (Leaf leaf : document.leaves()) {
      if (isStemmed(document, leaf)) {
        unknownCovers.stream()
            .mapToInt(cover -> cover.keyedHash().generation())
            .filter(generation -> generation < leaf.getOldestGeneration())
            .max()
            .ifPresent(generation -> gaps.add(createGap(document, leaf, generation, origin)));
      }
    }
    return Covers.createMarkers(gaps);
  }

  private static HistoryGap createGap(
      Document document, Leaf leaf, int endGeneration, Origin origin) {
    Revision anchorHash = ExactCover.computeKeyedHash(document.id(), leaf.getOldestRevision());
    return new HistoryGap(anchorHash, leaf.epoch(), endGeneration, origin);
  }

  /** A history that a client sent shorter than the revs limit states no further ancestors. */
  static boolean isStemmed(Document document, Leaf leaf) {
    return leaf.getOldestGeneration() > 1
        && (document.stemVersion() > 0 || leaf.lineage().fork().isStemmedBySender());
  }

  /**
   * Returns whether the first revision of {@code path}, which {@code document} lacks, may be an
   * uncovered ancestor of a purged revision.
   *
   * @param baseLeaf a leaf whose history has the element {@code baseIndex} of {@code path}, or null
   *     if {@code path} attaches to no tree
   */
  static boolean mayPrecedePurge(
      Document document, List<Revision> path, @Nullable Leaf baseLeaf, int baseIndex) {
    return !listGapsAbove(document, path.getFirst().generation()).isEmpty()
        && (baseLeaf == null
            || computeProof(document, baseLeaf, path.get(baseIndex)).gapCount() == 0);
  }

  /** Returns the generation of a new root, which is in no gap. */
  static int computeRootGeneration(Document document) {
    int generation = document.covers().getRootGeneration();
    for (HistoryGap gap : listGapsAbove(document, generation)) {
      generation = Math.max(generation, gap.endGeneration() + 1);
    }
    return Math.min(generation, Covers.MAX_ROOT_GENERATION);
  }

  /**
   * Returns the state of the leaf that {@code mutation} adds to {@code base} of {@code baseLeaf}.
   */
  static ForkState computeBranchFork(
      Document document, Mutation.AddLeaf mutation, Leaf baseLeaf, Revision base) {
    return computeProof(document, baseLeaf, base)
        .withUnseen(
            !isSeenLeaf(document, baseLeaf, base) && mayBeStemmedAncestor(document, mutation));
  }

  /** Returns the state of the leaf of {@code mutation}, whose path attaches to no tree. */
  static ForkState computeRootFork(Document document, Mutation.AddLeaf mutation) {
    List<Revision> path = mutation.path();
    boolean isStemmedBySender =
        path.size() >= Math.max(2, mutation.revsLimit()) && path.getLast().generation() > 1;
    return new ForkState(mayBeStemmedAncestor(document, mutation), isStemmedBySender, 0, 0);
  }

  /** Returns {@code leaf} after the arrival of {@code added}, whose path attaches to no tree. */
  static Leaf markUnseenFork(Leaf leaf, Leaf added) {
    return added.lineage().fork().isStemmedBySender()
            && leaf.revision().generation() < added.getOldestGeneration()
        ? leaf.withUnseenFork()
        : leaf;
  }

  private static boolean mayBeStemmedAncestor(Document document, Mutation.AddLeaf mutation) {
    int generation = mutation.path().getFirst().generation();
    for (Leaf leaf : document.leaves()) {
      if (mutation.replacesLeaf(leaf)
          ? mayPrecedePurge(document, List.of(mutation.path().getFirst(), leaf.revision()), leaf, 1)
          : generation < leaf.getOldestGeneration() && isStemmed(document, leaf)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns the state of {@code leaf} with a proof that {@code base} is in no gap, or with none.
   */
  private static ForkState computeProof(Document document, Leaf leaf, Revision base) {
    ForkState fork = leaf.lineage().fork();
    if (fork.gapCount() > 0
        && fork.provenGeneration() <= base.generation()
        && fork.gapCount() == listGapsAbove(document, fork.provenGeneration()).size()) {
      return fork;
    }
    int gapCount =
        isSeenLeaf(document, leaf, base) ? listGapsAbove(document, base.generation()).size() : 0;
    return fork.withProof(base.generation(), gapCount);
  }

  private static boolean isSeenLeaf(Document document, Leaf leaf, Revision revision) {
    return revision.equals(leaf.revision()) && !hasUnseenFork(document, leaf);
  }

  /**
   * Returns {@link ForkState#isUnseen}. Formats 1 to 4 did not record it, so it holds for each of
   * their leaves that lies below a stemmed history.
   */
  static boolean hasUnseenFork(Document document, Leaf leaf) {
    if (leaf.lineage().fork().isUnseen() || !leaf.fences().precedesUpgrade()) {
      return leaf.lineage().fork().isUnseen();
    }
    int generation = leaf.revision().generation();
    return !listGapsAbove(document, generation).isEmpty()
        || document.leaves().stream()
            .anyMatch(
                other -> generation < other.getOldestGeneration() && isStemmed(document, other));
  }
}
