package io.purgedb.runtime.scheduler;

/**
 * The totals of one work class on one event loop.
 *
 * @param taskCount the tasks that were queued and have started
 * @param runNanos the elapsed time of the class's work, whether it was queued or not
 */
public record WorkStatistics(long taskCount, long queueDelayNanos, long runNanos) {}
