package io.purgedb.model;

import io.purgedb.model.ExactCover.Kind;
import io.purgedb.model.PurgeMarker.MarkerType;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the leaves that the second phase of an interrupted purge by revision may still remove.
 *
 * <p>If a state has the first phase and a leaf that the second would cover, either the leaf was
 * saved and the second phase never started, or the leaf is unsaved and the third copy may hold the
 * second phase. Two copies cannot tell which, so the leaf is <em>unresolved</em>, and no edit or
 * document read may rely on it. Once every copy holds the leaf, none has or accepts that second
 * phase. An {@link MarkerType#ABANDONMENT} marker records this.
 */
public final class UnresolvedPurges {
  private UnresolvedPurges() {}

  /** Returns whether the other methods need the archives of {@code document}. */
  public static boolean needsFullHistory(Document document) {
    for (ExactCover cover : document.covers().exactCovers()) {
      if (awaitsSecondPhase(document, cover)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns the markers with which a first phase announces {@code subtrees}. They distinguish it
   * from the purge of a non-leaf, which has no second phase. A provisional cover needs none.
   */
  static Covers computeIntentMarkers(byte[] id, List<ExactCover> subtrees) {
    return Covers.createMarkers(
        subtrees.stream()
            .filter(ExactCover::hasKnownEpoch)
            .map(
                cover ->
                    MarkerType.SUBTREE_INTENT.createMarker(id, cover.keyedHash(), cover.epoch()))
            .toList());
  }

  private static boolean awaitsSecondPhase(Document document, ExactCover cover) {
    return cover.isProvisional()
        || (cover.kind() == Kind.NAMED && hasIntentMarker(document.covers(), document.id(), cover));
  }

  static boolean hasIntentMarker(Covers covers, byte[] id, ExactCover cover) {
    return covers.hasMarker(MarkerType.SUBTREE_INTENT, id, cover.keyedHash());
  }

  /** As {@link #hasUnresolvedLeaf}, but needs no archives, and may be true without such a leaf. */
  public static boolean mayHaveUnresolvedLeaf(Document document) {
    return !document.leaves().isEmpty()
        && (needsFullHistory(document) || hasUnresolvedLeaf(document));
  }

  public static boolean hasUnresolvedLeaf(Document document) {
    return !listUnresolvedLeaves(document).isEmpty();
  }

  /** Returns whether {@code document} has an unresolved leaf that {@code edit} does not purge. */
  public static boolean blocksEdit(Document document, Edit edit) {
    List<Leaf> leaves = listUnresolvedLeaves(document);
    return !leaves.isEmpty()
        && switch (edit) {
          case Edit.Update _, Edit.Replicate _ -> true;
          case Edit.Purge purge ->
              !leaves.stream().map(Leaf::revision).allMatch(purge.revisions()::contains);
          case Edit.PurgeAll _ -> false;
        };
  }

  /**
   * Returns the markers that resolve every leaf of {@code document}. They may be stored if every
   * copy holds that state, or with a first phase whose remaining leaves were resolved before it.
   */
  public static Covers computeMarkers(Document document) {
    List<PurgeMarker> markers = new ArrayList<>();
    for (Leaf leaf : listUnresolvedLeaves(document)) {
      markers.add(
          MarkerType.ABANDONMENT.createMarker(document.id(), leaf.revision(), leaf.epoch()));
      if (leaf.epoch() < document.covers().pendingEpochCount()) {
        Revision summary = summarizePurges(document.covers(), leaf.epoch());
        markers.add(MarkerType.ABANDONMENT.createMarker(document.id(), summary, leaf.epoch()));
      }
    }
    return Covers.createMarkers(markers);
  }

  /**
   * Returns the covers that are no evidence for {@link #mayBeAbandoned}: those of {@code
   * confirmed}, the state after the first phase, and those that name its remaining leaves.
   */
  public static Covers computeExpectedCovers(Document confirmed) {
    List<ExactCover> covers = new ArrayList<>(confirmed.covers().exactCovers());
    for (Leaf leaf : confirmed.leaves()) {
      covers.add(ExactCover.create(confirmed.id(), leaf.revision(), leaf.epoch(), Kind.NAMED));
    }
    return Covers.createExact(covers).merge(Covers.createMarkers(confirmed.covers().markers()));
  }

  /**
   * Returns whether a copy in the state {@code current} may have taken part in abandoning a purge,
   * and must therefore refuse its second phase. It then holds a leaf that this would remove, or the
   * cover of a later, possibly unsaved purge of that leaf, or the marker of a leaf whose history it
   * has stemmed.
   *
   * @param next the result of merging the second phase into {@code current}
   * @param expectedCovers the result of {@link #computeExpectedCovers}
   */
  public static boolean mayBeAbandoned(Document current, Document next, Covers expectedCovers) {
    boolean hasLaterCover =
        current.covers().exactCovers().stream()
                .filter(cover -> cover.includesKind(Kind.NAMED) || current.stemVersion() > 0)
                .anyMatch(cover -> !expectedCovers.hasExactCover(cover))
            || (current.stemVersion() > 0
                && !Set.copyOf(expectedCovers.markers()).containsAll(current.covers().markers()));
    return next.leaves().size() != current.leaves().size()
        || (hasLaterCover && !next.covers().equals(current.covers()));
  }

  private static List<Leaf> listUnresolvedLeaves(Document document) {
    boolean hasNamedCover = needsFullHistory(document);
    if (!hasNamedCover && document.covers().pendingEpochCount() == 0) {
      return List.of();
    }
    List<Leaf> unresolved = new ArrayList<>();
    List<Leaf> resolved = new ArrayList<>();
    List<Leaf> descendants = new ArrayList<>();
    for (Leaf leaf : document.leaves()) {
      if (isEpochUnresolved(document, leaf.epoch())) {
        unresolved.add(leaf);
      } else {
        (hasNamedCover && findNamedAncestor(document, leaf) != null ? descendants : resolved)
            .add(leaf);
      }
    }
    // A purge covers no subtree that has a remaining leaf, so one marker resolves all its leaves.
    for (Leaf leaf : descendants) {
      Revision root = findNamedAncestor(document, leaf);
      if (root != null && resolved.stream().noneMatch(other -> other.contains(root))) {
        unresolved.add(leaf);
      }
    }
    return unresolved;
  }

  private static boolean isEpochUnresolved(Document document, int epoch) {
    Covers covers = document.covers();
    return epoch < covers.pendingEpochCount()
        && !covers.hasMarker(MarkerType.ABANDONMENT, document.id(), summarizePurges(covers, epoch));
  }

  /** Hashes the named revisions of {@code epoch}, so that its next purge voids its marker. */
  private static Revision summarizePurges(Covers covers, int epoch) {
    int generation = 1;
    long hash = 0;
    for (ExactCover cover : covers.exactCovers()) {
      if (cover.epoch() == epoch && cover.includesKind(Kind.NAMED)) {
        generation = cover.keyedHash().generation();
        hash = cover.keyedHash().mixInto(hash);
      }
    }
    return new Revision(generation, hash, epoch);
  }

  /**
   * Returns the newest revision in the history of {@code leaf} that has only a first phase, or null
   * if there is none or a marker precedes it. The marker of a purged revision is void.
   */
  private static @Nullable Revision findNamedAncestor(Document document, Leaf leaf) {
    Covers covers = document.covers();
    for (int distance = 0; distance <= leaf.getAncestorCount(); distance++) {
      Revision revision = leaf.getAncestor(distance);
      if (covers.hasMarker(MarkerType.ABANDONMENT, document.id(), revision)
          && !covers.removesRevision(document.id(), revision)) {
        return null;
      }
      ExactCover cover = covers.findExactCover(document.id(), revision);
      if (cover != null && awaitsSecondPhase(document, cover)) {
        return revision;
      }
    }
    return null;
  }
}
