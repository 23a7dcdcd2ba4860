package io.purgedb.coordinator.query;

/**
 * The totals of a database over one current copy of each shard.
 *
 * @param changeToken the head of the change feed; ASCII that needs no escaping
 * @param purgeCount the records that the answering copies have ever added to their purge logs
 * @param liveBytes the bytes that compaction would keep
 */
public record DatabaseSummary(
    long documentCount, long deletedCount, byte[] changeToken, long purgeCount, long liveBytes) {}
