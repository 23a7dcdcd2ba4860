package io.purgedb.runtime.scheduler;

import org.jspecify.annotations.Nullable;

/**
 * The requests of one user to one database, which get a fair share of a node's resources.
 *
 * @param userName null for anonymous requests
 * @param databaseName empty for a route without a database
 */
public record Tenant(@Nullable String userName, String databaseName) {}
