package io.purgedb.model;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Orders the purges and creations of a document between databases.
 *
 * <p>A <em>timeline</em> identifies a database from its creation or restore on. The covers count
 * the epochs that each timeline ended, and the root epoch is the sum of these counts. A merge that
 * raises any count therefore ends the epoch of every leaf whose creation did not know that purge. A
 * <em>life</em> is the set of trees that one timeline created in one epoch.
 *
 * <p>A database does not store its own timeline: that count is the remainder of the root epoch. It
 * must therefore merge no state that names that timeline, as a new one or {@link #importState}
 * guarantees.
 */
public final class Timelines {
  /** Stands for the timeline of the database that holds a state. */
  static final long OWN = 0;

  /** The common timeline of everything that formats 1 to 4 stored. */
  static final long LEGACY = 1;

  private Timelines() {}

  /**
   * Returns {@code state} in the form for a file or another database. Idempotent.
   *
   * @param timeline that of the database which holds {@code state}; neither 0 nor 1
   */
  public static Document exportState(Document state, long timeline) {
    if (timeline == OWN || timeline == LEGACY) {
      throw new IllegalArgumentException("timeline " + timeline + " is reserved");
    }
    List<Leaf> leaves = replaceTimeline(state.leaves(), OWN, timeline);
    Covers covers =
        state
            .covers()
            .addTimelines(ForeignTimelines.createVector(timeline, countOwnEpochs(state.covers())));
    return new Document(
        state.key(), state.id(), leaves, covers, state.version(), state.stemVersion());
  }

  /**
   * Reverses {@link #exportState}, for a state that returns to the database of {@code timeline}.
   */
  public static Document importState(Document state, long timeline) {
    Covers covers = state.covers();
    return new Document(
        state.key(),
        state.id(),
        replaceTimeline(state.leaves(), timeline, OWN),
        covers.withExtensions(
            covers.markers(), covers.orderIds(), covers.timelines().withoutEpochCount(timeline)),
        state.version(),
        state.stemVersion());
  }

  private static List<Leaf> replaceTimeline(List<Leaf> leaves, long timeline, long replacement) {
    return leaves.stream()
        .map(
            leaf ->
                leaf.lineage().timeline() == timeline
                    ? leaf.withLineage(leaf.lineage().withTimeline(replacement))
                    : leaf)
        .toList();
  }

  /** Returns {@code state} with its own epochs on the timeline of formats 1 to 4. */
  public static Document toLegacyState(Document state) {
    Covers covers = state.covers();
    int epochCount = covers.timelines().getEpochCount(LEGACY) + countOwnEpochs(covers);
    return state.applyCovers(
        covers.addTimelines(ForeignTimelines.createVector(LEGACY, epochCount)));
  }

  /** Merges covers of which one may have its own purges, and the other new foreign ones. */
  static Covers mergeCovers(Covers first, Covers second) {
    Covers merged = first.merge(second);
    int epochCount =
        Math.addExact(
            merged.timelines().sumEpochCounts(),
            Math.max(countOwnEpochs(first), countOwnEpochs(second)));
    return epochCount > merged.getRootEpoch()
        ? merged.merge(Covers.createClosed(epochCount - 1, 0))
        : merged;
  }

  /** Returns {@code covers} with the life of {@code removed}, if it is foreign and ended here. */
  static Covers recordRemoval(Covers covers, Leaf removed) {
    long timeline = removed.lineage().timeline();
    return timeline != OWN
            && timeline != LEGACY
            && removed.epoch() < covers.getRootEpoch()
            && countOwnEpochs(covers) > 0
        ? covers.addTimelines(ForeignTimelines.createRemovedLife(removed))
        : covers;
  }

  /**
   * Returns the roots of the restored trees of {@code previous} through {@code lastEpoch}. A device
   * may have resent such a tree, which a backup then holds as another life. A root is the oldest
   * revision that needs no archive, because a purge of all revisions loads none.
   */
  private static ForeignTimelines collectRestoredRoots(Document previous, int lastEpoch) {
    ForeignTimelines roots = ForeignTimelines.NONE;
    for (Leaf leaf : previous.leaves()) {
      Lineage lineage = leaf.lineage();
      if (leaf.epoch() <= lastEpoch
          && lineage.timeline() != OWN
          && lineage.timeline() != LEGACY
          && lineage.getImportedRootHash() == 0) {
        Revision root = leaf.getAncestor(leaf.getAncestorCount() - leaf.archive().revisionCount());
        roots = roots.merge(ForeignTimelines.createRemovedRoot(hashRoot(previous.id(), root)));
      }
    }
    return roots;
  }

  /**
   * Returns {@code covers}, which end {@code lastEpoch}, with the {@link #collectRestoredRoots},
   * and from feature level 7 with the {@link KeptRoots#collectUnlinkedRoots}.
   */
  public static Covers addRemovedRoots(
      Covers covers, Document previous, int lastEpoch, boolean hasLevel7) {
    Covers extended = covers.addTimelines(collectRestoredRoots(previous, lastEpoch));
    return hasLevel7
        ? extended.addTimelines(KeptRoots.collectUnlinkedRoots(previous, lastEpoch))
        : extended;
  }

  /**
   * Returns what the purge of {@code named} removes from {@code previous} while the epoch stays
   * open: the lives that it ends, and the revisions that it takes. A later watermark replaces the
   * exact covers, which are the only other evidence of that purge. The root stands for a life of
   * the own timeline.
   */
  static ForeignTimelines collectRemovals(
      Document previous, Document remaining, List<Revision> named) {
    Set<ForeignTimelines.Entry> remainingLives =
        remaining.leaves().stream().map(ForeignTimelines::getLife).collect(Collectors.toSet());
    ForeignTimelines endedLives = ForeignTimelines.NONE;
    List<Revision> revisions = new ArrayList<>();
    for (Revision revision : named) {
      if (remaining.findDescendant(revision) != null) {
        revisions.add(revision);
      }
    }
    for (Leaf leaf : previous.leaves()) {
      long timeline = leaf.lineage().timeline();
      if (timeline != LEGACY && !remainingLives.contains(ForeignTimelines.getLife(leaf))) {
        endedLives =
            endedLives.merge(
                timeline == OWN
                    ? ForeignTimelines.createRemovedRoot(
                        hashRoot(previous.id(), leaf.getOldestRevision()))
                    : ForeignTimelines.createRemovedLife(leaf));
      }
      if (remaining.findLeaf(leaf.revision()) == null) {
        revisions.addAll(listOwnBranch(leaf, remaining.leaves()));
      }
    }
    ForeignTimelines removals =
        ForeignTimelines.createRemovedRevisions(
            revisions.stream().mapToInt(revision -> hashRoot(previous.id(), revision)));
    return endedLives
        .merge(removals)
        .merge(KeptRoots.markSparedLeaves(previous, remaining, removals));
  }

  /** Returns the path of {@code leaf} up to its fork from {@code others}. Needs full history. */
  private static List<Revision> listOwnBranch(Leaf leaf, List<Leaf> others) {
    return leaf.getPath(Integer.MAX_VALUE).stream()
        .takeWhile(revision -> others.stream().noneMatch(other -> other.contains(revision)))
        .toList();
  }

  /**
   * Returns a nonzero hash of the oldest revision of a replicated tree, which any timeline may have
   * created.
   */
  static int hashRoot(byte[] id, Revision root) {
    return shortenHash(ExactCover.computeKeyedHash(id, root));
  }

  /** Returns the {@link #hashRoot} of the revision that has {@code keyedHash}. */
  static int shortenHash(Revision keyedHash) {
    return (int) keyedHash.hashHigh() | Integer.MIN_VALUE;
  }

  /**
   * Returns {@code covers} with the root of {@code removed}, if a purge here has removed the last
   * leaf with its root hash.
   */
  static Covers recordRootRemoval(Covers covers, Leaf removed, List<Leaf> remaining) {
    int rootHash = removed.lineage().rootHash();
    return rootHash != 0
            && (removed.getPosition() > covers.watermark() || countOwnEpochs(covers) > 0)
            && remaining.stream().noneMatch(leaf -> leaf.lineage().rootHash() == rootHash)
        ? covers.addTimelines(ForeignTimelines.createRemovedRoot(rootHash))
        : covers;
  }

  /**
   * Returns whether {@code leaf} may have been created after the purges that end its epoch. It was
   * not if its own timeline purged it, or if a purge on another timeline found it.
   *
   * @param holder the state that has {@code leaf}
   * @param merged includes the covers of {@code holder}, and closes the epoch of {@code leaf}
   */
  static boolean isConflict(Document holder, Leaf leaf, Covers merged) {
    Covers known = holder.covers();
    long timeline = leaf.lineage().timeline();
    int addedCount = merged.getRootEpoch() - known.getRootEpoch();
    if (addedCount == 0 || wasRemoved(holder, leaf, merged)) {
      return false;
    }
    boolean hasOnlyLegacyPurges = countAddedEpochs(known, merged, LEGACY) == addedCount;
    return (timeline == LEGACY || hasOnlyLegacyPurges)
        ? LegacyCovers.isConflict(holder, leaf, merged, hasOnlyLegacyPurges)
        : countAddedEpochs(known, merged, timeline) == 0;
  }

  /** Returns whether {@code merged} proves that a purge removed {@code leaf} of {@code holder}. */
  private static boolean wasRemoved(Document holder, Leaf leaf, Covers merged) {
    return merged.timelines().hasRemovedLife(leaf)
        || merged.removesRevision(holder.id(), leaf.revision())
        || merged.timelines().hasRemovedRevision(hashRoot(holder.id(), leaf.revision()))
        || hasNewRemovedRoot(holder, leaf, merged)
        || KeptRoots.isOriginRemoved(holder, leaf, merged)
        || KeptRoots.isLinkedToPurge(holder, leaf, merged)
        || KeptRoots.isUnlinkedRootRemoved(holder, leaf, merged);
  }

  /** A removal that {@code holder} already records has spared {@code leaf}. */
  private static boolean hasNewRemovedRoot(Document holder, Leaf leaf, Covers merged) {
    return IntStream.concat(
            leaf.getPath(Integer.MAX_VALUE).stream()
                .mapToInt(revision -> hashRoot(holder.id(), revision)),
            IntStream.of(TreeMarkers.listRootHashes(leaf.lineage().rootHash())))
        .filter(merged.timelines()::hasRemovedRoot)
        .anyMatch(hash -> !holder.covers().timelines().hasRemovedRoot(hash));
  }

  private static int countAddedEpochs(Covers known, Covers merged, long timeline) {
    return timeline == OWN
        ? countOwnEpochs(merged) - countOwnEpochs(known)
        : merged.timelines().getEpochCount(timeline) - known.timelines().getEpochCount(timeline);
  }

  private static int countOwnEpochs(Covers covers) {
    return covers.getRootEpoch() - covers.timelines().sumEpochCounts();
  }
}
