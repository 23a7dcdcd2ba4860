package io.purgedb.replication.sync;

import io.purgedb.model.ShardId;

/** Relates the change sequences of the copies of a shard, so that a feed can switch copies. */
public interface ChangeCursors {
  /**
   * Returns, for each copy index, the sequence of that copy through which the local copy has
   * applied its changes. The local copy's own element is its update sequence.
   */
  long[] getPeerCursors(ShardId shard);

  /**
   * Returns the position from which a reader must resume on the local copy, given a sequence that a
   * copy with the same index issued earlier, possibly from a disk that was since lost.
   */
  long clampSequence(ShardId shard, long sequence);
}
