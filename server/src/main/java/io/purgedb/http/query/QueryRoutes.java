package io.purgedb.http.query;

import io.netty.handler.codec.http.HttpMethod;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.query.DatabaseSummary;
import io.purgedb.coordinator.query.QueryService;
import io.purgedb.coordinator.query.SearchHits;
import io.purgedb.http.Access;
import io.purgedb.http.JsonWriter;
import io.purgedb.http.Parameters;
import io.purgedb.http.Request;
import io.purgedb.http.Response;
import io.purgedb.http.RouteTable;
import io.purgedb.model.DatabaseException;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The routes of database information, compaction, search, {@code _all_docs} and the feed. */
public final class QueryRoutes {
  private static final int DEFAULT_HIT_COUNT = 25;
  private static final int MAX_HIT_COUNT = 10_000;

  private final QueryService queries;

  public QueryRoutes(QueryService queries) {
    this.queries = queries;
  }

  public void addTo(RouteTable routes) {
    new FindRoutes(queries).addTo(routes);
    new IndexRoutes(queries).addTo(routes);
    routes.add(HttpMethod.GET, "/{db}", Access.MEMBER, this::getDatabaseInfo);
    routes.add(HttpMethod.POST, "/{db}/_compact", Access.DATABASE_ADMIN, this::startCompaction);
    for (HttpMethod method : List.of(HttpMethod.GET, HttpMethod.POST)) {
      routes.add(
          method, "/{db}/_all_docs", Access.MEMBER, new AllDocsHandler(queries, IdScope.ALL));
      routes.add(
          method, "/{db}/_design_docs", Access.MEMBER, new AllDocsHandler(queries, IdScope.DESIGN));
      routes.add(
          method, "/{db}/_local_docs", Access.MEMBER, new AllDocsHandler(queries, IdScope.LOCAL));
      routes.add(method, "/{db}/_changes", Access.MEMBER, new ChangesHandler(queries));
      routes.add(method, "/{db}/_design/{name}/_nouveau/{index}", Access.MEMBER, this::search);
    }
  }

  private CompletableFuture<Response> getDatabaseInfo(Request request) {
    DatabaseInfo database = request.getDatabase();
    return queries
        .readSummary(database)
        .thenCombine(
            queries.isCompacting(database),
            (summary, isCompacting) -> renderDatabaseInfo(database, summary, isCompacting));
  }

  private static Response renderDatabaseInfo(
      DatabaseInfo database, DatabaseSummary summary, boolean isCompacting) {
    JsonWriter writer = new JsonWriter(2048).beginObject();
    writer.writeName("db_name").writeString(database.name());
    writer.writeName("doc_count").writeNumber(summary.documentCount());
    writer.writeName("doc_del_count").writeNumber(summary.deletedCount());
    writer.writeName("update_seq").writeSafeString(summary.changeToken());
    writer.writeName("purge_seq").writeString(Long.toString(summary.purgeCount()));
    writer.writeName("compact_running").writeBoolean(isCompacting);
    writer.writeName("sizes").beginObject();
    writer.writeName("active").writeNumber(summary.liveBytes()).endObject();
    int copyCount = database.placement().getFirst().size();
    int quorum = copyCount / 2 + 1;
    writer.writeName("cluster").beginObject();
    writer.writeName("q").writeNumber(database.getShardCount());
    writer.writeName("n").writeNumber(copyCount);
    writer.writeName("w").writeNumber(quorum).writeName("r").writeNumber(quorum).endObject();
    writer.writeName("props").beginObject().endObject();
    writer.writeName("instance_start_time").writeString("0");
    return Response.createJson(200, writer.endObject());
  }

  private CompletableFuture<Response> startCompaction(Request request) {
    request.requireJsonContentType();
    return queries.startCompaction(request.getDatabase()).thenApply(_ -> Response.createOk(202));
  }

  private CompletableFuture<Response> search(Request request) {
    Parameters parameters = QueryParameters.read(request);
    QueryParameters.requireAbsent(parameters, "bookmark", "sort", "counts", "ranges");
    parameters.getChoice("include_docs", List.of("false"));
    String text = parameters.findString(parameters.findString("q") != null ? "q" : "query");
    if (text == null) {
      throw DatabaseException.createBadRequest("The parameter `q` is required.");
    }
    List<String> segments = request.getSegments();
    return queries
        .search(
            request.getDatabase(),
            "_design/" + segments.get(2),
            segments.get(4),
            text,
            parameters.getInt("limit", DEFAULT_HIT_COUNT, 0, MAX_HIT_COUNT))
        .thenApply(QueryRoutes::renderHits);
  }

  private static Response renderHits(SearchHits result) {
    JsonWriter writer = new JsonWriter(64 + 96 * result.hits().size()).beginObject();
    writer.writeName("total_hits").writeNumber(result.totalCount());
    writer.writeName("hits").beginArray();
    for (SearchHits.Hit hit : result.hits()) {
      writer.beginObject().writeName("id").writeString(hit.id());
      writer.writeName("rev").writeRevision(hit.revision()).endObject();
    }
    return Response.createJson(200, writer.endArray().endObject());
  }
}
