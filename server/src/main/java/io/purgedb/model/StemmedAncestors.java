package io.purgedb.model;

import io.purgedb.model.ExactCover.Kind;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Detects the ancestors of purged revisions that have no cover, because they were stemmed.
 *
 * <p>A revision may be one if some generation from its own up to a purged revision has no cover. It
 * is none if it descends from a leaf, or from a revision that the last purge spared as a leaf. A
 * <em>spared marker</em>, an exact cover that matches no revision, records the latter.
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
    Covers covers = document.covers();
    int generation = path.getFirst().generation();
    if (attachedLeaf == null) {
      IntStream named = listGenerations(covers, cover -> cover.includesKind(Kind.NAMED));
      return hasUncoveredGeneration(covers, generation, named.max().orElse(0));
    }
    Revision base = path.get(baseIndex);
    if (document.findLeaf(base) != null) {
      return false;
    }
    IntSummaryStatistics purged = summarizePurgedGenerations(document);
    return hasUncoveredGeneration(covers, generation, purged.getMax())
        && attachedLeaf.getPath(Integer.MAX_VALUE).stream()
            .filter(revision -> revision.generation() <= base.generation())
            .map(revision -> createMarker(document.id(), revision, attachedLeaf.epoch(), purged))
            .noneMatch(covers::hasExactCover);
  }

  /** Returns the markers for the leaves of {@code remaining}, the state after a first phase. */
  static Covers computeSparedMarkers(Document remaining) {
    if (remaining.stemVersion() == 0) {
      return Covers.NONE;
    }
    IntSummaryStatistics purged = summarizePurgedGenerations(remaining);
    return Covers.createExact(
        remaining.leaves().stream()
            .filter(
                leaf ->
                    hasUncoveredGeneration(
                        remaining.covers(), leaf.revision().generation(), purged.getMax()))
            .map(leaf -> createMarker(remaining.id(), leaf.revision(), leaf.epoch(), purged))
            .toList());
  }

  /**
   * The hash includes {@code purged}, so that the purge of another revision voids the marker. Its
   * generation already has a cover, so it hides no uncovered one.
   */
  private static ExactCover createMarker(
      byte[] id, Revision revision, int epoch, IntSummaryStatistics purged) {
    Revision summary = new Revision(purged.getMax(), revision.mixInto(0), purged.getCount());
    return ExactCover.create(ExactCover.toSparedKey(id), summary, epoch, Kind.ANCESTOR);
  }

  /** Omits the unknown revisions that no leaf of {@code document} can have stemmed. */
  private static IntSummaryStatistics summarizePurgedGenerations(Document document) {
    int stemGeneration =
        document.leaves().stream()
            .mapToInt(leaf -> leaf.revision().generation() - leaf.getAncestorCount())
            .max()
            .orElse(0);
    return listGenerations(
            document.covers(),
            cover ->
                cover.includesKind(Kind.NAMED)
                    && (cover.hasKnownEpoch() || cover.keyedHash().generation() < stemGeneration))
        .summaryStatistics();
  }

  private static boolean hasUncoveredGeneration(
      Covers covers, int startGeneration, int endGeneration) {
    return endGeneration > startGeneration
        && listGenerations(covers, _ -> true)
                .filter(generation -> generation >= startGeneration && generation < endGeneration)
                .distinct()
                .count()
            < endGeneration - startGeneration;
  }

  private static IntStream listGenerations(Covers covers, Predicate<ExactCover> isSelected) {
    return Stream.concat(
            covers.exactCovers().stream().filter(isSelected).map(ExactCover::keyedHash),
            covers.legacyRevisions().stream())
        .mapToInt(Revision::generation);
  }
}
