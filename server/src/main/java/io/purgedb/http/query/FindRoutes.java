package io.purgedb.http.query;

import io.netty.handler.codec.http.HttpMethod;
import io.purgedb.cluster.IndexDefinition;
import io.purgedb.coordinator.design.JsonViews;
import io.purgedb.coordinator.find.FindReader;
import io.purgedb.coordinator.find.FindRequest;
import io.purgedb.coordinator.query.QueryService;
import io.purgedb.http.Access;
import io.purgedb.http.DocumentRenderer;
import io.purgedb.http.JsonWriter;
import io.purgedb.http.PartitionPaths;
import io.purgedb.http.Request;
import io.purgedb.http.Response;
import io.purgedb.http.RouteTable;
import io.purgedb.http.RowStream;
import io.purgedb.http.document.ResultSpool;
import io.purgedb.http.document.SpoolDirectory;
import io.purgedb.model.Document;
import io.purgedb.model.Partition;
import io.purgedb.selector.Aggregation;
import io.purgedb.selector.Projection;
import io.purgedb.selector.Selector;
import io.purgedb.selector.SortField;
import io.purgedb.shard.Bookmark;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** The routes {@code _find}, {@code _explain} and {@code _aggregate}. */
final class FindRoutes {
  private static final int DEFAULT_LIMIT = 25;

  /** The last four only weaken consistency in CouchDB, and change nothing here. */
  private static final Set<String> OPTION_NAMES =
      Set.of(
          "selector",
          "sort",
          "fields",
          "limit",
          "skip",
          "bookmark",
          "use_index",
          "allow_fallback",
          "conflicts",
          "execution_stats",
          "partition",
          "r",
          "update",
          "stable",
          "stale");

  private static final Set<String> AGGREGATE_OPTION_NAMES =
      Set.of("selector", "group_by", "aggregates", "use_index", "allow_fallback", "partition");

  private static final int MAX_INLINE_ROW_BYTES = 16 << 10;

  private final QueryService queries;
  private final SpoolDirectory spoolDirectory;

  FindRoutes(QueryService queries, SpoolDirectory spoolDirectory) {
    this.spoolDirectory = spoolDirectory;
    this.queries = queries;
  }

  void addTo(RouteTable routes) {
    for (String prefix : List.of("/{db}", PartitionScope.PATH)) {
      routes.add(
          HttpMethod.POST,
          prefix + "/_find",
          Access.MEMBER,
          QueryParameters.offloadLargeRequests(this::findDocuments));
      routes.add(
          HttpMethod.POST,
          prefix + "/_explain",
          Access.MEMBER,
          QueryParameters.offloadLargeRequests(this::explainQuery));
      routes.add(
          HttpMethod.POST,
          prefix + "/_aggregate",
          Access.MEMBER,
          QueryParameters.offloadLargeRequests(this::aggregateDocuments));
    }
  }

  private CompletableFuture<Response> findDocuments(Request request) {
    MangoOptions options = MangoOptions.readBody(request, OPTION_NAMES);
    Partition partition = PartitionPaths.findPartition(request);
    ResultRenderer renderer =
        new ResultRenderer(
            options,
            request.getEditCaller().isAdmin() || partition == null,
            request.getDatabase().getHolds().mayBlockReadsIn(partition));
    return queries
        .withContext(request.getResources().getQueryContext())
        .openFind(request.getDatabase(), parseRequest(request, options))
        .thenCompose(reader -> streamDocuments(request, reader, renderer));
  }

  private CompletableFuture<Response> streamDocuments(
      Request request, FindReader reader, ResultRenderer renderer) {
    ResultSpool spool = new ResultSpool(spoolDirectory);
    request.getResources().setReleaseListener(spool::close);
    reader.setSpool(spool);
    return RowStream.createResponse(
        writer ->
            request
                .getResources()
                .awaitReaderState(reader.getStateBytes())
                .thenCompose(_ -> readDocuments(request, reader))
                .thenApply(
                    documents -> {
                      documents.forEach(each -> request.recordAccess(each.id()));
                      return renderer.renderBatch(writer, reader, documents);
                    }));
  }

  /** Reads until {@code reader} retains no document, because the response may then pause. */
  private static CompletableFuture<List<Document>> readDocuments(
      Request request, FindReader reader) {
    request.getResources().checkNotCancelled();
    return reader
        .readBatch()
        .thenCompose(
            documents ->
                reader.retainsDocuments()
                    ? readDocuments(request, reader)
                    : CompletableFuture.completedFuture(documents));
  }

  private CompletableFuture<Response> aggregateDocuments(Request request) {
    MangoOptions options = MangoOptions.readBody(request, AGGREGATE_OPTION_NAMES);
    Aggregation aggregation = new Aggregation(options.object());
    return queries
        .withContext(request.getResources().getQueryContext())
        .openFind(request.getDatabase(), parseRequest(request, options))
        .thenCompose(
            reader ->
                reader
                    .aggregateMatches(aggregation)
                    .thenCompose(
                        rows ->
                            rows.stream().mapToLong(each -> each.length).sum()
                                    <= MAX_INLINE_ROW_BYTES
                                ? CompletableFuture.completedFuture(
                                    renderRows(aggregation, rows, reader))
                                : request
                                    .getResources()
                                    .offloadTask(() -> renderRows(aggregation, rows, reader))));
  }

