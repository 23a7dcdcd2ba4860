package io.purgedb.shard;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.UnblockedVersions;
import io.purgedb.model.Partition;
import org.jspecify.annotations.Nullable;

/** A reader's positions in a range of shards, and their text. Not thread-safe. */
public interface FeedToken {
  /**
   * Returns the text that binds a token to one history of the feed of {@code partition}, or of the
   * database if that is null. A token of another history starts from the beginning.
   */
  static String identifyHistory(DatabaseInfo database, @Nullable Partition partition) {
    long unblockedVersion = UnblockedVersions.getVersion(database, partition);
    return database.lifecycle().instanceId()
        + (unblockedVersion == 0 ? "" : ":" + unblockedVersion);
  }

  int getFirstShard();

  /** Returns the positions of the shards from {@link #getFirstShard}. */
  ShardPosition[] copyPositions();

  ShardPosition getPosition(int shard);

  void setPosition(int shard, ShardPosition position);

  /** As {@link #setPosition}, if no row lies between the two positions. The text may stay. */
  default void skipToPosition(int shard, ShardPosition position) {
    setPosition(shard, position);
  }

  /** Returns the sum of the issuers' sequences, without their incarnations. */
  long getCounterSum();

  /** Returns the text as ASCII bytes that need no escape in JSON or in a URL. */
  byte[] format();
}
