package io.purgedb.model;

import io.purgedb.model.ExactCover.Kind;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Covers the ancestors of purged revisions, one of which a lagging copy may hold as its leaf. */
final class AncestorCollector {
  private final byte[] id;
  private final Covers storedCovers;
  private final List<ExactCover> output;

  /** Branches share ancestors, each of which is hashed once. */
  private final Set<Revision> visitedRevisions = new HashSet<>();

  /** Appends to {@code output} those covers of the document {@code id} that are not stored. */
  AncestorCollector(byte[] id, Covers storedCovers, List<ExactCover> output) {
    this.id = id;
    this.storedCovers = storedCovers;
    this.output = output;
  }

  /** Covers the revisions from {@link Leaf#getAncestor} of {@code startDistance} to the oldest. */
  void addPath(Leaf leaf, int startDistance) {
    for (int distance = startDistance; distance <= leaf.getAncestorCount(); distance++) {
      Revision ancestor = leaf.getAncestor(distance);
      if (visitedRevisions.add(ancestor) && !storedCovers.removesRevision(id, ancestor)) {
        output.add(ExactCover.create(id, ancestor, leaf.epoch(), Kind.ANCESTOR));
      }
    }
  }
}
