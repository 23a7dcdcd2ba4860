package io.purgedb.http.query;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.HttpMethod;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.IndexDefinition;
import io.purgedb.cluster.IndexReplacements;
import io.purgedb.coordinator.attachment.AttachmentService;
import io.purgedb.coordinator.design.IndexSynchronizer;
import io.purgedb.coordinator.query.QueryService;
import io.purgedb.coordinator.range.DocumentFetcher;
import io.purgedb.coordinator.search.SearchOptions;
import io.purgedb.http.Access;
import io.purgedb.http.JsonWriter;
import io.purgedb.http.Parameters;
import io.purgedb.http.Request;
import io.purgedb.http.Response;
import io.purgedb.http.RouteParameters;
import io.purgedb.http.RouteTable;
import io.purgedb.http.RowStream;
import io.purgedb.http.document.ResultSpool;
import io.purgedb.http.document.SpoolDirectory;
import io.purgedb.index.analysis.Highlighter;
import io.purgedb.model.Document;
import io.purgedb.shard.Bookmark;
import io.purgedb.shard.SearchHits;
import io.purgedb.shard.SearchHits.Hit;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The routes of full-text search. */
final class SearchRoutes {
  private interface PageSearch {
    CompletableFuture<SearchHits> searchAfter(@Nullable Bookmark bookmark);
  }

  /** Highlighting takes time on the event loop, and its tags can exceed the documents' size. */
  private static final int MAX_HIGHLIGHTED_BATCH_COUNT = 32;

  private static final int MAX_HIGHLIGHTED_BATCH_BYTES = 1 << 20;

  private final QueryService queries;
  private final AttachmentService attachments;
  private final SpoolDirectory spoolDirectory;

  SearchRoutes(QueryService queries, AttachmentService attachments, SpoolDirectory spoolDirectory) {
    this.spoolDirectory = spoolDirectory;
    this.queries = queries;
    this.attachments = attachments;
  }

  void addTo(RouteTable routes) {
    for (HttpMethod method : List.of(HttpMethod.GET, HttpMethod.POST)) {
      routes.add(method, "/{db}/_design/{name}/_nouveau/{index}", Access.MEMBER, this::searchIndex);
      routes.add(
          method,
          PartitionScope.PATH + "/_design/{name}/_nouveau/{index}",
          Access.MEMBER,
          this::searchIndex);
    }
    routes.add(
        HttpMethod.GET,
        "/{db}/_design/{name}/_nouveau_info/{index}",
        Access.MEMBER,
        this::getIndexInfo);
  }

  private CompletableFuture<Response> getIndexInfo(Request request) {
    String designId = Document.DESIGN_PREFIX + request.getSegments().get(2);
    String name = request.getSegments().get(4);
    return queries
        .readIndexInfo(request.getDatabase(), designId, name)
        .thenApply(
            info -> {
              JsonWriter writer = new JsonWriter().beginObject();
              writer.writeName("name").writeString(designId + "/" + name);
              writer.writeName("search_index").beginObject();
              if (request.getDatabase().getHolds().blocksReads()) {
                writer.writeName("num_docs").writeNull();
              } else {
                writer.writeName("num_docs").writeNumber(info.documentCount());
              }
              writer.writeName("disk_size").writeNumber(info.diskSizeBytes());
              writer.writeName("building").writeBoolean(info.isBuilding());
              if (isFormerIndexServing(request, designId, name)) {
                writer.writeName("former_index").writeBoolean(true);
              }
              return Response.createJson(200, writer.endObject().endObject());
            });
  }

  private boolean isFormerIndexServing(Request request, String designId, String name) {
    DatabaseInfo database =
        queries.getMetadata().getCurrent().getCurrentState(request.getDatabase());
    IndexDefinition current = IndexSynchronizer.findTextIndex(database, designId, name);
    return current != null && !IndexReplacements.listServing(database.indexes()).contains(current);
  }

  private CompletableFuture<Response> searchIndex(Request request) {
    Parameters parameters = QueryParameters.read(request, RouteParameters.SEARCH);
    RowDocuments renderer = new RowDocuments(request, parameters, attachments);
    SearchOptions options = SearchParameters.readOptions(request, parameters);
    Highlighter.Options highlighting = SearchParameters.findHighlighting(parameters);
    List<String> segments = request.getSegments();
    String designId = Document.DESIGN_PREFIX + segments.get(segments.size() - 3);
    QueryService requestQueries = queries.withContext(request.getResources().getQueryContext());
    ResultSpool spool = new ResultSpool(spoolDirectory);
    request.getResources().setReleaseListener(spool::close);
    PageSearch search =
        bookmark ->
            requestQueries.search(
                request.getDatabase(), designId, segments.getLast(), options, bookmark, spool);
    CompletableFuture<SearchHits> page =
        search.searchAfter(Bookmark.parse(parameters.findString("bookmark")));
    return !renderer.isIncluded() && highlighting == null
        ? page.thenApply(result -> renderHits(request, result))
        : page.thenCompose(
            result ->
                renderer.createResponse(
                    new DocumentHitRenderer(
                        search,
                        result,
                        requestQueries.openFetcher(request.getDatabase(), true),
                        renderer,
                        highlighting)));
  }

  private static Response renderHits(Request request, SearchHits result) {
    result.hits().forEach(hit -> request.recordAccess(hit.id()));
    JsonWriter writer = new JsonWriter(256 + 224 * result.hits().size());
    beginResult(writer, result);
    result.hits().forEach(hit -> beginHit(writer, hit).endObject());
    return Response.createJson(200, writer.endArray().endObject());
  }

