package io.purgedb.model;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The merge of two states of a document under erasure rules. Leaves are tested before ancestors are
 * removed, so a dropped or pending leaf supersedes no leaf, and no leaf supersedes a pending one.
 *
 * @param hasDroppedLeaf whether a rule removed a leaf of the own state, whose bytes must be erased
 * @param needsRefetch whether {@code document} may lack a leaf that a violating leaf superseded
 */
public record FilteredMerge(Document document, boolean hasDroppedLeaf, boolean needsRefetch) {
  /** The effect of a copy's rules on one leaf. */
  public enum Action {
    KEEP,
    MAKE_PENDING,
    DROP
  }

  /** Tests the leaves of a merge. */
  @FunctionalInterface
  public interface LeafFilter {
    Action classifyLeaf(byte[] id, Leaf leaf);
  }

  /** Merges {@code incoming} into {@code own}. Both need their full history. */
  public static FilteredMerge mergeStates(Document own, Document incoming, LeafFilter filter) {
    Covers covers = own.covers().merge(incoming.covers());
    FilteredMerge first = filterState(own, covers, filter);
    Document second = filterState(incoming, covers, filter).document;
    return new FilteredMerge(
        first.document.hasPendingLeaf() || second.hasPendingLeaf()
            ? mergeWithPendingLeaves(first.document, second, filter)
            : first.document.merge(second),
        first.hasDroppedLeaf,
        first.needsRefetch);
  }

  /** Returns {@code state} without the leaves that {@code isDropped} accepts. */
  public static Document removeLeaves(Document state, Predicate<Leaf> isDropped) {
    LeafFilter filter =
        (_, leaf) ->
            isDropped.test(leaf)
                ? Action.DROP
                : leaf.isPending() ? Action.MAKE_PENDING : Action.KEEP;
    return filterState(state, Covers.NONE, filter).document;
  }

  /** Applies {@code filter} to the leaves that {@code covers} leave to it. */
  private static FilteredMerge filterState(Document state, Covers covers, LeafFilter filter) {
    List<Leaf> retained = new ArrayList<>(state.leaves().size());
    List<Leaf> dropped = new ArrayList<>(0);
    boolean needsRefetch = false;
    for (Leaf leaf : state.leaves()) {
      Action action = filter.classifyLeaf(state.id(), leaf);
      if (action == Action.KEEP || covers.covers(state.id(), leaf)) {
        retained.add(leaf.isPending() ? leaf.withFallbackStemVersion(Leaf.NOT_PENDING) : leaf);
      } else {
        needsRefetch |= !leaf.isPending();
        // An ordinary leaf may have superseded a saved leaf of any version.
        (action == Action.DROP ? dropped : retained)
            .add(leaf.isPending() ? leaf : leaf.withFallbackStemVersion(0));
      }
    }
    if (!needsRefetch && !state.hasPendingLeaf()) {
      return new FilteredMerge(state, false, false);
    }
    long fallback =
        dropped.stream().mapToLong(Leaf::fallbackStemVersion).min().orElse(Long.MAX_VALUE);
    // A stem version asserts that the state has every current leaf at or below it.
    long stemVersion =
        dropped.stream().anyMatch(leaf -> mayLackAncestor(retained, leaf))
            ? Math.min(state.stemVersion(), fallback)
            : state.stemVersion();
    // The fallback of another pending leaf may depend on a dropped one.
    retained.replaceAll(
        leaf ->
            leaf.fallbackStemVersion() > fallback ? leaf.withFallbackStemVersion(fallback) : leaf);
    Document filtered =
        retained.isEmpty() && state.covers().isEmpty()
            ? Document.createAbsent(state.key())
            : Document.create(
                state.key(), state.id(), retained, state.covers(), state.version(), stemVersion);
    return new FilteredMerge(
        filtered, !dropped.isEmpty(), needsRefetch || stemVersion != state.stemVersion());
  }

