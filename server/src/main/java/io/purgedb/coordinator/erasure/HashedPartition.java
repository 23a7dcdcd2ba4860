package io.purgedb.coordinator.erasure;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.model.Partition;
import io.purgedb.rule.JsonHasher;
import org.jspecify.annotations.Nullable;

/**
 * The partition of an order, without its name, which is part of the erased ids.
 *
 * @param hash see {@link io.purgedb.rule.Rule#partitionHash}
 */
record HashedPartition(long hash, int shardIndex) {
  static @Nullable HashedPartition fromPartition(
      DatabaseInfo database, @Nullable Partition partition) {
    if (partition == null) {
      return null;
    }
    byte[] idPrefix = partition.getLowerBound();
    return new HashedPartition(
        new JsonHasher(database.hashKey()).hashPartition(idPrefix),
        database.getShard(database.computeKey(idPrefix)).index());
  }
}
