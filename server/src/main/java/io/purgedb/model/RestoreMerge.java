package io.purgedb.model;

import io.purgedb.model.ExactCover.Kind;
import io.purgedb.model.PurgeMarker.HistoryGap;
import io.purgedb.model.PurgeMarker.MarkerType;
import io.purgedb.model.PurgeMarker.Origin;
import io.purgedb.model.PurgeMarker.RevisionMarker;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The merge of a backup's state with a registry entry. The two may come from different timelines,
 * so their versions are not comparable, and only the covers decide.
 *
 * @param droppedLeaves the leaves that {@code state} lacks although they may not be purged, in the
 *     order of their rank
 */
public record RestoreMerge(Document state, Outcome outcome, byte[] id, List<Leaf> droppedLeaves) {
  /** Why a merge has {@link #droppedLeaves}. */
  public enum Outcome {
    /** It has none. */
    CLEAN,
    /** Stemming has discarded the history that relates a leaf to a purged revision. */
    AMBIGUOUS,
    /** The id was purged and created on different timelines, in an unknown order. */
    CONFLICT
  }

  /**
   * Merges two states with full history. The result may be merged into {@code stored}.
   *
   * @param incoming a result of {@link Timelines#exportState}, or a state of formats 1 to 4
   * @param live the state in the replaced database, whose leaves are never ambiguous
   */
  public static RestoreMerge mergeStates(
      Document stored, Document incoming, @Nullable Document live) {
    if (stored.leaves().isEmpty() == incoming.leaves().isEmpty()) {
      Covers covers = Timelines.mergeCovers(stored.covers(), incoming.covers());
      List<Leaf> conflicts = listConflicts(stored, covers);
      conflicts.addAll(listConflicts(incoming, covers));
      Outcome outcome = conflicts.isEmpty() ? Outcome.CLEAN : Outcome.CONFLICT;
      return new RestoreMerge(
          stored.merge(incoming).applyCovers(covers), outcome, incoming.id(), conflicts);
    }
    return stored.leaves().isEmpty()
        ? applyEntry(incoming, stored, live)
        : applyEntry(stored, incoming, live);
  }

  /** As {@link #mergeStates(Document, Document, Document)}, without a replaced database. */
  public static RestoreMerge mergeStates(Document stored, Document incoming) {
    return mergeStates(stored, incoming, null);
  }

  private static RestoreMerge applyEntry(Document backup, Document entry, @Nullable Document live) {
    byte[] id = backup.id();
    if (entry.covers().isEmpty()) {
      return new RestoreMerge(backup, Outcome.CLEAN, id, List.of());
    }
    Document union =
        new Document(
            backup.key(),
            id,
            backup.leaves(),
            Timelines.mergeCovers(backup.covers(), entry.covers()),
            Math.max(backup.version(), entry.version()),
            Math.max(backup.stemVersion(), entry.stemVersion()));
    RestoredSubtrees subtrees = new RestoredSubtrees(union, backup.covers());
    Covers covers = union.covers().merge(subtrees.computeExemptions());
    List<Leaf> candidates = new ArrayList<>();
    List<Leaf> dropped = listConflicts(backup, covers);
    boolean hasConflict = !dropped.isEmpty();
    for (Leaf leaf : backup.leaves()) {
      if (leaf.getPosition() <= covers.watermark()
          || KeptRoots.isLinkedToPurge(backup, leaf, covers)) {
        continue;
      }
      boolean isCovered = covers.covers(id, leaf);
      Leaf liveLeaf = live == null ? null : live.findLeaf(leaf.revision());
      if (isCovered ? !subtrees.isAmbiguous(leaf) : !mayPrecedePurge(backup, union, leaf)) {
        candidates.add(leaf);
      } else if (!isCovered && liveLeaf != null) {
        candidates.add(liveLeaf.lineage().fork().isUnseen() ? leaf.withUnseenFork() : leaf);
      } else if (!backup.isLocal() && !KeptRoots.isOriginRemoved(backup, leaf, covers)) {
        // A local document has one branch, so its leaf is an ancestor.
        dropped.add(leaf);
      }
    }
    Document restored =
        DocumentMerger.removeCovered(
            union.key(), id, candidates, covers, union.version(), union.stemVersion());
    restored = restored.applyCovers(subtrees.computeMarkersOfUnknownRevisions(restored));
    Outcome outcome =
        hasConflict ? Outcome.CONFLICT : dropped.isEmpty() ? Outcome.CLEAN : Outcome.AMBIGUOUS;
    return new RestoreMerge(assignVersions(restored, backup, entry), outcome, id, dropped);
  }

  /** Returns the leaves of {@code state} that may be newer than the watermark that covers them. */
  static List<Leaf> listConflicts(Document state, Covers covers) {
    List<Leaf> conflicts = new ArrayList<>();
    for (Leaf leaf : state.leaves()) {
      if (leaf.getPosition() <= covers.watermark()
          && !HiddenIds.isHidden(state.id())
          && Timelines.isConflict(state, leaf, covers)) {
        conflicts.add(leaf);
      }
    }
    return conflicts;
  }

  /**
   * Returns whether {@code leaf} may be in a gap that {@code union} has and {@code backup} lacks.
   * It is not if the backup holds the gap's anchor in a branch from which the leaf has forked.
   */
  private static boolean mayPrecedePurge(Document backup, Document union, Leaf leaf) {
    Set<PurgeMarker> knownMarkers =
        Set.copyOf(backup.covers().hashLegacyRevisions(backup.id()).markers());
    return AncestryBound.listGapsAbove(union, leaf.revision().generation()).stream()
        .filter(gap -> gap.origin() != Origin.RESTORE && gap.epoch() >= leaf.epoch())
        .filter(gap -> !knownMarkers.contains(gap))
        .anyMatch(gap -> leaf.lineage().fork().isUnseen() || !containsAnchor(backup, gap));
  }

