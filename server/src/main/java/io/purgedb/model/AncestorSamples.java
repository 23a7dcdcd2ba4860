package io.purgedb.model;

import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;

/**
 * A sparse sample of the ancestors that stemming dropped from a leaf. It shows that a device's
 * history, which no longer attaches to the tree, belongs to this branch and not to a purged one.
 *
 * @param hashes one word for each sampled ancestor, newest first
 */
public record AncestorSamples(long[] hashes) {
  static final AncestorSamples EMPTY = new AncestorSamples(new long[0]);

  private static final int MAX_SAMPLE_COUNT = 64;

  /** Half of the history that PouchDB and CouchDB keep by default. */
  private static final int MAX_INTERVAL = 500;

  /** Samples {@code stemmed}, newest first, so that every served history includes a sample. */
  AncestorSamples addAncestors(List<Revision> stemmed, int revsLimit) {
    int interval = Math.clamp(revsLimit, 1, MAX_INTERVAL);
    LongStream added =
        stemmed.stream()
            .filter(revision -> revision.generation() % interval == 0)
            .mapToLong(revision -> revision.mixInto(0));
    return new AncestorSamples(
        LongStream.concat(added, Arrays.stream(hashes)).limit(MAX_SAMPLE_COUNT).toArray());
  }

  boolean intersectsPath(List<Revision> path) {
    long[] sorted = Arrays.stream(hashes).sorted().toArray();
    return sorted.length > 0
        && path.stream()
            .anyMatch(revision -> Arrays.binarySearch(sorted, revision.mixInto(0)) >= 0);
  }

  /** Data files hold digests, so an empty sample leaves {@code hash} unchanged. */
  long mixInto(long hash) {
    long result = hash;
    for (long sample : hashes) {
      result = Hashing.mix(result, sample);
    }
    return result;
  }
}
