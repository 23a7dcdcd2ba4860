package io.purgedb.admin;

import org.jspecify.annotations.Nullable;

/** Selects the checkpoints that equal each non-null component; see {@link CheckpointReport}. */
public record CheckpointFilter(
    @Nullable String database,
    @Nullable Integer shard,
    @Nullable Integer node,
    @Nullable String consumer,
    @Nullable Integer consumerNode) {

  boolean matches(CheckpointReport checkpoint) {
    return (database == null || database.equals(checkpoint.database()))
        && (shard == null || shard == checkpoint.shard())
        && (node == null || node == checkpoint.node())
        && (consumer == null || consumer.equals(checkpoint.consumer()))
        && (consumerNode == null || consumerNode.equals(checkpoint.consumerNode()));
  }
}
