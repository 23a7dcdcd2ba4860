package io.purgedb.runtime.scheduler;

import org.jspecify.annotations.Nullable;

/**
 * The requests of one user to one database or partition, which get a fair share of a node's
 * resources.
 *
 * @param userName null for anonymous requests
 * @param databaseName empty for a route without a database
 * @param partition null unless the request names a partition, or a document in one
 */
public record Tenant(@Nullable String userName, String databaseName, @Nullable String partition) {
  public Tenant(@Nullable String userName, String databaseName) {
    this(userName, databaseName, null);
  }
}
