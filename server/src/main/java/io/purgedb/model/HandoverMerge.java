package io.purgedb.model;

import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The merge of a former primary's state into that of a promoted database, where both may have
 * changed.
 *
 * @param state has the covers of both, and may be merged into the stored state
 * @param unresolvedLeaves those that {@code state} lacks although they may not be purged
 * @param newLeaves the incoming leaves that must still be admitted
 */
public record HandoverMerge(
    Document state, byte[] id, List<Leaf> unresolvedLeaves, List<Leaf> newLeaves) {
  /** Both states need their full history, and must be results of {@link Timelines#exportState}. */
  public static HandoverMerge mergeStates(Document stored, Document incoming) {
    byte[] id = (stored.leaves().isEmpty() ? incoming : stored).id();
    Covers covers = Timelines.mergeCovers(stored.covers(), incoming.covers());
    List<Leaf> unresolved = new ArrayList<>();
    Document state = stored;
    if (!covers.equals(stored.covers())) {
      RestoreMerge merge =
          RestoreMerge.mergeStates(stored, RestoreMerge.createRegistryEntry(incoming));
      unresolved.addAll(merge.droppedLeaves());
      state = merge.state();
    }
    List<Leaf> newLeaves = new ArrayList<>();
    List<Leaf> unattachedLeaves = new ArrayList<>();
    for (Leaf leaf : incoming.leaves()) {
      if (!covers.isEmpty() && state.findBranchPoint(leaf.getPath(Integer.MAX_VALUE)) == null) {
        unattachedLeaves.add(leaf);
      } else if (!covers.covers(id, leaf) && state.findDescendant(leaf.revision()) == null) {
        newLeaves.add(leaf);
      }
    }
    if (!unattachedLeaves.isEmpty()) {
      // Admission refuses every unknown tree of a purged id, even one that knew the purge.
      RestoreMerge merge =
          RestoreMerge.mergeStates(
              RestoreMerge.createRegistryEntry(state), incoming.withLeaves(unattachedLeaves));
      unresolved.addAll(merge.droppedLeaves());
      state = addTrees(state, merge.state(), id);
    }
    // A repeated handover finds the content of a kept leaf under its new revision.
    List<Leaf> leaves = state.leaves();
    unresolved.removeIf(
        leaf ->
            Document.isLocalId(id)
                || leaves.stream()
                    .anyMatch(other -> hasEqualContent(leaf.content(), other.content())));
    return new HandoverMerge(state, id, unresolved, newLeaves);
  }

  /** The versions of {@code other} are not comparable, so its stem version removes no leaf. */
  private static Document addTrees(Document state, Document other, byte[] id) {
    if (other.leaves().isEmpty()) {
      return state.applyCovers(other.covers());
    }
    long version = Math.max(state.version(), other.version()) + 1;
    List<Leaf> leaves = new ArrayList<>(state.leaves());
    other.leaves().forEach(leaf -> leaves.add(leaf.withVersion(version)));
    return Document.create(state.key(), id, leaves, state.covers(), version, state.stemVersion())
        .applyCovers(other.covers());
  }

  private static boolean hasEqualContent(Content first, Content second) {
    return first.isDeleted() == second.isDeleted()
        && Arrays.equals(first.body(), second.body())
        && Arrays.equals(first.attachments(), second.attachments());
  }

  /** Returns the chunks of every leaf that may be stored. */
  public LongSet collectChunkIds() {
    LongSet ids = Chunks.collectIds(isKeepable() ? keepUnresolvedLeaves() : state);
    newLeaves.forEach(leaf -> ids.addAll(Chunks.collectIds(leaf.content())));
    return ids;
  }

  /** The target of an erasure order cannot be kept. */
  public boolean isKeepable() {
    return state.covers().orderIds().isEmpty();
  }

  /** See {@link RestoreMerge#keepDroppedLeaves}. */
  public Document keepUnresolvedLeaves() {
    return new RestoreMerge(state, RestoreMerge.Outcome.CONFLICT, id, unresolvedLeaves)
        .keepDroppedLeaves();
  }
}