  private static Response renderRows(
      Aggregation aggregation, List<byte[]> encodedRows, FindReader reader) {
    encodedRows.forEach(aggregation::addEncodedRows);
    ObjectNode result = JsonNodeFactory.instance.objectNode().set("rows", aggregation.formatRows());
    String warning = reader.getPlan().warning();
    return Response.serializeJson(200, warning == null ? result : result.put("warning", warning));
  }

  private CompletableFuture<Response> explainQuery(Request request) {
    MangoOptions options = MangoOptions.readBody(request, OPTION_NAMES);
    FindRequest query = parseRequest(request, options);
    return queries
        .openFind(request.getDatabase(), query)
        .thenApply(
            reader -> {
              IndexDefinition index = reader.getPlan().index();
              ObjectNode result = JsonNodeFactory.instance.objectNode();
              result.put("dbname", request.getDatabase().name());
              result.set(
                  "index",
                  index == null
                      ? IndexRoutes.formatIdIndex()
                      : IndexRoutes.formatIndex(
                          index.designDocumentId(),
                          index.name(),
                          new JsonViews.View(
                              index.fields().stream()
                                  .map(name -> new SortField(name, false))
                                  .toList(),
                              null)));
              result.set("selector", options.getRequired("selector"));
              result.put("limit", query.limit()).put("skip", query.skipCount());
              result.put("fields", "all_fields");
              options.object().optional("fields").ifPresent(names -> result.set("fields", names));
              return Response.serializeJson(200, result);
            });
  }

  private static FindRequest parseRequest(Request request, MangoOptions options) {
    Partition partition =
        PartitionScope.findPartition(request, options.findString("partition", "invalid_string"));
    JsonNode sort = options.object().get("sort");
    return new FindRequest(
        partition,
        Selector.parse(PartitionScope.restrictSelector(options.getRequired("selector"), partition)),
        sort == null ? List.of() : SortField.parseList(sort),
        parseRequestedIndex(options.object().path("use_index")),
        options.getBoolean("allow_fallback", true),
        Bookmark.parse(options.findString("bookmark", "invalid_bookmark")),
        options.getCount("skip", 0),
        options.getCount("limit", DEFAULT_LIMIT));
  }

  private static List<String> parseRequestedIndex(JsonNode value) {
    if (value.isMissingNode() || value.isNull()) {
      return List.of();
    }
    List<JsonNode> names = value.isArray() ? value.valueStream().toList() : List.of(value);
    if (names.size() > 2 || !names.stream().allMatch(JsonNode::isString)) {
      throw MangoOptions.createError(
          "invalid_index_name", "use_index", "a design document, or [design document, index name]");
    }
    if (names.isEmpty()) {
      return List.of();
    }
    String designId = MangoOptions.toDesignId(names.getFirst().stringValue());
    return names.size() == 1 ? List.of(designId) : List.of(designId, names.get(1).stringValue());
  }

  /** Renders one {@code _find} response. */
  private static final class ResultRenderer {
    private final long startNanos = System.nanoTime();
    private final DocumentRenderer renderer;
    private final @Nullable Projection projection;
    private final boolean includesStatistics;

    /** A JSON index is not ordered by partition, so its scan counts the documents of others. */
    private final boolean mayCountOtherPartitions;

    private final boolean mayBlockReads;

    private boolean isStarted;
    private long resultCount;

    ResultRenderer(MangoOptions options, boolean mayCountOtherPartitions, boolean mayBlockReads) {
      this.mayBlockReads = mayBlockReads;
      this.mayCountOtherPartitions = mayCountOtherPartitions;
      renderer =
          new DocumentRenderer(false, false, options.getBoolean("conflicts", false), false, 0);
      projection = MangoOptions.parseProjection(options.object().path("fields"));
      includesStatistics = options.getBoolean("execution_stats", false);
    }

    boolean renderBatch(JsonWriter writer, FindReader reader, List<Document> documents) {
      if (!isStarted) {
        isStarted = true;
        writer.beginObject().writeName("docs").beginArray();
      }
      for (Document document : documents) {
        writer.beginLine();
        JsonWriter target = projection == null ? writer : new JsonWriter();
        renderer.render(target, document, document.leaves().getFirst());
        if (projection != null) {
          writer.writeRawValue(projection.selectFields(target.takeBytes()));
        }
      }
      resultCount += documents.size();
      if (reader.isFinished()) {
        renderTrailer(writer.endLine().endArray().beginLine(), reader);
      }
      return reader.isFinished();
    }

    private void renderTrailer(JsonWriter writer, FindReader reader) {
      writer.writeName("bookmark").writeString(Bookmark.format(reader.getBookmark()));
      if (includesStatistics) {
        writer.writeName("execution_stats").beginObject();
        if (!mayBlockReads && (mayCountOtherPartitions || reader.getPlan().index() == null)) {
          writer.writeName("total_keys_examined").writeNumber(reader.getExaminedCount());
          writer.writeName("total_docs_examined").writeNumber(reader.getExaminedCount());
        }
        writer.writeName("total_quorum_docs_examined").writeNumber(0);
        writer.writeName("results_returned").writeNumber(resultCount);
        writer.writeName("execution_time_ms");
        writer.writeNumber(TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
        writer.endObject();
      }
      String warning = reader.getPlan().warning();
      if (warning != null) {
        writer.writeName("warning").writeString(warning);
      }
      writer.endObject();
    }
  }
}
