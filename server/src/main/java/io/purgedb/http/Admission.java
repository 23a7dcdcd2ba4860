package io.purgedb.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.purgedb.cluster.MetadataService;
import io.purgedb.http.auth.Authenticator;
import io.purgedb.model.DatabaseException;
import java.util.concurrent.CompletableFuture;

/** Authorizes a request and resolves its database, before the body is read. Thread-safe. */
final class Admission {
  private static final CompletableFuture<Void> ADMITTED = CompletableFuture.completedFuture(null);

  private final Authenticator authenticator;
  private final MetadataService metadata;

  Admission(Authenticator authenticator, MetadataService metadata) {
    this.authenticator = authenticator;
    this.metadata = metadata;
  }

  /** The future is already complete if the credentials and the database are cached. */
  CompletableFuture<Void> admit(Route route, Request request) {
    // The only account is the server administrator, who has every access level.
    CompletableFuture<Void> authorization =
        route.access() == Access.PUBLIC
            ? ADMITTED
            : authenticator.authenticate(request.findHeader(HttpHeaderNames.AUTHORIZATION));
    return route.needsDatabase()
        ? authorization.thenCompose(_ -> resolveDatabase(request))
        : authorization;
  }

  private CompletableFuture<Void> resolveDatabase(Request request) {
    String name = request.getSegments().getFirst();
    request.database = metadata.getCurrent().databases().get(name);
    if (request.database != null) {
      return ADMITTED;
    }
    return metadata
        .readLatest()
        .thenAccept(
            latest -> {
              request.database = latest.databases().get(name);
              if (request.database == null) {
                throw DatabaseException.createNotFound("Database does not exist.");
              }
            });
  }
}
