package io.purgedb.http.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.HttpMethod;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.MetadataCommand;
import io.purgedb.cluster.MetadataCommand.Conditional;
import io.purgedb.cluster.MetadataService;
import io.purgedb.http.Access;
import io.purgedb.http.Json;
import io.purgedb.http.JsonWriter;
import io.purgedb.http.Request;
import io.purgedb.http.Response;
import io.purgedb.http.RouteTable;
import io.purgedb.http.auth.Authenticator;
import io.purgedb.http.auth.SecurityObject;
import io.purgedb.model.DatabaseException;
import io.purgedb.pipeline.EditPipeline;
import io.purgedb.users.UserDocuments;
import java.util.concurrent.CompletableFuture;
import tools.jackson.databind.JsonNode;

/** Registers the routes of this package, and serves {@code /{db}/_security}. */
public final class SecurityRoutes {
  private final MetadataService metadata;
  private final EditPipeline pipeline;
  private final Authenticator authenticator;

  public SecurityRoutes(
      MetadataService metadata, EditPipeline pipeline, Authenticator authenticator) {
    this.metadata = metadata;
    this.pipeline = pipeline;
    this.authenticator = authenticator;
  }

  public void addTo(RouteTable routes) {
    routes.add(HttpMethod.GET, "/{db}/_security", Access.MEMBER, SecurityRoutes::getSecurity);
    routes.add(HttpMethod.PUT, "/{db}/_security", Access.DATABASE_ADMIN, this::putSecurity);
    new SessionRoutes(authenticator).addTo(routes);
    new OwnUserRoutes(metadata, pipeline, authenticator).addTo(routes);
  }

  private static CompletableFuture<Response> getSecurity(Request request) {
    byte[] json = SecurityObject.getJson(request.getDatabase()).getBytes(UTF_8);
    return CompletableFuture.completedFuture(
        Response.createJson(200, new JsonWriter().writeRawValue(json)));
  }

  private CompletableFuture<Response> putSecurity(Request request) {
    DatabaseInfo database = request.getDatabase();
    if (database.name().equals(UserDocuments.DATABASE_NAME)) {
      throw DatabaseException.createForbidden("The security object of _users cannot be changed.");
    }
    request.requireUtf8Charset();
    JsonNode object = Json.parse(request.getBody());
    if (!object.isObject()) {
      throw DatabaseException.createBadRequest("Request body must be a JSON object");
    }
    SecurityObject.checkMembers(object, database);
    String json = new String(Json.serialize(object), UTF_8);
    // Serialization can extend a number beyond the parser's limit, so the stored text is validated.
    SecurityObject _ = SecurityObject.parse(Json.parse(json.getBytes(UTF_8)));
    MetadataCommand change =
        new MetadataCommand.SetDatabaseProperty(database.id(), SecurityObject.PROPERTY_NAME, json);
    // An empty object grants nothing, and an admin's concurrent changes must not block it.
    return metadata
        .submit(object.isEmpty() ? new Conditional(Conditional.ANY_VERSION, change) : change)
        .thenApply(_ -> Response.createOk(200));
  }
}
