package io.purgedb.http.erasure;

import io.netty.handler.codec.http.HttpMethod;
import io.purgedb.cluster.ClusterMetadata;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.MetadataCommand;
import io.purgedb.cluster.MetadataService;
import io.purgedb.http.Access;
import io.purgedb.http.Parameters;
import io.purgedb.http.Request;
import io.purgedb.http.Response;
import io.purgedb.http.RouteTable;
import io.purgedb.model.DatabaseException;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Records the finished backups, and reports their age and the legal holds of all databases. */
public final class ComplianceRoutes {
  // Database properties with the epoch second at which the last finished file was started.
  private static final String BACKUP_PROPERTY = "_last_backup";
  private static final String REGISTRY_EXPORT_PROPERTY = "_last_registry_export";

  private final MetadataService metadata;

  public ComplianceRoutes(MetadataService metadata) {
    this.metadata = metadata;
  }

  public void addTo(RouteTable routes) {
    routes.add(HttpMethod.PUT, "/{db}/_backup/completion", Access.BACKUP, this::recordBackup);
    new RepositoryRoutes(metadata).addTo(routes);
    routes.add(
        HttpMethod.GET,
        "/_cluster/compliance",
        Access.SERVER_ADMIN,
        request ->
            metadata
                .readLatest()
                .thenApplyAsync(ComplianceRoutes::createReport, request.getLoop()));
  }

  private CompletableFuture<Response> recordBackup(Request request) {
    Parameters parameters = request.getParameters();
    long databaseId = request.getDatabase().id();
    if (parameters.getLong("id", 0, 0, Long.MAX_VALUE) != databaseId) {
      throw DatabaseException.createNotFound("The database was deleted or replaced.");
    }
    MetadataCommand change =
        new MetadataCommand.SetDatabaseProperty(
            databaseId,
            parameters.getBoolean("registry", false) ? REGISTRY_EXPORT_PROPERTY : BACKUP_PROPERTY,
            RepositoryRoutes.parseTime(request));
    return metadata
        .submit(new MetadataCommand.Conditional(MetadataCommand.Conditional.ANY_VERSION, change))
        .thenApply(_ -> Response.createOk(200));
  }

  private static Response createReport(ClusterMetadata state) {
    List<ObjectNode> databases =
        state.databases().values().stream()
            .filter(database -> database.getState().isServing())
            .map(ComplianceRoutes::describeDatabase)
            .toList();
    return Response.serializeJson(200, Map.of("databases", databases));
  }

  private static ObjectNode describeDatabase(DatabaseInfo database) {
    return JsonNodeFactory.instance
        .objectNode()
        .put("name", database.name())
        .putPOJO("legal_holds", LegalHoldRoutes.describeHolds(database))
        .put("backup_age_seconds", findAgeSeconds(database, BACKUP_PROPERTY))
        .put(
            "registry_age_seconds",
            findAgeSeconds(database, BACKUP_PROPERTY, REGISTRY_EXPORT_PROPERTY));
  }

  private static @Nullable Long findAgeSeconds(DatabaseInfo database, String... propertyNames) {
    return Stream.of(propertyNames)
        .map(database.properties()::get)
        .filter(Objects::nonNull)
        .map(second -> Math.max(0, Instant.now().getEpochSecond() - Long.parseLong(second)))
        .min(Comparator.naturalOrder())
        .orElse(null);
  }
}
