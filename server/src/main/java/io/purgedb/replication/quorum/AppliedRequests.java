package io.purgedb.replication.quorum;

import io.purgedb.model.Revision;

/**
 * The latest writes that this worker applied for a peer. Equal edits of two clients yield the same
 * revision, so only this record shows a retry that the revision is its own.
 */
final class AppliedRequests {
  /** Several seconds of a saturated worker's writes, which exceeds the duration of a retry. */
  private static final int CAPACITY = 1 << 17;

  private final long[] tags = new long[CAPACITY];
  private int nextIndex;

  static long computeTag(long requestId, Revision revision) {
    return revision.mixInto(requestId);
  }

  void addTag(long tag) {
    tags[nextIndex] = tag;
    nextIndex = (nextIndex + 1) % CAPACITY;
  }

  /** Searches from the newest tag on. */
  boolean containsTag(long tag) {
    for (int age = 1; age <= CAPACITY; age++) {
      if (tags[(nextIndex - age) & (CAPACITY - 1)] == tag) {
        return true;
      }
    }
    return false;
  }
}
