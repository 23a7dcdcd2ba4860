package io.purgedb.http;

import java.util.concurrent.CompletableFuture;

/** Answers the requests of one route. Thread-safe and non-blocking. */
@FunctionalInterface
public interface Handler {
  /**
   * A {@link io.purgedb.model.DatabaseException}, whether thrown or in the future, becomes its
   * error response. Any other exception is logged and answered with status 500.
   */
  CompletableFuture<Response> handle(Request request);

  /**
   * Returns a limit if this handler streams the body of {@code request} although its route does not
   * have {@link Route#streamsBody}, or else 0.
   */
  default int getMaxStreamedBytes(Request request) {
    return 0;
  }
}
