package io.purgedb.model;

import io.purgedb.model.ExactCover.Kind;
import io.purgedb.model.PurgeMarker.HistoryGap;
import io.purgedb.model.PurgeMarker.MarkerType;
import io.purgedb.model.PurgeMarker.Origin;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Decides which covers a purge adds.
 *
 * <p>A purge by revision has two phases. The first covers the named revisions and their ancestors,
 * so it removes no other write if it reaches one copy only and spreads much later. Once two copies
 * have synced the same resulting state, no other leaf was saved before it, and the second phase
 * covers the unsaved edits that a third copy may hold.
 */
public final class PurgeRules {
  /** Bounds the covers that no watermark drops, which each change of the document writes again. */
  public static final int MAX_UNKNOWN_REVISION_COUNT = 2000;

  /**
   * The id in the purge record of an order's target without a leaf, if its own id is unknown or an
   * earlier order erases it. The purge feed omits it, whereas it would ask the other copies for an
   * empty id.
   */
  private static final byte[] EMPTY_TARGET_ID = HiddenIds.createId("empty_target");

  private PurgeRules() {}

  /**
   * Returns the verdict on the first phase. It is admitted, although it may add no cover, whenever
   * the second phase is outstanding: its proposal rechecks the leaves on two copies.
   */
  static Verdict evaluatePurge(Document document, Edit.Purge purge, boolean hasLevel7) {
    Covers covers = computeExactCovers(document, purge);
    if (exceedsUnknownRevisionLimit(document.covers(), covers)) {
      return new Verdict.Refused(
          new DatabaseException(
              413,
              "document_too_large",
              ("The purges of an id may name at most %d revisions that the database does not hold."
                      + " Name only its stored revisions, or purge it with \"*\".")
                  .formatted(MAX_UNKNOWN_REVISION_COUNT)));
    }
    EditResult result = computeResult(document, covers);
    if (result.remaining().isEmpty() && removesLastLeaf(document, purge)) {
      covers =
          Timelines.addRemovedRoots(
              covers.merge(computeNextRoot(document.covers().merge(covers))),
              document,
              Integer.MAX_VALUE,
              hasLevel7);
    } else {
      Document remaining = document.applyCovers(covers);
      List<ExactCover> subtrees = listNewSubtrees(document, remaining, remaining.covers(), purge);
      covers =
          covers
              .merge(computeStemBoundaries(remaining, subtrees))
              .merge(computeGapsOfUnknownRevisions(document, covers))
              .merge(UnresolvedPurges.computeIntentMarkers(purge.id(), subtrees))
              .merge(UnresolvedPurges.computeMarkers(remaining))
              .merge(computeEmptySubtreeMarkers(document, remaining))
              .addTimelines(Timelines.collectRemovals(document, remaining, purge.revisions()));
    }
    boolean isComplete =
        includesCovers(document, covers)
            && includesCovers(document, computeSecondPhase(document, purge));
    return createVerdict(purge, covers, result, isComplete);
  }

  /**
   * Returns whether {@code purge}, after which no leaf remains, or an interrupted attempt of it
   * removes a leaf. Otherwise the covers may come from another database, whose tree is live.
   */
  private static boolean removesLastLeaf(Document document, Edit.Purge purge) {
    return !document.leaves().isEmpty()
        || (document.version() > document.stemVersion()
            && listNewSubtrees(document, document, document.covers(), purge).stream()
                .anyMatch(cover -> isSubtreeAnnounced(document.covers(), purge.id(), cover)));
  }

  static Verdict evaluatePurgeAll(Document document, Edit.PurgeAll purge, boolean hasLevel7) {
    if (isOrderApplied(document, purge)) {
      return new Verdict.Unchanged(computeResult(document, Covers.NONE));
    }
    int epoch =
        purge.epoch() == Edit.PurgeAll.CURRENT_EPOCH
            ? document.covers().getRootEpoch()
            : purge.epoch();
    int generation = computePurgedGeneration(document.covers(), epoch);
    for (Leaf leaf : document.leaves()) {
      if (leaf.epoch() <= epoch) {
        generation = Math.max(generation, leaf.revision().generation());
      }
    }
    RuleId orderId = purge.orderId();
    Covers covers =
        Timelines.addRemovedRoots(
            orderId == null
                ? Covers.createClosed(epoch, generation)
                : Covers.createClosed(epoch, generation, orderId),
            document,
            epoch,
            hasLevel7);
    boolean isComplete = orderId == null && covers.watermark() <= document.covers().watermark();
    if (orderId != null
        && document.leaves().isEmpty()
        && (purge.id().length == 0 || !document.covers().orderIds().isEmpty())) {
      return new Verdict.Admitted(
          new Mutation.AddCovers(EMPTY_TARGET_ID, covers), computeResult(document, covers));
    }
    return createVerdict(purge, covers, computeResult(document, covers), isComplete);
  }

