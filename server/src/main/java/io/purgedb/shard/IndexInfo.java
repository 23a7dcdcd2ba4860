package io.purgedb.shard;

/**
 * The size and progress of an index, in one copy of each of a set of shards.
 *
 * @param isBuilding whether one of these copies cannot answer queries yet
 */
public record IndexInfo(long documentCount, long diskSizeBytes, boolean isBuilding) {
  public static final IndexInfo EMPTY = new IndexInfo(0, 0, false);

  public IndexInfo addInfo(IndexInfo other) {
    return new IndexInfo(
        documentCount + other.documentCount,
        diskSizeBytes + other.diskSizeBytes,
        isBuilding || other.isBuilding);
  }
}
