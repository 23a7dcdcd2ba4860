package io.purgedb.http.query;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.netty.handler.codec.http.HttpMethod;
import io.purgedb.cluster.ClusterMetadata;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.query.DatabaseSummary;
import io.purgedb.coordinator.query.QueryService;
import io.purgedb.http.Access;
import io.purgedb.http.JsonWriter;
import io.purgedb.http.PartitionPaths;
import io.purgedb.http.Request;
import io.purgedb.http.Response;
import io.purgedb.http.RouteTable;
import io.purgedb.http.ServerRoutes;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Partition;
import io.purgedb.shard.PartitionToken;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import tools.jackson.databind.JsonNode;

/** The counts, sequences and settings of a partition, of one database or of several. */
final class DatabaseInfoRoutes {
  /** CouchDB's default of {@code max_db_number_for_dbs_info_req}. */
  private static final int MAX_KEY_COUNT = 100;

  private final QueryService queries;

  DatabaseInfoRoutes(QueryService queries) {
    this.queries = queries;
  }

  void addTo(RouteTable routes) {
    routes.add(HttpMethod.GET, "/{db}", Access.MEMBER, this::getDatabaseInfo);
    routes.add(HttpMethod.GET, PartitionPaths.PREFIX, Access.MEMBER, this::getPartitionInfo);
    routes.add(
        HttpMethod.GET,
        "/_dbs_info",
        Access.SERVER_ADMIN,
        request -> listInfos(ServerRoutes.parseNameRange(request.getParameters())));
    routes.add(HttpMethod.POST, "/_dbs_info", Access.SERVER_ADMIN, this::listInfosByKeys);
  }

  private CompletableFuture<Response> getDatabaseInfo(Request request) {
    return writeInfo(new JsonWriter(2048), request.getDatabase())
        .thenApply(writer -> Response.createJson(200, writer));
  }

  private CompletableFuture<Response> getPartitionInfo(Request request) {
    DatabaseInfo database = request.getDatabase();
    Partition partition = Objects.requireNonNull(PartitionScope.findPartition(request));
    return queries
        .readPartitionSummary(database, partition)
        .thenApply(
            summary -> {
              JsonWriter writer = new JsonWriter().beginObject();
              writer.writeName("db_name").writeString(database.name());
              writer.writeName("partition").writeString(partition.name());
              writer.writeName("doc_count").writeNumber(summary.documentCount());
              writer.writeName("doc_del_count").writeNumber(summary.deletedCount());
              writer
                  .writeName("update_seq")
                  .writeSafeString(
                      new PartitionToken(database, partition, summary.head()).format());
              writer.writeName("sizes").beginObject();
              writer.writeName("active").writeNumber(summary.sizeBytes()).endObject();
              writer
                  .writeName("instance_start_time")
                  .writeString(queries.computeInstanceStartTime(database));
              return Response.createJson(200, writer.endObject());
            });
  }

  private CompletableFuture<Response> listInfosByKeys(Request request) {
    JsonNode keys = request.parseJsonObject().path("keys");
    if (!keys.isArray()
        || keys.size() > MAX_KEY_COUNT
        || !keys.valueStream().allMatch(JsonNode::isString)) {
      throw DatabaseException.createBadRequest(
          "`keys` must be an array of at most " + MAX_KEY_COUNT + " database names.");
    }
    return listInfos(_ -> keys.valueStream().map(JsonNode::stringValue).toList());
  }

  /** Reads one database at a time, because each needs a barrier on all its shards. */
  private CompletableFuture<Response> listInfos(
      Function<ClusterMetadata, List<String>> selectNames) {
    return queries
        .getMetadata()
        .readLatest()
        .thenCompose(
            cluster -> {
              CompletableFuture<JsonWriter> rows =
                  completedFuture(new JsonWriter(2048).beginArray());
              for (String name : selectNames.apply(cluster)) {
                rows = rows.thenCompose(writer -> writeRow(writer, cluster, name));
              }
              return rows;
            })
        .thenApply(writer -> Response.createJson(200, writer.endArray()));
  }

  private CompletableFuture<JsonWriter> writeRow(
      JsonWriter writer, ClusterMetadata cluster, String name) {
    writer.beginObject().writeName("key").writeString(name);
    DatabaseInfo database = cluster.databases().get(name);
    return database == null || !database.getState().isServing()
        ? completedFuture(writer.writeName("error").writeString("not_found").endObject())
        : writeInfo(writer.writeName("info"), database).thenApply(JsonWriter::endObject);
  }

  private CompletableFuture<JsonWriter> writeInfo(JsonWriter writer, DatabaseInfo database) {
    return queries
        .readVisibleSummary(database)
        .thenCombine(
            queries.isCompacting(database),
            (summary, isCompacting) -> writeSummary(writer, database, summary, isCompacting));
  }

  private JsonWriter writeSummary(
      JsonWriter writer, DatabaseInfo database, DatabaseSummary summary, boolean isCompacting) {
    writer.beginObject();
    writer.writeName("db_name").writeString(database.name());
    writer.writeName("doc_count").writeNumber(summary.documentCount());
    writer.writeName("doc_del_count").writeNumber(summary.deletedCount());
    writer.writeName("update_seq").writeSafeString(summary.changeToken());
    writer.writeName("purge_seq").writeString(summary.purgeToken());
    writer.writeName("compact_running").writeBoolean(isCompacting);
    writer.writeName("sizes").beginObject();
    writer.writeName("active").writeNumber(summary.liveBytes()).endObject();
    int copyCount = database.placement().getFirst().size();
    int quorum = copyCount / 2 + 1;
    writer.writeName("cluster").beginObject();
    writer.writeName("q").writeNumber(database.getShardCount());
    writer.writeName("n").writeNumber(copyCount);
    writer.writeName("w").writeNumber(quorum).writeName("r").writeNumber(quorum).endObject();
    writer.writeName("props").beginObject();
    if (database.isPartitioned()) {
      writer.writeName("partitioned").writeBoolean(true);
    }
    writer.endObject();
    writer.writeName("instance_start_time").writeString(queries.computeInstanceStartTime(database));
    return writer.endObject();
  }
}
