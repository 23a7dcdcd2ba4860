package io.purgedb.model;

import io.purgedb.model.ExactCover.Kind;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Detects the ancestors of purged revisions that have no cover, because they were stemmed.
 *
 * <p>A revision may be one if there is a <em>gap</em> between it and a purged revision: a
 * generation without a cover, or the end of a purged history, which a <em>truncation marker</em>
 * records. It is none if it descends from a leaf or from a {@link SparedAncestor}.
 */
final class StemmedAncestors {
  private StemmedAncestors() {}

  /**
   * Returns whether the first revision of {@code path}, which {@code document} lacks, may be an
   * uncovered ancestor of a purged revision.
   *
   * @param attachedLeaf a leaf whose history has the element {@code baseIndex} of {@code path}, or
   *     null if {@code path} attaches to no tree
   */
  static boolean mayPrecedePurge(
      Document document, List<Revision> path, @Nullable Leaf attachedLeaf, int baseIndex) {
    if (document.stemVersion() == 0) {
      return false;
    }
    int generation = path.getFirst().generation();
    if (attachedLeaf == null) {
      return !listPurgesAboveGap(document.covers(), generation, _ -> true).isEmpty();
    }
    Revision base = path.get(baseIndex);
    return document.findLeaf(base) == null
        && !listPurgesAboveGap(document.covers(), generation, createStemmedFilter(document))
            .isEmpty()
        && !isSpared(document, attachedLeaf, base);
  }

  /** Returns the generation of a new root, which must not equal a stemmed, purged root. */
  static int computeRootGeneration(Document document) {
    Covers covers = document.covers();
    int generation = covers.getRootGeneration();
    if (document.stemVersion() == 0) {
      return generation;
    }
    return listPurgesAboveGap(covers, generation, _ -> true).stream()
        .mapToInt(purge -> Math.min(purge.generation() + 1, Covers.MAX_ROOT_GENERATION))
        .max()
        .orElse(generation);
  }

  /** Returns the spared ancestor of a new child of {@code base}, which {@code leaf} contains. */
  static SparedAncestor computeSparedAncestor(Document document, Leaf leaf, Revision base) {
    if (isSpared(document, leaf, base)) {
      return leaf.samples().sparedAncestor();
    }
    if (document.covers().getExactCount() == 0 || !base.equals(leaf.revision())) {
      return SparedAncestor.NONE;
    }
    List<Revision> purges = listPurgesAboveGap(document.covers(), base.generation());
    return purges.isEmpty()
        ? SparedAncestor.NONE
        : new SparedAncestor(base.generation(), computeDigest(purges));
  }

  /**
   * Returns the truncation marker for a purge in the history of {@code leaf}, or null if that
   * history is complete or reaches a covered revision. Its generation has a cover after the purge.
   */
  static @Nullable ExactCover computeTruncationMarker(Document document, Leaf leaf) {
    Revision oldest = leaf.getAncestor(leaf.getAncestorCount());
    return document.stemVersion() == 0
            || oldest.generation() == 1
            || document.covers().removesRevision(document.id(), oldest)
        ? null
        : new ExactCover(new Revision(oldest.generation(), 0, 0), leaf.epoch(), Kind.ANCESTOR);
  }

  private static boolean isTruncationMarker(ExactCover cover) {
    return cover.keyedHash().hashHigh() == 0 && cover.keyedHash().hashLow() == 0;
  }

  /** Returns a marker of the generation of a stem boundary, whose own hash looks like any cover. */
  static ExactCover createBoundaryMarker(int generation, int epoch) {
    return new ExactCover(new Revision(generation, 0, 1), epoch, Kind.ANCESTOR);
  }

  /**
   * Returns the highest generation of a stem boundary, or 0. The boundaries of 0.3.0 have no
   * marker, so every cover above the named revisions counts as one.
   */
  static int findBoundaryGeneration(Covers covers) {
    int namedGeneration =
        findMaxGeneration(covers, cover -> cover.hasKnownEpoch() && cover.includesKind(Kind.NAMED));
    return covers.exactCovers().stream()
        .filter(ExactCover::hasKnownEpoch)
        .map(ExactCover::keyedHash)
        .filter(
            hash ->
                hash.generation() > namedGeneration
                    || (hash.hashHigh() == 0 && hash.hashLow() == 1))
        .mapToInt(Revision::generation)
        .max()
        .orElse(0);
  }

  /** A later purge above a gap changes the digest, because it may have removed a descendant. */
  private static boolean isSpared(Document document, Leaf leaf, Revision base) {
    SparedAncestor spared = leaf.samples().sparedAncestor();
    return spared.generation() <= base.generation()
        && spared.purgeDigest()
            == computeDigest(listPurgesAboveGap(document.covers(), spared.generation()));
  }

