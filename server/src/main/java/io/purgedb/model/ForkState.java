package io.purgedb.model;

/**
 * What is known about the fork of a leaf from the other branches. See {@link AncestryBound}.
 *
 * @param isUnseen whether the leaf may itself be a stemmed ancestor of another, or a purged, branch
 * @param isStemmedBySender whether the branch arrived with a history that was cut at the revs limit
 * @param provenGeneration the generation of an ancestor that is in no history gap, or 0
 * @param gapCount the number of gaps above that ancestor when it was a leaf. Gaps only accumulate,
 *     so the proof holds while their number is the same
 */
public record ForkState(
    boolean isUnseen, boolean isStemmedBySender, int provenGeneration, int gapCount) {
  static final ForkState SEEN = new ForkState(false, false, 0, 0);

  ForkState withUnseen(boolean newIsUnseen) {
    return newIsUnseen == isUnseen
        ? this
        : new ForkState(newIsUnseen, isStemmedBySender, provenGeneration, gapCount);
  }

  ForkState withProof(int generation, int newGapCount) {
    return new ForkState(
        isUnseen, isStemmedBySender, newGapCount == 0 ? 0 : generation, newGapCount);
  }

  /** Returns this proof with the flags of both states. */
  ForkState merge(ForkState other) {
    return new ForkState(
        isUnseen || other.isUnseen,
        isStemmedBySender || other.isStemmedBySender,
        provenGeneration,
        gapCount);
  }

  long mixInto(long hash) {
    return equals(SEEN)
        ? hash
        : Hashing.mix(
            Hashing.mix(hash, (isUnseen ? 1 : 0) | (isStemmedBySender ? 2 : 0)),
            Covers.toPosition(gapCount, provenGeneration));
  }
}
