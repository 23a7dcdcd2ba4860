package io.purgedb.model;

import io.purgedb.model.ExactCover.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The merge of a backup's state with a registry entry. The entry's stem version stands for the
 * ancestors that its covers cannot name, so it must not drop a leaf that is none of those.
 *
 * @param isAmbiguous whether {@code state} lacks a leaf that may or may not be an ancestor of a
 *     purged revision
 */
public record RestoreMerge(Document state, boolean isAmbiguous) {
  /** The error of a request that would drop an ambiguous leaf. */
  public static final String AMBIGUITY_ERROR = "ambiguous_ancestry";

  /**
   * Commutative. Needs full history.
   *
   * @param liveRevisions leaves of the replaced database, which no purged revision has superseded
   */
  public static RestoreMerge mergeStates(
      Document first, Document second, List<Revision> liveRevisions) {
    Document merged = first.merge(second);
    if (first.leaves().isEmpty() == second.leaves().isEmpty()) {
      return new RestoreMerge(merged, false);
    }
    Document backup = first.leaves().isEmpty() ? second : first;
    long version = merged.version() + 1;
    List<Leaf> leaves = new ArrayList<>(merged.leaves());
    boolean isAmbiguous = false;
    for (Leaf leaf : backup.leaves()) {
      if (merged.findLeaf(leaf.revision()) != null || merged.covers().covers(backup.id(), leaf)) {
        continue;
      }
      if (!liveRevisions.contains(leaf.revision())
          && mayPrecedePurge(
              leaf, listAddedCovers(backup.covers(), merged.covers(), leaf.epoch()))) {
        // A local document has one branch.
        isAmbiguous = !backup.isLocal();
      } else {
        leaves.add(leaf.withVersion(version));
      }
    }
    return new RestoreMerge(
        leaves.size() == merged.leaves().size()
            ? merged
            : Document.create(
                merged.key(), backup.id(), leaves, merged.covers(), version, merged.stemVersion()),
        isAmbiguous);
  }

  /**
   * Returns {@code state} without leaves, and with covers of their ancestors and of each leaf that
   * {@code isPurged}. Any other leaf gets an <em>omission marker</em>, which refuses it from a
   * replicator but not from another backup. Descendants stay uncovered, because a later backup may
   * hold one that does not match.
   */
  public static Document suppressLeaves(Document state, Predicate<Leaf> isPurged) {
    List<ExactCover> covers = new ArrayList<>();
    AncestorCollector ancestors = new AncestorCollector(state.id(), state.covers(), covers);
    for (Leaf leaf : state.leaves()) {
      if (isPurged.test(leaf)) {
        ancestors.addPath(leaf, 0);
      } else {
        ancestors.addPath(leaf, 1);
        covers.add(
            ExactCover.create(
                ExactCover.toOmissionKey(state.id()),
                leaf.revision(),
                leaf.epoch(),
                Kind.ANCESTOR));
      }
    }
    return state.applyCovers(Covers.createExact(covers)).withLeaves(new ArrayList<>());
  }

  static boolean hasOmissionMarker(Covers covers, byte[] id, Revision revision) {
    return covers.getExactCount() > 0
        && covers.findExactCover(ExactCover.toOmissionKey(id), revision) != null;
  }

  /** Omits the purges of unknown revisions, which cover no ancestor. */
  private static List<ExactCover> listAddedCovers(Covers previous, Covers current, int epoch) {
    Set<Revision> previousHashes =
        previous.exactCovers().stream()
            .filter(cover -> !cover.isProvisional())
            .map(ExactCover::keyedHash)
            .collect(Collectors.toSet());
    return current.exactCovers().stream()
        .filter(cover -> !previousHashes.contains(cover.keyedHash()))
        .filter(
            cover ->
                cover.hasKnownEpoch() ? cover.epoch() == epoch : !cover.includesKind(Kind.NAMED))
        .toList();
  }

  /**
   * Covers have no parent links, so only the path of a single purged revision can be followed to
   * the generation of {@code leaf}. Any cover of format 1 or 2 may be that of a purged leaf.
   */
  private static boolean mayPrecedePurge(Leaf leaf, List<ExactCover> added) {
    int generation = leaf.revision().generation();
    List<ExactCover> named =
        added.stream()
            .filter(cover -> cover.includesKind(Kind.NAMED) || !cover.hasKnownEpoch())
            .toList();
    Set<Integer> coveredGenerations =
        added.stream().map(cover -> cover.keyedHash().generation()).collect(Collectors.toSet());
    return named.stream().anyMatch(cover -> cover.keyedHash().generation() > generation)
        && (named.size() > 1
            || !IntStream.range(generation, named.getFirst().keyedHash().generation())
                .allMatch(coveredGenerations::contains));
  }
}
