package io.purgedb.model;

import io.purgedb.model.LeafOutcome.Resolved;
import io.purgedb.model.LeafOutcome.Unresolved;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The merge of a former primary's state into that of a promoted database, where both may have
 * changed. A repetition with its own result changes nothing.
 *
 * @param state may be merged into the stored state, which it equals while a leaf is unresolved
 * @param entries one for each leaf of either state
 */
public record HandoverMerge(Document state, byte[] id, List<Entry> entries) {
  /** {@code isIncoming} is true if only the former primary has {@code leaf}. */
  public record Entry(Leaf leaf, boolean isIncoming, LeafOutcome outcome) {}

  /** The operator's decision. A leaf that cannot be kept is dropped only if {@code isDropped}. */
  public record Decision(boolean isKept, boolean isDropped) {}

  /** Both states need their full history, and must be results of {@link Timelines#exportState}. */
  public static HandoverMerge mergeStates(
      Document stored, Document incoming, HandoverConstraints constraints, Decision decision) {
    byte[] id = (stored.leaves().isEmpty() ? incoming : stored).id();
    DivergedCovers purges = new DivergedCovers(stored, incoming, constraints.isUnchanged());
    List<Entry> entries =
        new LeafClassifier(id, stored, incoming, purges, constraints).classifyLeaves(decision);
    HandoverMerge merge = new HandoverMerge(stored, id, entries);
    return merge.findCause() != null
        ? merge
        : new HandoverMerge(merge.applyOutcomes(incoming, purges.getCovers()), id, entries);
  }

  /** Returns the cause that leaves the operator the fewest choices, or null if there is none. */
  public @Nullable Unresolved findCause() {
    return entries.stream()
        .map(Entry::outcome)
        .filter(Unresolved.class::isInstance)
        .map(Unresolved.class::cast)
        .max(Comparator.naturalOrder())
        .orElse(null);
  }

  /** Returns the leaves that some decision stores. */
  public List<Leaf> listStorableLeaves() {
    return listLeaves(outcome -> outcome != Resolved.PURGED && outcome != Resolved.SUPERSEDED);
  }

  /**
   * Returns {@code next}, a successor of {@link #state}, with the result of {@code change} for the
   * leaves of {@code side}, if the merge has purged one of them.
   *
   * @param change takes those leaves before and after the purges
   */
  public Document applyToSurvivors(Document next, Document side, BinaryOperator<Document> change) {
    List<Revision> purged =
        listLeaves(Resolved.PURGED::equals).stream().map(Leaf::revision).toList();
    List<Leaf> before = new ArrayList<>(side.leaves());
    before.removeIf(
        leaf -> next.findLeaf(leaf.revision()) == null && !purged.contains(leaf.revision()));
    List<Leaf> survivors = new ArrayList<>(next.leaves());
    survivors.removeIf(leaf -> side.findLeaf(leaf.revision()) == null);
    if (survivors.isEmpty() || survivors.size() == before.size()) {
      return next;
    }
    Document changed =
        change.apply(side.withLeaves(before), next.withLeaves(new ArrayList<>(survivors)));
    List<Leaf> leaves = new ArrayList<>(next.leaves());
    leaves.removeAll(survivors);
    leaves.addAll(changed.leaves());
    return changed.withLeaves(leaves);
  }

  private List<Leaf> listLeaves(Predicate<LeafOutcome> isIncluded) {
    return entries.stream()
        .filter(entry -> isIncluded.test(entry.outcome))
        .map(Entry::leaf)
        .toList();
  }

  private Document applyOutcomes(Document incoming, Covers covers) {
    Document next =
        LeafReplacement.replaceLeaves(
            state,
            incoming,
            listLeaves(Resolved.STORED::equals),
            covers.merge(computeRefusals(covers)));
    List<Leaf> replacements = new ArrayList<>();
    for (Leaf leaf : listLeaves(Resolved.RECREATED::equals)) {
      if (next.findDescendant(leaf.revision()) == null) {
        replacements.add(leaf);
      } else {
        // The content must not win over the edit that superseded it.
        next = RestoreMerge.addRoot(next, id, AncestryBound.computeRootGeneration(next), leaf);
      }
    }
    return new RestoreMerge(next, RestoreMerge.Outcome.CONFLICT, id, replacements)
        .keepDroppedLeaves();
  }

  /**
   * Keeps a device, or a repeated handover, from returning a purged leaf that {@code covers} lacks.
   * A cover extends to the leaf's ancestors, so a leaf whose ancestor may remain is only omitted.
   */
  private Covers computeRefusals(Covers covers) {
    List<Leaf> survivors = listLeaves(Resolved.STORED::equals);
    List<Leaf> covered = new ArrayList<>();
    List<PurgeMarker> omissions = new ArrayList<>();
    for (Entry entry : entries) {
      Leaf leaf = entry.leaf;
      if (entry.outcome != Resolved.PURGED || covers.covers(id, leaf) || Document.isLocalId(id)) {
        continue;
      }
      if (entry.isIncoming || survivors.stream().anyMatch(each -> leaf.contains(each.revision()))) {
        omissions.add(
            PurgeMarker.MarkerType.OMISSION.createMarker(id, leaf.revision(), leaf.epoch()));
      } else {
        covered.add(leaf);
      }
    }
    Covers markers = Covers.createMarkers(omissions);
    if (covered.isEmpty()) {
      return markers;
    }
    Document purged = state.withLeaves(covered);
    return markers.merge(
        purged.applyCovers(RestoreMerge.suppressLeaves(purged, _ -> true).covers()).covers());
  }
}
