package io.purgedb.shard;

/** A reader's positions in a range of shards, and their text. Not thread-safe. */
public interface FeedToken {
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