  /**
   * Returns whether a purge record with {@code recordId} would hide a purge of the document when it
   * takes {@code previous} to {@code merged}. A record has the covers of all earlier ones, so it
   * can overtake the one that has the document's id.
   */
  public static boolean hidesEarlierPurge(byte[] recordId, Document previous, Covers merged) {
    if (!Arrays.equals(recordId, EMPTY_TARGET_ID) || merged.equals(previous.covers())) {
      return false;
    }
    List<RuleId> newOrderIds = new ArrayList<>(merged.orderIds());
    newOrderIds.removeAll(previous.covers().orderIds());
    if (!previous.leaves().isEmpty() || newOrderIds.size() != 1) {
      return true;
    }
    int epoch = previous.covers().getRootEpoch();
    Covers ownCovers =
        Covers.createClosed(
            epoch, computePurgedGeneration(previous.covers(), epoch), newOrderIds.getFirst());
    return !previous.covers().merge(ownCovers).equals(merged);
  }

  static boolean isOrderApplied(Document document, Edit.PurgeAll purge) {
    return purge.orderId() != null && document.covers().orderIds().contains(purge.orderId());
  }

  /**
   * Returns the covers of {@code confirmed} after the second phase of {@code purge}.
   *
   * @param confirmed the state after the first phase, with full history. The result may be stored
   *     only after two copies have synced exactly this state
   */
  public static Covers computeSecondPhase(Document confirmed, Edit.Purge purge) {
    int epochCount = confirmed.covers().pendingEpochCount();
    boolean hasRemainingLeaf =
        confirmed.leaves().stream().anyMatch(leaf -> leaf.epoch() < epochCount);
    Covers covers = hasRemainingLeaf ? confirmed.covers() : confirmed.covers().closePendingEpochs();
    return covers.merge(Covers.createExact(listNewSubtrees(confirmed, confirmed, covers, purge)));
  }

  /**
   * Returns the subtree covers that {@code covers} lacks, for the revisions that are in no history
   * of {@code confirmed} and whose purge is not finished in {@code previous}.
   */
  private static List<ExactCover> listNewSubtrees(
      Document previous, Document confirmed, Covers covers, Edit.Purge purge) {
    List<ExactCover> subtrees = new ArrayList<>();
    for (Revision revision : purge.revisions()) {
      ExactCover cover = covers.findExactCover(purge.id(), revision);
      if (cover != null
          && cover.kind() != Kind.SUBTREE
          && confirmed.findDescendant(revision) == null
          && !isPurgeFinished(previous, purge.id(), revision)) {
        subtrees.add(cover.withKind(Kind.SUBTREE));
      }
    }
    return subtrees;
  }

  /**
   * Returns whether a purge of {@code revision} spared descendants that {@code document} does not
   * show. A backup may hold them, so a repetition must not cover the subtree.
   */
  private static boolean isPurgeFinished(Document document, byte[] id, Revision revision) {
    ExactCover cover = document.covers().findExactCover(id, revision);
    return cover != null
        && cover.kind() == Kind.NAMED
        && cover.hasKnownEpoch()
        && !isSubtreeAnnounced(document.covers(), id, cover)
        && !document.covers().hasMarker(MarkerType.EMPTY_SUBTREE, id, cover.keyedHash())
        && document.findDescendant(revision) == null;
  }

  /**
   * Marks each revision that an earlier purge named, and that has a descendant in {@code previous}
   * but none in {@code remaining}. A repetition of that purge then covers its subtree.
   */
  private static Covers computeEmptySubtreeMarkers(Document previous, Document remaining) {
    Set<Integer> namedGenerations =
        previous.covers().exactCovers().stream()
            .filter(cover -> cover.kind() == Kind.NAMED)
            .map(cover -> cover.keyedHash().generation())
            .collect(Collectors.toSet());
    if (namedGenerations.isEmpty()) {
      return Covers.NONE;
    }
    List<Revision> candidates =
        previous.leaves().stream()
            .filter(leaf -> remaining.findLeaf(leaf.revision()) == null)
            .flatMap(leaf -> leaf.getPath(Integer.MAX_VALUE).stream())
            .filter(revision -> namedGenerations.contains(revision.generation()))
            .distinct()
            .toList();
    List<ExactCover> subtrees = new ArrayList<>();
    List<PurgeMarker> markers = new ArrayList<>();
    for (Revision revision : candidates) {
      ExactCover cover = previous.covers().findExactCover(previous.id(), revision);
      if (cover != null
          && cover.kind() == Kind.NAMED
          && cover.hasKnownEpoch()
          && remaining.findDescendant(revision) == null) {
        subtrees.add(cover);
        markers.add(
            MarkerType.EMPTY_SUBTREE.createMarker(previous.id(), cover.keyedHash(), cover.epoch()));
      }
    }
    return Covers.createMarkers(markers).merge(computeStemBoundaries(remaining, subtrees));
  }

  /** Returns whether a first phase announced the removal of the descendants of {@code cover}. */
  private static boolean isSubtreeAnnounced(Covers covers, byte[] id, ExactCover cover) {
    return cover.epoch() < covers.pendingEpochCount()
        || UnresolvedPurges.hasIntentMarker(covers, id, cover);
  }

