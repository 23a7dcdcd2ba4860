package io.purgedb.admin;

import org.jspecify.annotations.Nullable;

/**
 * One consumer's checkpoint in the purge log of one copy.
 *
 * @param node the node that holds the log
 * @param consumerNode the node of a {@code peer/} consumer, or null
 * @param lag the number of retained purge records after the checkpoint
 * @param ageSeconds the time since the checkpoint last advanced
 * @param stalledSeconds how long it has pinned records without advancing
 */
public record CheckpointReport(
    String database,
    int shard,
    int node,
    String consumer,
    @Nullable Integer consumerNode,
    State state,
    long sequence,
    long lag,
    long pinnedBytes,
    long ageSeconds,
    long stalledSeconds) {

  /** Whether the consumer has applied the whole log, pins a part of it, or must reseed. */
  public enum State {
    CURRENT,
    LAGGING,
    EXPIRED
  }
}
