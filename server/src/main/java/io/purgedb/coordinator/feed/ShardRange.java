package io.purgedb.coordinator.feed;

import io.purgedb.cluster.DatabaseInfo;
import java.util.BitSet;

/** The part {@code index} of a database's shards, which are divided into {@code count} parts. */
public record ShardRange(int index, int count) {
  public static final ShardRange ALL = new ShardRange(0, 1);

  /** After a reshard to fewer shards, the result may be empty. */
  public BitSet listShards(DatabaseInfo database) {
    long shardCount = database.getShardCount();
    BitSet shards = new BitSet();
    shards.set((int) (shardCount * index / count), (int) (shardCount * (index + 1) / count));
    return shards;
  }
}
