package io.purgedb.index.search;

import org.jspecify.annotations.Nullable;

/**
 * A range of document ids in UTF-8 byte order. The start is the bound at which the scan begins, so
 * it is the upper bound if {@code isDescending}. A null bound is open.
 *
 * @param isLocal selects the ids that start with {@code _local/} instead of all other ids
 */
public record IdRange(
    byte @Nullable [] startId,
    boolean isStartInclusive,
    byte @Nullable [] endId,
    boolean isEndInclusive,
    boolean isDescending,
    boolean isLocal) {
  /** Every id but the local ones, ascending. */
  public static final IdRange ALL = new IdRange(null, true, null, true, false, false);

  /** Returns the part of this range that follows {@code lastId} in scan order. */
  public IdRange resumeAfter(byte[] lastId) {
    return new IdRange(lastId, false, endId, isEndInclusive, isDescending, isLocal);
  }
}
