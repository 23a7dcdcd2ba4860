package io.purgedb.model;

/**
 * The fields of a leaf that only formats 1 to 4 assigned.
 *
 * @param fences orders the revisions relative to the suppression entries of those formats
 * @param sparedGeneration with {@code sparedDigest}, a field of format 4 that only the stored
 *     digest needs; 0 if it is absent. The next edit removes it
 */
public record LegacyLeafFields(FenceHistory fences, int sparedGeneration, long sparedDigest) {
  /** The value in a tree that was created in format 5 or later. */
  static final LegacyLeafFields ABSENT = new LegacyLeafFields(FenceHistory.AFTER_UPGRADE, 0, 0);

  /** The value in an older leaf that stored none of the fields. */
  static final LegacyLeafFields ZERO = new LegacyLeafFields(FenceHistory.EMPTY, 0, 0);

  /**
   * Returns the fields of the leaf that {@code mutation} adds. Ancestors that it adds to a stored
   * history may have preceded every order.
   *
   * @param base the newest revision of the mutation's path that {@code baseLeaf} contains
   */
  static LegacyLeafFields computeForBranch(
      Mutation.AddLeaf mutation, Leaf baseLeaf, Revision base) {
    int oldestGeneration = baseLeaf.getOldestGeneration();
    FenceHistory fences =
        mutation.path().getLast().generation() < oldestGeneration
            ? baseLeaf.fences().dropGenerationsBelow(oldestGeneration)
            : baseLeaf.fences();
    return ABSENT.withFences(
        base.equals(mutation.path().getFirst())
            ? fences
            : fences.createBranch(base.generation() + 1));
  }

  LegacyLeafFields withFences(FenceHistory newFences) {
    return newFences.equals(fences)
        ? this
        : new LegacyLeafFields(newFences, sparedGeneration, sparedDigest);
  }

  long mixSparedAncestor(long hash) {
    return sparedGeneration == 0
        ? hash
        : Hashing.mix(Hashing.mix(hash, sparedGeneration), sparedDigest);
  }
}
