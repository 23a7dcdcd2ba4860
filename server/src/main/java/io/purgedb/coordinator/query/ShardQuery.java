package io.purgedb.coordinator.query;

import io.purgedb.cluster.DatabaseInfo;
import java.util.BitSet;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;

/**
 * A query that one copy of each of {@code shards} must answer. Its functions run on several event
 * loops, possibly after the query has completed, so they must read immutable state only.
 *
 * @param createParameters returns the parameters for the shards of one message
 * @param getPreferredCopy maps a shard index to the copy index to ask first, or to {@link
 *     #ANY_COPY}
 */
record ShardQuery<Q, R>(
    DatabaseInfo database,
    ShardMethod<Q, R> method,
    BitSet shards,
    Function<BitSet, Q> createParameters,
    IntUnaryOperator getPreferredCopy) {
  static final int ANY_COPY = -1;

  /** The {@code result} of one node for {@code shards}. */
  record Answer<R>(BitSet shards, R result) {}

  ShardQuery(
      DatabaseInfo database,
      ShardMethod<Q, R> method,
      BitSet shards,
      Function<BitSet, Q> createParameters) {
    this(database, method, shards, createParameters, _ -> ANY_COPY);
  }

  static BitSet getAllShards(DatabaseInfo database) {
    BitSet shards = new BitSet(database.getShardCount());
    shards.set(0, database.getShardCount());
    return shards;
  }
}
