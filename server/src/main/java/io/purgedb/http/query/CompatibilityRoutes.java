package io.purgedb.http.query;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.netty.handler.codec.http.HttpMethod;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.MetadataCommand;
import io.purgedb.cluster.MetadataService;
import io.purgedb.cluster.RestoreRules;
import io.purgedb.coordinator.query.QueryService;
import io.purgedb.http.Access;
import io.purgedb.http.Json;
import io.purgedb.http.JsonWriter;
import io.purgedb.http.PartitionPaths;
import io.purgedb.http.Request;
import io.purgedb.http.Response;
import io.purgedb.http.RouteTable;
import io.purgedb.http.document.DocumentIds;
import io.purgedb.model.DatabaseException;
import io.purgedb.shard.PurgeInfo;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import tools.jackson.databind.JsonNode;

/** The small endpoints that CouchDB's clients expect, and the refusals of unsupported functions. */
public final class CompatibilityRoutes {
  private static final String PURGED_INFOS_LIMIT = RestoreRules.PURGED_INFOS_LIMIT_PROPERTY;
  private static final int DEFAULT_PURGED_INFOS_LIMIT = 1000;
  private static final int MAX_PURGE_INFO_COUNT = 10_000;
  private static final int MAX_UUID_COUNT = 1000;

  private static final List<String> FUNCTION_PATHS =
      List.of(
          "_search/{index}",
          "_show/{function}",
          "_show/{function}/{id}",
          "_list/{function}/{view}",
          "_list/{function}/{design}/{view}",
          "_update/{function}",
          "_update/{function}/{id}",
          "_rewrite",
          "_rewrite/{path}");

  private final MetadataService metadata;
  private final QueryService queries;

  public CompatibilityRoutes(MetadataService metadata, QueryService queries) {
    this.metadata = metadata;
    this.queries = queries;
  }

  public void addTo(RouteTable routes) {
    routes.add(HttpMethod.GET, "/_uuids", Access.USER, CompatibilityRoutes::generateUuids);
    for (String prefix : PartitionPaths.ENDPOINT_PREFIXES) {
      routes.add(
          HttpMethod.POST,
          prefix + "/_ensure_full_commit",
          Access.MEMBER,
          request ->
              completedFuture(
                  Response.serializeJson(
                      201,
                      Map.of(
                          "ok",
                          true,
                          "instance_start_time",
                          queries.computeInstanceStartTime(request.getDatabase())))));
    }
    routes.add(HttpMethod.GET, "/{db}/_purged_infos", Access.DATABASE_ADMIN, this::listPurgeInfos);
    addLimitRoutes(
        routes,
        "/{db}/_revs_limit",
        DatabaseInfo::revsLimit,
        (database, limit) -> new MetadataCommand.SetRevsLimit(database.id(), limit));
    addLimitRoutes(
        routes,
        "/{db}/_purged_infos_limit",
        CompatibilityRoutes::getPurgedInfosLimit,
        (database, limit) ->
            new MetadataCommand.SetDatabaseProperty(
                database.id(), PURGED_INFOS_LIMIT, limit.toString()));
    for (HttpMethod method : List.of(HttpMethod.GET, HttpMethod.POST, HttpMethod.PUT)) {
      // The status is not 501, because clients retry a 5xx.
      for (String path : FUNCTION_PATHS) {
        routes.add(
            method,
            "/{db}/_design/{name}/" + path,
            Access.MEMBER,
            request ->
                CompletableFuture.failedFuture(
                    new DatabaseException(
                        400,
                        "not_implemented",
                        "`"
                            + request.getSegments().get(3)
                            + "` is not supported. Use `_view`, `_find` or `_nouveau`.")));
      }
    }
  }

  private void addLimitRoutes(
      RouteTable routes,
      String pattern,
      Function<DatabaseInfo, Integer> getLimit,
      BiFunction<DatabaseInfo, Integer, MetadataCommand> createCommand) {
    routes.add(
        HttpMethod.GET,
        pattern,
        Access.MEMBER,
        request ->
            readLatestDatabase(request)
                .thenApply(database -> Response.serializeJson(200, getLimit.apply(database))));
    routes.add(
        HttpMethod.PUT,
        pattern,
        Access.DATABASE_ADMIN,
        request ->
            metadata
                .submit(createCommand.apply(request.getDatabase(), parseLimit(request)))
                .thenApply(_ -> Response.createOk(200)));
  }

  private CompletableFuture<DatabaseInfo> readLatestDatabase(Request request) {
    DatabaseInfo cached = request.getDatabase();
    return metadata
        .readLatest()
        .thenApply(cluster -> cluster.databases().getOrDefault(cached.name(), cached));
  }

  private static int parseLimit(Request request) {
    JsonNode limit = Json.parse(request.getBody());
    if (!limit.isInt() || limit.intValue() < 1) {
      throw DatabaseException.createBadRequest(
          "The body must be an integer from 1 to " + Integer.MAX_VALUE + ".");
    }
    return limit.intValue();
  }

  private static int getPurgedInfosLimit(DatabaseInfo database) {
    String limit = database.properties().get(PURGED_INFOS_LIMIT);
    return limit != null ? Integer.parseInt(limit) : DEFAULT_PURGED_INFOS_LIMIT;
  }

  private CompletableFuture<Response> listPurgeInfos(Request request) {
    DatabaseInfo database = request.getDatabase();
    return queries
        .readPurgeInfos(database, Math.min(getPurgedInfosLimit(database), MAX_PURGE_INFO_COUNT))
        .thenApply(CompatibilityRoutes::renderPurgeInfos);
  }

  private static Response renderPurgeInfos(List<PurgeInfo> infos) {
    JsonWriter writer = new JsonWriter().beginObject().writeName("purged_infos").beginArray();
    for (PurgeInfo info : infos) {
      writer.beginObject().writeName("id");
      if (info.id().length == 0) {
        writer.writeNull();
      } else {
        writer.writeString(info.id());
      }
      writer.writeName("revs").writeRevisions(info.revisions()).endObject();
    }
    return Response.createJson(200, writer.endArray().endObject());
  }

  private static CompletableFuture<Response> generateUuids(Request request) {
    int count = request.getParameters().getInt("count", 1, 0, MAX_UUID_COUNT);
    JsonWriter writer = new JsonWriter().beginObject().writeName("uuids").beginArray();
    for (int index = 0; index < count; index++) {
      writer.writeSafeString(DocumentIds.generate());
    }
    return completedFuture(Response.createJson(200, writer.endArray().endObject()));
  }
}
