package io.purgedb.shard;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.model.Partition;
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
public record ShardQuery<Q, R>(
    DatabaseInfo database,
    ShardMethod<Q, R> method,
    BitSet shards,
    Function<BitSet, Q> createParameters,
    IntUnaryOperator getPreferredCopy) {
  public static final int ANY_COPY = -1;

  /** The {@code result} of one node for {@code shards}. */
  public record Answer<R>(BitSet shards, R result) {}

  public ShardQuery(
      DatabaseInfo database,
      ShardMethod<Q, R> method,
      BitSet shards,
      Function<BitSet, Q> createParameters) {
    this(database, method, shards, createParameters, _ -> ANY_COPY);
  }

  public static BitSet getShardOf(DatabaseInfo database, Partition partition) {
    BitSet shards = new BitSet();
    shards.set(database.getShard(database.computeKey(partition.getLowerBound())).index());
    return shards;
  }

  public static BitSet getAllShards(DatabaseInfo database) {
    BitSet shards = new BitSet(database.getShardCount());
    shards.set(0, database.getShardCount());
    return shards;
  }
}
