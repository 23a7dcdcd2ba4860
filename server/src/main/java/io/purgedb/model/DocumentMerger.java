package io.purgedb.model;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Merges two states of one document. */
final class DocumentMerger {
  /** Picks one of two instances of a revision, whose histories differ if two clients sent it. */
  private static final Comparator<Leaf> INSTANCE_ORDER =
      Comparator.comparingInt(Leaf::epoch)
          .thenComparingInt(Leaf::getAncestorCount)
          .thenComparingLong(leaf -> leaf.archive().version())
          .thenComparingLong(leaf -> leaf.archive().id())
          .thenComparing(Leaf::lineage, Lineage.PREFERENCE_ORDER);

  private DocumentMerger() {}

  static Document merge(Document first, Document second) {
    Covers covers = first.covers().merge(second.covers());
    byte[] id = first.leaves().isEmpty() ? second.id() : first.id();
    Function<Revision, @Nullable Leaf> findInFirst = first.createLeafLookup();
    Function<Revision, @Nullable Leaf> findInSecond = second.createLeafLookup();
    List<Leaf> candidates = new ArrayList<>();
    for (Leaf leaf : first.leaves()) {
      Leaf twin = findInSecond.apply(leaf.revision());
      if (twin == null) {
        addUnlessStemmed(id, leaf, first, second, covers, candidates);
      } else {
        Leaf preferred = INSTANCE_ORDER.compare(leaf, twin) >= 0 ? leaf : twin;
        if (leaf.contentStamp() != twin.contentStamp()) {
          preferred =
              preferred.withContentOf(leaf.contentStamp() > twin.contentStamp() ? leaf : twin);
        }
        if (!leaf.exemptions().equals(twin.exemptions())) {
          preferred =
              preferred.withExemptions(
                  Stream.concat(leaf.exemptions().stream(), twin.exemptions().stream())
                      .sorted()
                      .distinct()
                      .toList());
        }
        candidates.add(
            preferred
                .withVersion(Math.max(leaf.version(), twin.version()))
                .withLineage(preferred.lineage().merge(leaf.lineage()).merge(twin.lineage())));
      }
    }
    for (Leaf leaf : second.leaves()) {
      if (findInFirst.apply(leaf.revision()) == null) {
        addUnlessStemmed(id, leaf, second, first, covers, candidates);
      }
    }
    candidates.removeIf(leaf -> covers.coversAsUnsaved(id, leaf));
    candidates.sort(Comparator.comparingInt(leaf -> -leaf.revision().generation()));
    List<Leaf> leaves = new ArrayList<>();
    for (Leaf leaf : candidates) {
      if (!hasDescendant(leaf, candidates)) {
        leaves.add(leaf);
      }
    }
    return removeCovered(
        first.key(),
        id,
        leaves,
        covers,
        Math.max(first.version(), second.version()),
        Math.max(first.stemVersion(), second.stemVersion()));
  }

  /**
   * Removes the covered elements of {@code leaves} and covers their ancestors, one of which a
   * lagging copy may hold as its leaf. The ancestors of an unsaved leaf return from the peers.
   */
  static Document removeCovered(
      DocumentKey key,
      byte[] id,
      List<Leaf> leaves,
      Covers covers,
      long version,
      long stemVersion) {
    Covers extended = covers.getExactCount() > 0 ? coverAncestors(id, leaves, covers) : covers;
    for (Iterator<Leaf> iterator = leaves.iterator(); iterator.hasNext(); ) {
      Leaf leaf = iterator.next();
      if (extended.covers(id, leaf)) {
        iterator.remove();
        extended =
            Timelines.recordRootRemoval(Timelines.recordRemoval(extended, leaf), leaf, leaves);
      }
    }
    return Document.create(key, id, leaves, extended, version, stemVersion);
  }

  private static Covers coverAncestors(byte[] id, List<Leaf> leaves, Covers covers) {
    List<ExactCover> derivedCovers = new ArrayList<>();
    AncestorCollector ancestors = new AncestorCollector(id, covers, derivedCovers);
    for (Leaf leaf : leaves) {
      if (leaf.getPosition() > covers.watermark()
          && covers.covers(id, leaf)
          && !covers.coversAsUnsaved(id, leaf)) {
        int coveredDistance = findCoveredDistance(id, leaf, covers);
        // A leaf below a stem boundary may be an ancestor of a leaf that the purge spared.
        boolean mayBeSpared =
            coveredDistance > 0 && leaf.revision().generation() < covers.findBoundaryGeneration();
        ancestors.addPath(leaf, mayBeSpared ? coveredDistance : 0);
      }
    }
    return covers.merge(Covers.createExact(derivedCovers));
  }

  /**
   * Returns the distance from {@code leaf} to the first revision of its path with an exact cover.
   */
  private static int findCoveredDistance(byte[] id, Leaf leaf, Covers covers) {
    int distance = 0;
    while (distance <= leaf.getAncestorCount()
        && !covers.removesRevision(id, leaf.getAncestor(distance))) {
      distance++;
    }
    return distance;
  }

  /** Adds {@code leaf}, which {@code other} lacks as a leaf, unless {@code other} stemmed it. */
  private static void addUnlessStemmed(
      byte[] id, Leaf leaf, Document holder, Document other, Covers covers, List<Leaf> candidates) {
    if (leaf.version() > other.stemVersion()
        || covers.covers(id, leaf)
        || other.leaves().stream()
            .anyMatch(otherLeaf -> isReplacementOf(other, otherLeaf, holder, leaf))) {
      candidates.add(leaf.withVersion(Math.max(leaf.version(), other.version())));
    }
  }

  /**
   * Returns whether {@code leaf} must remain because {@code otherLeaf} may leave. A leaf with an
   * unseen fork may have returned after its descendant was stemmed, so it revives none.
   */
  private static boolean isReplacementOf(
      Document other, Leaf otherLeaf, Document holder, Leaf leaf) {
    return isStrictAncestor(otherLeaf, leaf)
        ? !AncestryBound.hasUnseenFork(other, otherLeaf)
        : isStrictAncestor(leaf, otherLeaf) && AncestryBound.hasUnseenFork(holder, leaf);
  }

  /** {@code candidates} is in descending order of generation. */
  private static boolean hasDescendant(Leaf leaf, List<Leaf> candidates) {
    for (Leaf other : candidates) {
      if (other.revision().generation() <= leaf.revision().generation()) {
        return false;
      }
      if (other.contains(leaf.revision())) {
        return true;
      }
    }
    return false;
  }

  private static boolean isStrictAncestor(Leaf ancestor, Leaf descendant) {
    return ancestor.revision().generation() < descendant.revision().generation()
        && descendant.contains(ancestor.revision());
  }
}