  private static void beginResult(JsonWriter writer, SearchHits result) {
    writer.beginObject().writeName("total_hits").writeNumber(result.totalCount());
    writer
        .writeName("total_hits_relation")
        .writeString(result.isCountExact() ? "EQUAL_TO" : "GREATER_THAN_OR_EQUAL_TO");
    writer.writeName("bookmark").writeString(Bookmark.format(result.bookmark()));
    if (result.isFormerIndex()) {
      writer.writeName("former_index").writeBoolean(true);
    }
    if (!result.fuzzyTerms().isEmpty()) {
      writer.writeName("fuzzy_terms").beginArray();
      result.fuzzyTerms().forEach(writer::writeString);
      writer.endArray();
    }
    writeFacets(writer, "counts", result.valueCounts());
    writeFacets(writer, "ranges", result.rangeCounts());
    writer.writeName("hits").beginArray();
  }

  private static void writeFacets(
      JsonWriter writer, String name, Map<String, Map<String, Long>> countsByField) {
    if (!countsByField.isEmpty()) {
      writer.writeName(name).beginObject();
      countsByField.forEach(
          (field, counts) -> {
            writer.writeName(field).beginObject();
            counts.forEach((label, count) -> writer.writeName(label).writeNumber(count));
            writer.endObject();
          });
      writer.endObject();
    }
  }

  private static JsonWriter beginHit(JsonWriter writer, Hit hit) {
    writer.beginObject().writeName("id").writeString(hit.id());
    writer.writeName("rev").writeRevision(hit.revision()).writeName("order").beginArray();
    for (Object value : hit.sortValues()) {
      switch (value) {
        case null -> beginSortValue(writer, "null").writeNull();
        case String text -> beginSortValue(writer, "string").writeString(text);
        case SearchHits.Score(double score) ->
            beginSortValue(writer, "float").writeRawValue(Double.toString(score).getBytes(UTF_8));
        default -> beginSortValue(writer, "double").writeRawValue(value.toString().getBytes(UTF_8));
      }
      writer.endObject();
    }
    beginSortValue(writer, "string").writeString(hit.id()).endObject().endArray();
    return writer.writeName("fields").beginObject().endObject();
  }

  private static void writeHighlights(
      JsonWriter writer, Map<String, List<String>> fragmentsByField) {
    writer.writeName("highlights").beginObject();
    fragmentsByField.forEach(
        (field, fragments) -> {
          writer.writeName(field).beginArray();
          fragments.forEach(writer::writeString);
          writer.endArray();
        });
    writer.endObject();
  }

  private static JsonWriter beginSortValue(JsonWriter writer, String type) {
    return writer.beginObject().writeName("@type").writeString(type).writeName("value");
  }

  /**
   * Fetches the documents of the hits in batches, and omits those that no longer match. If none
   * remains it takes the next page, because only the last page may be empty.
   */
  private static final class DocumentHitRenderer implements RowStream.BatchRenderer {
    private final PageSearch search;
    private final DocumentFetcher fetcher;
    private final RowDocuments renderer;
    private final Highlighter.@Nullable Options highlighting;
    private SearchHits result;
    private boolean hasHit;

    DocumentHitRenderer(
        PageSearch search,
        SearchHits result,
        DocumentFetcher fetcher,
        RowDocuments renderer,
        Highlighter.@Nullable Options highlighting) {
      this.highlighting = highlighting;
      this.search = search;
      this.result = result;
      this.fetcher = fetcher;
      this.renderer = renderer;
    }

    @Override
    public CompletableFuture<Boolean> renderBatch(JsonWriter writer) {
      SearchHits.HitCursor cursor = result.cursor();
      return fetcher
          .fetchPrefix(
              cursor
                  .streamRemainingIds()
                  .limit(highlighting == null ? Long.MAX_VALUE : MAX_HIGHLIGHTED_BATCH_COUNT))
          .thenCompose(
              documents ->
                  cursor.consumeBatch(
                      documents,
                      renderer.includesAttachments(),
                      (hit, document) -> {
                        renderHit(writer, hit, document);
                        return highlighting == null
                            || writer.getSizeBytes() <= MAX_HIGHLIGHTED_BATCH_BYTES;
                      }))
          .thenCompose(
              _ ->
                  cursor.isExhausted()
                      ? finishPage(writer)
                      : CompletableFuture.completedFuture(false));
    }

    private CompletableFuture<Boolean> finishPage(JsonWriter writer) {
      if (!hasHit && !result.hits().isEmpty()) {
        return search
            .searchAfter(result.bookmark())
            .thenApply(
                nextPage -> {
                  result = nextPage;
                  return false;
                });
      }
      if (!hasHit) {
        beginResult(writer, result);
      }
      writer.endArray().endObject();
      return CompletableFuture.completedFuture(true);
    }

    private void renderHit(JsonWriter writer, Hit hit, Document document) {
      if (!hasHit) {
        hasHit = true;
        beginResult(writer, result);
      }
      beginHit(writer, hit);
      if (highlighting != null) {
        writeHighlights(writer, result.highlighter().highlightDocument(document, highlighting));
      }
      renderer.writeMember(writer, document, Objects.requireNonNull(document.getWinner()));
      writer.endObject();
    }
  }
}