  /** Returns whether an ancestor of {@code dropped} may be current, and not in {@code retained}. */
  private static boolean mayLackAncestor(List<Leaf> retained, Leaf dropped) {
    return dropped.getAncestorCount() > 0
        && retained.stream().noneMatch(leaf -> leaf.contains(dropped.getAncestor(1)));
  }

  private static Document mergeWithPendingLeaves(
      Document firstState, Document secondState, LeafFilter filter) {
    Document first = exemptFromStemming(firstState, secondState);
    Document second = exemptFromStemming(secondState, firstState);
    Set<Revision> pendingRevisions = new TreeSet<>();
    Stream.concat(first.leaves().stream(), second.leaves().stream())
        .filter(Leaf::isPending)
        .forEach(leaf -> pendingRevisions.add(leaf.revision()));
    byte[] id = first.leaves().isEmpty() ? second.id() : first.id();
    List<Leaf> leaves = new ArrayList<>();
    for (Revision revision : List.copyOf(pendingRevisions)) {
      for (Leaf leaf : mergeInstances(first, second, revision).leaves()) {
        // The other instance of the revision may contribute an exemption or other content.
        if (filter.classifyLeaf(id, leaf) == Action.KEEP) {
          pendingRevisions.remove(revision);
        } else {
          leaves.add(leaf.withFallbackStemVersion(getFallbackStemVersion(first, revision)));
        }
      }
    }
    Predicate<Leaf> isOrdinary = leaf -> !pendingRevisions.contains(leaf.revision());
    Document merged = selectLeaves(first, isOrdinary).merge(selectLeaves(second, isOrdinary));
    leaves.removeIf(leaf -> merged.covers().covers(id, leaf));
    leaves.addAll(merged.leaves());
    return Document.create(
        merged.key(), id, leaves, merged.covers(), merged.version(), merged.stemVersion());
  }

  /** A revision that is pending on arrival supersedes nothing, so the own stem version holds. */
  private static long getFallbackStemVersion(Document own, Revision revision) {
    Leaf stored = own.findLeaf(revision);
    return stored == null
        ? own.stemVersion()
        : stored.isPending() ? stored.fallbackStemVersion() : 0;
  }

  /** Merges the instances of {@code revision}. The result has no leaf if one state stemmed it. */
  private static Document mergeInstances(Document first, Document second, Revision revision) {
    return selectInstance(first, revision).merge(selectInstance(second, revision));
  }

  private static Document selectInstance(Document state, Revision revision) {
    Document instance = selectLeaves(state, leaf -> leaf.revision().equals(revision));
    // A superseded leaf keeps its version, so that it leaves when its descendant stems it.
    return instance.leaves().isEmpty() && state.findDescendant(revision) != null
        ? new Document(
            state.key(), instance.id(), List.of(), state.covers(), 0, state.stemVersion())
        : instance;
  }

  /**
   * Raises above the stem version of {@code other} the leaves of {@code state} that {@code other}
   * lacks only because of a pending leaf: the ancestors and descendants of its pending leaves, and
   * the pending descendants of its leaves.
   */
  private static Document exemptFromStemming(Document state, Document other) {
    List<Leaf> leaves = new ArrayList<>(state.leaves());
    leaves.replaceAll(
        leaf ->
            leaf.version() <= other.stemVersion()
                    && other.findLeaf(leaf.revision()) == null
                    && other.leaves().stream().anyMatch(each -> isRelatedWhilePending(leaf, each))
                ? leaf.withVersion(other.version())
                : leaf);
    return state.withLeaves(leaves);
  }

  private static boolean isRelatedWhilePending(Leaf leaf, Leaf other) {
    return (other.isPending() && other.contains(leaf.revision()))
        || ((other.isPending() || leaf.isPending()) && leaf.contains(other.revision()));
  }

  /** Returns {@code state} with only the selected leaves, none of them pending. */
  private static Document selectLeaves(Document state, Predicate<Leaf> isSelected) {
    return state.withLeaves(
        new ArrayList<>(
            state.leaves().stream()
                .filter(isSelected)
                .map(leaf -> leaf.withFallbackStemVersion(Leaf.NOT_PENDING))
                .toList()));
  }
}
