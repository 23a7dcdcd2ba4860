package io.purgedb.model;

import java.util.Arrays;
import java.util.Comparator;

/**
 * The facts about a leaf's ancestry that its history does not show. A descendant inherits them.
 *
 * @param timeline the one of the {@link Timelines} on which the tree was created
 * @param legacyFields see {@link LegacyLeafFields}
 * @param rootHash the {@link Timelines#hashRoot} of a tree that arrived by replication, the origin
 *     of one of the {@link KeptRoots}, one of the {@link TreeMarkers}, or else 0
 */
public record Lineage(
    long timeline,
    ForkState fork,
    AncestorSamples samples,
    LegacyLeafFields legacyFields,
    int rootHash) {
  /** The lineage of a tree that this database created, while it has nothing else to record. */
  static final Lineage OWN =
      new Lineage(Timelines.OWN, ForkState.SEEN, AncestorSamples.EMPTY, LegacyLeafFields.ABSENT, 0);

  /** The lineage of a leaf whose record has no optional field. */
  static final Lineage LEGACY =
      new Lineage(
          Timelines.LEGACY, ForkState.SEEN, AncestorSamples.EMPTY, LegacyLeafFields.ZERO, 0);

  /** Compares the components that {@link #merge} takes from the preferred instance. */
  static final Comparator<Lineage> PREFERENCE_ORDER =
      Comparator.<Lineage, long[]>comparing(lineage -> lineage.samples.hashes(), Arrays::compare)
          .thenComparing(lineage -> lineage.samples.sharedHashes(), Arrays::compare)
          .thenComparingInt(lineage -> lineage.legacyFields.sparedGeneration())
          .thenComparingLong(lineage -> lineage.legacyFields.sparedDigest())
          .thenComparingLong(Lineage::timeline)
          .thenComparingInt(lineage -> lineage.fork.gapCount())
          .thenComparingInt(lineage -> -lineage.fork.provenGeneration())
          .thenComparingLong(lineage -> Integer.toUnsignedLong(lineage.rootHash));

  /** Merges the lineage of another instance of the revision into this, the preferred one. */
  Lineage merge(Lineage other) {
    return equals(other)
        ? this
        : new Lineage(
            timeline,
            fork.merge(other.fork),
            samples,
            legacyFields.withFences(legacyFields.fences().merge(other.legacyFields.fences())),
            rootHash);
  }

  /** Returns the root hash of a replicated or kept tree, or else 0. */
  int getImportedRootHash() {
    return TreeMarkers.isMarker(rootHash) ? 0 : rootHash;
  }

  Lineage withTimeline(long newTimeline) {
    return new Lineage(newTimeline, fork, samples, legacyFields, rootHash);
  }

  Lineage withRootHash(int newHash) {
    return newHash == rootHash ? this : new Lineage(timeline, fork, samples, legacyFields, newHash);
  }

  Lineage withFork(ForkState newFork) {
    return newFork.equals(fork)
        ? this
        : new Lineage(timeline, newFork, samples, legacyFields, rootHash);
  }

  Lineage withSamples(AncestorSamples newSamples) {
    return new Lineage(timeline, fork, newSamples, legacyFields, rootHash);
  }

  Lineage withLegacyFields(LegacyLeafFields newFields) {
    return newFields.equals(legacyFields)
        ? this
        : new Lineage(timeline, fork, samples, newFields, rootHash);
  }

  /** Data files hold digests, so the components that format 4 lacks count only if they are set. */
  long mixInto(long hash) {
    long result =
        legacyFields.mixSparedAncestor(
            samples.mixInto(rootHash == 0 ? hash : Hashing.mix(hash, rootHash)));
    return fork.mixInto(timeline == Timelines.LEGACY ? result : Hashing.mix(result, timeline));
  }
}