  private static boolean containsAnchor(Document document, HistoryGap gap) {
    for (Leaf leaf : document.leaves()) {
      if (leaf.findDistance(document.id(), gap.keyedHash()) >= 0) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns {@code restored} with versions under which an ordinary merge with {@code backup} or
   * {@code entry} neither adds nor removes a leaf.
   */
  private static Document assignVersions(Document restored, Document backup, Document entry) {
    long stemVersion = restored.stemVersion();
    boolean hasUncoveredDrop = false;
    for (Leaf leaf : backup.leaves()) {
      if (restored.findLeaf(leaf.revision()) == null
          && !restored.covers().covers(backup.id(), leaf)) {
        hasUncoveredDrop = true;
        stemVersion = Math.max(stemVersion, leaf.version());
      }
    }
    List<Leaf> leaves = new ArrayList<>(restored.leaves());
    long version = restored.version();
    if (leaves.isEmpty()) {
      // The backup's version would make a repeated purge close the epoch of a later backup's leaf.
      version = Math.max(entry.version(), stemVersion);
    } else if (hasUncoveredDrop || entry.version() > 0) {
      long leafVersion = ++version;
      leaves.replaceAll(leaf -> leaf.withVersion(leafVersion));
    }
    return Document.create(
        restored.key(), backup.id(), leaves, restored.covers(), version, stemVersion);
  }

  /** Returns whether an order of the id with {@code covers} forbids {@link #keepDroppedLeaves}. */
  public static boolean hasStandingOrder(
      Covers covers, Function<RuleId, @Nullable RulePhase> findPhase) {
    return covers.orderIds().stream().anyMatch(id -> findPhase.apply(id) != RulePhase.RELEASED);
  }

  /**
   * Returns {@link #state} with the content of each dropped leaf as a new root. The roots have the
   * rank order of those leaves, whose own revisions remain refused. A purge of such a root counts
   * as one of the leaf, so that a repeated restore cannot keep that again.
   */
  public Document keepDroppedLeaves() {
    int generation = AncestryBound.computeRootGeneration(state);
    for (Leaf leaf : droppedLeaves) {
      generation =
          Math.clamp(leaf.revision().generation() + 1L, generation, Covers.MAX_ROOT_GENERATION);
    }
    Document result = state;
    for (Leaf leaf : droppedLeaves.reversed()) {
      result = KeptRoots.keepLeaf(result, id, generation++, leaf);
    }
    return result;
  }

  /** Returns {@code state} with the content and the exemptions of {@code leaf} as a new root. */
  static Document addRoot(Document state, byte[] id, int generation, Leaf leaf) {
    int epoch = state.covers().getRootEpoch();
    Revision root = EditRules.computeRoot(state, id, epoch, generation, leaf.content());
    // The superseded root of a stored tree may have had the same content.
    while (state.findLeaf(root) == null && state.findDescendant(root) != null) {
      root = new Revision(generation, root.hashHigh(), root.hashLow() + 1);
    }
    return new Mutation.AddLeaf(id, List.of(root), epoch, leaf.content(), Integer.MAX_VALUE)
        .withExemptions(leaf.exemptions())
        .applyTo(state);
  }

  /** Returns the covers of {@code document}, and its stem version if they depend on it. */
  public static Document createRegistryEntry(Document document) {
    Document entry = document.toRegistryEntry();
    if (entry.covers().getExactCount() == 0) {
      return entry;
    }
    long version = Math.max(entry.version(), document.stemVersion());
    return new Document(
        entry.key(), entry.id(), entry.leaves(), entry.covers(), version, document.stemVersion());
  }

  /**
   * Returns {@code state} without leaves, and with a cover of each leaf that {@code isPurged}. The
   * other leaves and all ancestors get an {@link MarkerType#OMISSION} marker, and descendants stay
   * uncovered, because another backup may hold one that does not match. A new root starts above the
   * leaves, so that it wins on a device.
   */
  public static Document suppressLeaves(Document state, Predicate<Leaf> isPurged) {
    List<ExactCover> purged = new ArrayList<>();
    List<ExactCover> omitted = new ArrayList<>();
    List<PurgeMarker> markers = new ArrayList<>();
    AncestorCollector omissions = new AncestorCollector(state.id(), state.covers(), omitted);
    int generation = 0;
    for (Leaf leaf : state.leaves()) {
      generation = Math.max(generation, leaf.revision().generation());
      markers.addAll(AncestryBound.computeGap(state, leaf).markers());
      if (isPurged.test(leaf)) {
        purged.add(ExactCover.create(state.id(), leaf.revision(), leaf.epoch(), Kind.ANCESTOR));
        omissions.addPath(leaf, 1);
      } else {
        omissions.addPath(leaf, 0);
      }
    }
    for (ExactCover cover : omitted) {
      markers.add(new RevisionMarker(cover.keyedHash(), cover.epoch(), MarkerType.OMISSION));
    }
    Covers covers =
        new Covers(0, 0, generation, List.of(), List.of())
            .merge(Covers.createExact(purged))
            .merge(Covers.createMarkers(markers));
    return state.withLeaves(new ArrayList<>()).applyCovers(covers);
  }
}
