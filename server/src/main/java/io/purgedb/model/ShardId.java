package io.purgedb.model;

/** Identifies one shard of one database. */
public record ShardId(long databaseId, int index) implements Comparable<ShardId> {
  /** Returns the worker that owns this shard on every node. */
  public int getWorkerIndex(int workerCount) {
    return Math.floorMod(databaseId + index, workerCount);
  }

  @Override
  public int compareTo(ShardId other) {
    int order = Long.compare(databaseId, other.databaseId);
    return order != 0 ? order : Integer.compare(index, other.index);
  }

  @Override
  public String toString() {
    return databaseId + "." + index;
  }
}
