package io.purgedb.model;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Relates the root under which a leaf was kept to that leaf, so that a purge of one applies to the
 * other in every backup, however often either was kept.
 *
 * <p>A purge of single revisions follows the <em>links</em> in the covers. A purge of all leaves
 * records their root hash, which for a kept tree is the <em>origin</em> of its leaf: a hash that is
 * equal in all revisions of the tree, in every backup.
 */
final class KeptRoots {
  /** An origin has this bit and no sign bit, unlike the hash of a revision or a replicated root. */
  private static final int ORIGIN_BIT = 1 << 30;

  private KeptRoots() {}

  /** Returns {@code state} with {@code leaf} as a new root, its origin and its links. */
  static Document keepLeaf(Document state, byte[] id, int generation, Leaf leaf) {
    Document next = RestoreMerge.addRoot(state, id, generation, leaf);
    int origin = hashOrigin(leaf, state.covers());
    // The merge would record the origin while a leaf without that root hash still has it.
    boolean isOriginStored =
        state.leaves().stream()
            .anyMatch(
                other ->
                    other.lineage().rootHash() != origin
                        && hashOrigin(other, state.covers()) == origin);
    List<Leaf> leaves = new ArrayList<>();
    Covers covers = next.covers();
    for (Leaf each : next.leaves()) {
      if (each.version() > state.version()) {
        leaves.add(each.withLineage(each.lineage().withRootHash(isOriginStored ? 0 : origin)));
        covers = covers.addTimelines(createLinks(id, origin, each.revision(), leaf));
      } else {
        leaves.add(each);
      }
    }
    return Document.create(next.key(), id, leaves, covers, next.version(), next.stemVersion());
  }

  /**
   * Links {@code origin} to {@code leaf}, that and {@code root} both ways, and each revision of the
   * leaf's path to its parent.
   */
  private static ForeignTimelines createLinks(byte[] id, int origin, Revision root, Leaf leaf) {
    int rootHash = Timelines.hashRoot(id, root);
    int leafHash = Timelines.hashRoot(id, leaf.revision());
    IntStream pathHashes =
        leaf.getPath(Integer.MAX_VALUE).stream()
            .mapToInt(revision -> Timelines.hashRoot(id, revision));
    return ForeignTimelines.createLinks(
        IntStream.concat(IntStream.of(origin, leafHash, rootHash), pathHashes).toArray());
  }

  /**
   * Returns the origin of the root hash of {@code leaf}, or else, or if that has ended, of its
   * life.
   */
  private static int hashOrigin(Leaf leaf, Covers known) {
    int rootHash = leaf.lineage().getImportedRootHash();
    return rootHash != 0 && !known.timelines().hasRemovedRoot(toOrigin(rootHash))
        ? toOrigin(rootHash)
        : toOrigin((int) Hashing.mix(Hashing.mix(0, leaf.lineage().timeline()), leaf.epoch()));
  }

  /** Idempotent, so that a kept tree passes its origin on. */
  private static int toOrigin(int hash) {
    return (hash & Integer.MAX_VALUE) | ORIGIN_BIT;
  }

  static boolean isOrigin(int hash) {
    return toOrigin(hash) == hash;
  }

  /** Returns whether a purge that {@code holder} lacks ended the origin of {@code leaf}. */
  static boolean isOriginRemoved(Document holder, Leaf leaf, Covers merged) {
    int origin = hashOrigin(leaf, holder.covers());
    return merged.timelines().hasRemovedRoot(origin)
        && !holder.covers().timelines().hasRemovedRoot(origin);
  }

  /**
   * Returns the roots of the trees of {@code previous} through {@code lastEpoch} that release 0.5.0
   * may have kept. It stored no origin and no link, so they look like recreated documents. Only the
   * first such purge of an id can find one, which bounds the covers of an id that is purged often.
   */
  static ForeignTimelines collectUnlinkedRoots(Document previous, int lastEpoch) {
    ForeignTimelines roots = ForeignTimelines.NONE;
    for (Leaf leaf : previous.leaves()) {
      if (leaf.epoch() <= lastEpoch
          && leaf.getOldestGeneration() > 1
          && leaf.archive().revisionCount() == 0
          && leaf.lineage().rootHash() == 0
          && !HiddenIds.isHidden(previous.id())
          && previous.covers().timelines().listUnlinkedRoots().isEmpty()) {
        int hash = hashUnlinkedRoot(previous.id(), leaf.getOldestRevision());
        roots = roots.merge(ForeignTimelines.createUnlinkedRoot(hash, leaf.epoch()));
      }
    }
    return roots;
  }

  /** A restore can recompute a kept root from its epoch and content, except for its generation. */
  private static int hashUnlinkedRoot(byte[] id, Revision root) {
    return Timelines.hashRoot(id, root.withGeneration(1));
  }

  /**
   * Returns whether a purge that {@code holder} lacks removed a root with the content of {@code
   * leaf}.
   */
  static boolean isUnlinkedRootRemoved(Document holder, Leaf leaf, Covers merged) {
    List<ForeignTimelines.Entry> knownRoots = holder.covers().timelines().listUnlinkedRoots();
    return merged.timelines().listUnlinkedRoots().stream()
        .filter(entry -> !knownRoots.contains(entry))
        .anyMatch(
            entry -> {
              Revision root =
                  Revision.compute(holder.key(), entry.value(), null, leaf.content(), 0);
              return hashUnlinkedRoot(holder.id(), root) == (int) entry.timeline();
            });
  }

  /**
   * Returns whether links lead to {@code leaf} from a purged revision that {@code holder} lacks.
   */
  static boolean isLinkedToPurge(Document holder, Leaf leaf, Covers merged) {
    Set<Integer> hashes = merged.timelines().collectLinkedRevisions(holder.covers().timelines());
    if (hashes.isEmpty()) {
      return false;
    }
    int hash = Timelines.hashRoot(holder.id(), leaf.revision());
    return hashes.contains(hash) && !merged.timelines().hasLink(hash, hash);
  }

  /**
   * Links each leaf of {@code remaining} to itself if links lead to it from {@code removals}. The
   * purge has spared that leaf, such as the copy of an earlier restore that a device returned.
   */
  static ForeignTimelines markSparedLeaves(
      Document previous, Document remaining, ForeignTimelines removals) {
    Set<Integer> hashes =
        remaining
            .covers()
            .timelines()
            .merge(removals)
            .collectLinkedRevisions(previous.covers().timelines());
    return remaining.leaves().stream()
        .map(leaf -> Timelines.hashRoot(remaining.id(), leaf.revision()))
        .filter(hashes::contains)
        .map(hash -> ForeignTimelines.createLinks(hash, hash))
        .reduce(ForeignTimelines.NONE, ForeignTimelines::merge);
  }
}
