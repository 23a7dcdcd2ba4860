package io.purgedb.erasure;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.model.Partition;
import io.purgedb.rule.JsonHasher;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The partition of an order, without its name, which is part of the erased ids.
 *
 * @param hash see {@link io.purgedb.rule.Rule#partitionHash}
 * @param shardSpan the number of shards from {@code shardIndex} on that have the order's rule, or
 *     null for 1. After a reshard, the hash does not tell which of them has the partition
 */
record HashedPartition(
    long hash,
    int shardIndex,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer shardSpan) {
  HashedPartition(long hash, int shardIndex) {
    this(hash, shardIndex, null);
  }

  List<Integer> listShards() {
    return IntStream.range(shardIndex, shardIndex + Objects.requireNonNullElse(shardSpan, 1))
        .boxed()
        .toList();
  }

  HashedPartition splitShards(int factor) {
    return new HashedPartition(hash, shardIndex * factor, listShards().size() * factor);
  }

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