  /**
   * Returns a boundary for each leaf of {@code remaining} whose history ends above a subtree that
   * the second phase covers, because the leaf may descend from its root.
   */
  static Covers computeStemBoundaries(Document remaining, List<ExactCover> subtrees) {
    int lowestGeneration =
        subtrees.stream()
            .mapToInt(subtree -> subtree.keyedHash().generation())
            .min()
            .orElse(Integer.MAX_VALUE);
    return Covers.createMarkers(
        remaining.leaves().stream()
            .filter(leaf -> leaf.getOldestGeneration() > lowestGeneration)
            .map(
                leaf ->
                    MarkerType.STEM_BOUNDARY.createMarker(
                        remaining.id(), leaf.getOldestRevision(), leaf.epoch()))
            .toList());
  }

  private static Covers computeExactCovers(Document document, Edit.Purge purge) {
    byte[] id = purge.id();
    List<ExactCover> exactCovers = new ArrayList<>();
    List<PurgeMarker> gaps = new ArrayList<>();
    AncestorCollector ancestors = new AncestorCollector(id, document.covers(), exactCovers);
    for (Revision revision : purge.revisions()) {
      Leaf descendant = document.findDescendant(revision);
      ExactCover stored = document.covers().findExactCover(id, revision);
      if (descendant != null) {
        exactCovers.add(ExactCover.create(id, revision, descendant.epoch(), Kind.NAMED));
        ancestors.addPath(
            descendant, descendant.revision().generation() - revision.generation() + 1);
        gaps.addAll(AncestryBound.computeGap(document, descendant).markers());
      } else if (stored != null) {
        // A restored cover of format 1 or 2 has no epoch, and must not become provisional.
        exactCovers.add(stored.hasKnownEpoch() ? stored.withKind(Kind.NAMED) : stored);
      } else if (!isBelowEveryRoot(document, revision) || Document.isLocalId(id)) {
        exactCovers.add(ExactCover.create(id, revision, ExactCover.UNKNOWN_EPOCH, Kind.NAMED));
      }
    }
    return Covers.createExact(exactCovers).merge(Covers.createMarkers(gaps));
  }

  /** A repeated purge adds no gap for a revision that the gap of an earlier purge reaches. */
  private static Covers computeGapsOfUnknownRevisions(Document document, Covers added) {
    if (document.isLocal()) {
      return Covers.NONE;
    }
    int endGeneration =
        AncestryBound.listGapsAbove(document, 0).stream()
            .filter(gap -> gap.origin() != Origin.RESTORE)
            .mapToInt(HistoryGap::endGeneration)
            .max()
            .orElse(0);
    List<ExactCover> unknownCovers =
        added.listUnknownRevisions().stream()
            .filter(
                cover ->
                    cover.keyedHash().generation() > endGeneration
                        || !document.covers().hasExactCover(cover))
            .toList();
    return AncestryBound.computeGapsOfUnknownRevisions(document, unknownCovers, Origin.PURGE);
  }

  private static boolean exceedsUnknownRevisionLimit(Covers stored, Covers added) {
    return stored.getExactCount() + added.getExactCount() > MAX_UNKNOWN_REVISION_COUNT
        && stored.merge(added).listUnknownRevisions().size()
            > Math.max(MAX_UNKNOWN_REVISION_COUNT, stored.listUnknownRevisions().size());
  }

  /** Returns whether no open epoch can hold {@code revision}, as when a purge is repeated. */
  private static boolean isBelowEveryRoot(Document document, Revision revision) {
    return document.leaves().isEmpty()
        && document.covers().isClosed()
        && revision.generation() < document.covers().getRootGeneration();
  }

  /** Returns the covers that start a new tree after the trees that {@code covers} removes. */
  private static Covers computeNextRoot(Covers covers) {
    int lastEpoch = -1;
    for (ExactCover cover : covers.exactCovers()) {
      if (cover.hasKnownEpoch()) {
        lastEpoch = Math.max(lastEpoch, cover.epoch());
      }
    }
    return lastEpoch < 0
        ? Covers.NONE
        : Covers.createPending(lastEpoch, computePurgedGeneration(covers, lastEpoch));
  }

  private static int computePurgedGeneration(Covers covers, int lastEpoch) {
    int generation = covers.getHighestGeneration();
    for (ExactCover cover : covers.exactCovers()) {
      if (cover.epoch() <= lastEpoch) {
        generation = Math.max(generation, cover.keyedHash().generation());
      }
    }
    return generation;
  }

  private static EditResult computeResult(Document document, Covers covers) {
    List<Revision> purged = new ArrayList<>();
    List<Revision> remaining = new ArrayList<>();
    for (Leaf leaf : document.leaves()) {
      (covers.covers(document.id(), leaf) ? purged : remaining).add(leaf.revision());
    }
    return new EditResult(purged, remaining);
  }

  private static boolean includesCovers(Document document, Covers covers) {
    return document.covers().merge(covers).equals(document.covers());
  }

  private static Verdict createVerdict(
      Edit purge, Covers covers, EditResult result, boolean isComplete) {
    return isComplete
        ? new Verdict.Unchanged(result)
        : new Verdict.Admitted(new Mutation.AddCovers(purge.id(), covers), result);
  }
}
