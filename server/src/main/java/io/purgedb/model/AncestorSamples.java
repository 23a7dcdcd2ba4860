package io.purgedb.model;

import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;

/**
 * A sparse sample of the ancestors that stemming dropped from a leaf. It shows that a device's
 * history, which no longer attaches to the tree, belongs to this branch and not to a purged one.
 *
 * @param hashes one word for each sampled ancestor, newest first
 * @param sharedHashes likewise, for the ancestors that it shares with another or a purged branch
 */
public record AncestorSamples(long[] hashes, long[] sharedHashes) {
  static final AncestorSamples EMPTY = new AncestorSamples(new long[0], new long[0]);

  private static final int MAX_SAMPLE_COUNT = 64;
  private static final int MAX_SHARED_COUNT = 1000;

  /** Half of the history that PouchDB and CouchDB keep by default. */
  private static final int MAX_INTERVAL = 500;

  boolean isEmpty() {
    return hashes.length == 0 && sharedHashes.length == 0;
  }

  /**
   * Samples {@code stemmed}, newest first, so that every served history includes a sample.
   *
   * @param shared the elements of {@code stemmed} that are covered, or ancestors of another leaf
   * @param coverCount the document's number of exact covers, each of which permits one more sample
   */
  AncestorSamples addAncestors(
      List<Revision> stemmed, List<Revision> shared, int revsLimit, int coverCount) {
    int interval = Math.clamp(revsLimit, 1, MAX_INTERVAL);
    List<Revision> periodic =
        stemmed.stream().filter(revision -> revision.generation() % interval == 0).toList();
    return new AncestorSamples(
        prependHashes(periodic, hashes, MAX_SAMPLE_COUNT),
        prependHashes(
            shared, sharedHashes, Math.min(MAX_SAMPLE_COUNT + coverCount, MAX_SHARED_COUNT)));
  }

  private static long[] prependHashes(List<Revision> revisions, long[] stored, int maxCount) {
    LongStream added = revisions.stream().mapToLong(revision -> revision.mixInto(0));
    return LongStream.concat(added, Arrays.stream(stored)).limit(maxCount).toArray();
  }

  /** Returns the index of the first sampled revision of {@code path}, or else its size. */
  int findFirstIndex(List<Revision> path) {
    long[] sorted =
        LongStream.concat(Arrays.stream(hashes), Arrays.stream(sharedHashes)).sorted().toArray();
    int index = isEmpty() ? path.size() : 0;
    while (index < path.size() && Arrays.binarySearch(sorted, path.get(index).mixInto(0)) < 0) {
      index++;
    }
    return index;
  }

  /** Data files hold digests, so an empty sample leaves {@code hash} unchanged. */
  long mixInto(long hash) {
    long result = hash;
    for (long sample : hashes) {
      result = Hashing.mix(result, sample);
    }
    for (long sample : sharedHashes) {
      result = Hashing.mix(result, ~sample);
    }
    return result;
  }
}
