package io.purgedb.coordinator.job;

/**
 * Identifies a job in the cluster.
 *
 * @param kind the name under which its {@link JobSource} is registered
 * @param name unique among the jobs of that kind and database
 */
public record JobId(String kind, long databaseId, String name) {}