  private static long computeDigest(List<Revision> purges) {
    long digest = purges.size() + 1L;
    for (Revision purge : purges) {
      digest = purge.mixInto(digest);
    }
    return digest;
  }

  /**
   * Selects the purged, unknown revisions that may be stemmed ancestors of a leaf. A stem boundary
   * stands for a leaf that a restore may have removed since the purge.
   */
  private static Predicate<ExactCover> createStemmedFilter(Document document) {
    Covers covers = document.covers();
    int stemGeneration = computeStemGeneration(document, covers);
    int boundaryGeneration = findBoundaryGeneration(covers);
    UnknownPurgeMarkers markers = new UnknownPurgeMarkers(covers);
    return purge ->
        purge.keyedHash().generation() < stemGeneration
            || markers.mayHaveBeenStemmedSincePurge(purge, boundaryGeneration);
  }

  /**
   * Returns the generation from which no purged, unknown revision is a stemmed ancestor of a leaf.
   */
  static int computeStemGeneration(Document document, Covers covers) {
    return Math.min(findMaxHistoryStart(document), findMaxKnownGeneration(covers));
  }

  /** Returns the highest generation at which the history of a leaf starts, or 0. */
  static int findMaxHistoryStart(Document document) {
    return document.leaves().stream()
        .mapToInt(leaf -> leaf.revision().generation() - leaf.getAncestorCount())
        .max()
        .orElse(0);
  }

  /**
   * The result exceeds each revision that was stemmed at its purge, which stored a stem boundary.
   */
  static int findMaxKnownGeneration(Covers covers) {
    return findMaxGeneration(covers, ExactCover::hasKnownEpoch);
  }

  private static int findMaxGeneration(Covers covers, Predicate<ExactCover> isSelected) {
    return listHashes(covers, isSelected).mapToInt(Revision::generation).max().orElse(0);
  }

  /** Depends on no leaf, so that only a purge changes the result. */
  private static List<Revision> listPurgesAboveGap(Covers covers, int generation) {
    int maxKnownGeneration = findMaxKnownGeneration(covers);
    return listPurgesAboveGap(
        covers, generation, purge -> purge.keyedHash().generation() < maxKnownGeneration);
  }

  /**
   * Returns the hashes of the named revisions that a gap separates from {@code generation}, without
   * the unknown ones that {@code mayBeStemmed} rejects. A purge of a stemmed revision covers no
   * ancestor, so a gap always precedes it.
   */
  static List<Revision> listPurgesAboveGap(
      Covers covers, int generation, Predicate<ExactCover> mayBeStemmed) {
    Predicate<ExactCover> isPurge =
        cover ->
            cover.includesKind(Kind.NAMED) && (cover.hasKnownEpoch() || mayBeStemmed.test(cover));
    if (listHashes(covers, isPurge).noneMatch(hash -> hash.generation() > generation)) {
      return List.of();
    }
    int gapGeneration = findGapGeneration(covers, generation);
    int maxKnownGeneration = findMaxKnownGeneration(covers);
    Stream<Revision> stemmed =
        covers.exactCovers().stream()
            .filter(isPurge.and(cover -> !cover.hasKnownEpoch()))
            .map(ExactCover::keyedHash)
            .filter(
                hash -> hash.generation() > generation && hash.generation() < maxKnownGeneration);
    return Stream.concat(
            stemmed, listHashes(covers, isPurge).filter(hash -> hash.generation() > gapGeneration))
        .sorted()
        .distinct()
        .toList();
  }

  /** Returns the first generation from {@code startGeneration} on that may lack a needed cover. */
  private static int findGapGeneration(Covers covers, int startGeneration) {
    Set<Integer> coveredGenerations =
        listHashes(covers, _ -> true).map(Revision::generation).collect(Collectors.toSet());
    Set<Integer> truncatedGenerations =
        covers.exactCovers().stream()
            .filter(StemmedAncestors::isTruncationMarker)
            .map(marker -> marker.keyedHash().generation() - 1)
            .collect(Collectors.toSet());
    int generation = startGeneration;
    while (coveredGenerations.contains(generation) && !truncatedGenerations.contains(generation)) {
      generation++;
    }
    return generation;
  }

  private static Stream<Revision> listHashes(Covers covers, Predicate<ExactCover> isSelected) {
    return Stream.concat(
        covers.exactCovers().stream().filter(isSelected).map(ExactCover::keyedHash),
        covers.legacyRevisions().stream());
  }
}
