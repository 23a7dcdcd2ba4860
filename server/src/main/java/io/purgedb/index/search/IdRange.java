package io.purgedb.index.search;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A range of document ids in UTF-8 byte order. The start is the bound at which the scan begins, so
 * it is the upper bound if {@code isDescending}. A null bound is open.
 *
 * @param isLocal selects the ids that start with {@code _local/} instead of all other ids
 * @param scope bounds the ids that a scan counts, or is null for all ids that {@code isLocal}
 *     selects
 */
public record IdRange(
    byte @Nullable [] startId,
    boolean isStartInclusive,
    byte @Nullable [] endId,
    boolean isEndInclusive,
    boolean isDescending,
    boolean isLocal,
    @Nullable Scope scope) {
  /** The ids between two bounds, neither of which is the id of a document. */
  public record Scope(byte[] lowerId, byte[] upperId) {
    /** Returns {@code id}, or the nearer bound if it is outside this scope. */
    public byte[] clampId(byte[] id) {
      if (Arrays.compareUnsigned(id, lowerId) < 0) {
        return lowerId;
      }
      return Arrays.compareUnsigned(id, upperId) > 0 ? upperId : id;
    }
  }

  /** Every id but the local ones, ascending. */
  public static final IdRange ALL = new IdRange(null, true, null, true, false, false);

  public IdRange(
      byte @Nullable [] startId,
      boolean isStartInclusive,
      byte @Nullable [] endId,
      boolean isEndInclusive,
      boolean isDescending,
      boolean isLocal) {
    this(startId, isStartInclusive, endId, isEndInclusive, isDescending, isLocal, null);
  }

  /**
   * Returns the part of this range in {@code newScope}, which is among the local ids or the others.
   */
  public IdRange restrictToScope(Scope newScope, boolean isLocalScope) {
    byte[] firstId = isDescending ? newScope.upperId : newScope.lowerId;
    byte[] lastId = isDescending ? newScope.lowerId : newScope.upperId;
    return new IdRange(
        startId == null ? firstId : newScope.clampId(startId),
        isStartInclusive,
        endId == null ? lastId : newScope.clampId(endId),
        isEndInclusive,
        isDescending,
        isLocalScope,
        newScope);
  }

  /** Returns the part of this range that follows {@code lastId} in scan order. */
  public IdRange resumeAfter(byte[] lastId) {
    return new IdRange(lastId, false, endId, isEndInclusive, isDescending, isLocal, scope);
  }
}
