package io.purgedb.http;

import io.purgedb.model.DatabaseException;
import java.util.Set;

/** Setup scripts create {@code _replicator}, so it may exist, but a job in it would never run. */
final class ReplicationJobs {
  private static final Set<String> WRITE_ROUTES =
      Set.of("POST /{db}", "PUT /{db}/{id}", "POST /{db}/_bulk_docs");

  private ReplicationJobs() {}

  /** Throws status 400 if {@code request} would store a job. */
  static void refuseJob(Route route, Request request) {
    if (request.database != null
        && request.database.name().equals("_replicator")
        && WRITE_ROUTES.contains(route.method() + " " + route.pattern())) {
      throw new DatabaseException(
          400,
          "not_implemented",
          "PurgeDB runs no replication jobs. Define the job in CouchDB or PouchDB.");
    }
  }
}
