package io.purgedb.http.query;

import io.netty.handler.codec.http.HttpMethod;
import io.purgedb.coordinator.attachment.AttachmentService;
import io.purgedb.coordinator.query.QueryService;
import io.purgedb.coordinator.range.DocumentFetcher;
import io.purgedb.http.Access;
import io.purgedb.http.JsonWriter;
import io.purgedb.http.Parameters;
import io.purgedb.http.Request;
import io.purgedb.http.RequestResources;
import io.purgedb.http.Response;
import io.purgedb.http.RouteParameters;
import io.purgedb.http.RouteTable;
import io.purgedb.http.RowStream;
import io.purgedb.index.analysis.Query;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.Leaf;
import io.purgedb.model.Partition;
import io.purgedb.model.Revision;
import io.purgedb.shard.Bookmark;
import io.purgedb.shard.SearchHits;
import io.purgedb.shard.SearchHits.Hit;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The routes of full-text search. */
final class SearchRoutes {
  private interface PageSearch {
    CompletableFuture<SearchHits> searchAfter(@Nullable Bookmark bookmark);
  }

  private static final int DEFAULT_HIT_COUNT = 25;
  private static final int MAX_HIT_COUNT = 10_000;
  private static final int ESTIMATED_HIT_BYTES = 256;

  private final QueryService queries;
  private final AttachmentService attachments;

  SearchRoutes(QueryService queries, AttachmentService attachments) {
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
              writer.writeName("num_docs").writeNumber(info.documentCount());
              writer.writeName("disk_size").writeNumber(info.diskSizeBytes());
              writer.writeName("building").writeBoolean(info.isBuilding());
              return Response.createJson(200, writer.endObject().endObject());
            });
  }

  private CompletableFuture<Response> searchIndex(Request request) {
    Parameters parameters = QueryParameters.read(request, RouteParameters.SEARCH);
    RowDocuments renderer = new RowDocuments(request, parameters, attachments);
    String text = parameters.findString(parameters.findString("q") != null ? "q" : "query");
    if (text == null) {
      throw DatabaseException.createBadRequest("The parameter `q` is required.");
    }
    List<String> segments = request.getSegments();
    Partition partition = PartitionScope.findPartition(request, parameters.findString("partition"));
    int limit = parameters.getInt("limit", DEFAULT_HIT_COUNT, 0, MAX_HIT_COUNT);
    PageSearch indexSearch =
        bookmark ->
            queries.search(
                request.getDatabase(),
                partition,
                Document.DESIGN_PREFIX + segments.get(segments.size() - 3),
                segments.getLast(),
                text,
                limit,
                bookmark,
                request::isAborted);
    PageSearch search =
        Query.parse(text).hasPhrase()
            ? releaseBatchDuringSearch(request, limit, indexSearch)
            : indexSearch;
    CompletableFuture<SearchHits> page =
        search.searchAfter(Bookmark.parse(parameters.findString("bookmark")));
    return !renderer.isIncluded()
        ? page.thenApply(SearchRoutes::renderHits)
        : page.thenCompose(
            result ->
                renderer.createResponse(
                    new DocumentHitRenderer(
                        search,
                        result,
                        queries.openFetcher(request.getDatabase(), true),
                        renderer)));
  }

  /** A few slow searches would otherwise hold the memory for which every other query waits. */
  private static PageSearch releaseBatchDuringSearch(
      Request request, int limit, PageSearch search) {
    RequestResources resources = request.getResources();
    return bookmark ->
        CompletableFuture.completedFuture(null)
            .thenComposeAsync(
                _ -> {
                  requireConnected(request);
                  resources.releaseBatch();
                  return resources.awaitHitMemory((long) limit * ESTIMATED_HIT_BYTES);
                },
                resources)
            .thenCompose(_ -> search.searchAfter(bookmark))
            .thenComposeAsync(
                hits -> {
                  requireConnected(request);
                  return resources.reserveBatch().thenApply(_ -> hits);
                },
                resources);
  }

  /** An aborted response may have released its resources already. */
  private static void requireConnected(Request request) {
    if (request.isAborted()) {
      throw DatabaseException.createUnavailable("The client has disconnected.");
    }
  }

  private static Response renderHits(SearchHits result) {
    JsonWriter writer = new JsonWriter(128 + 96 * result.hits().size());
    beginResult(writer, result);
    result.hits().forEach(hit -> beginHit(writer, hit.id(), hit.revision()).endObject());
    return Response.createJson(200, writer.endArray().endObject());
  }

  private static void beginResult(JsonWriter writer, SearchHits result) {
    writer.beginObject().writeName("total_hits").writeNumber(result.totalCount());
    writer.writeName("bookmark").writeString(Bookmark.format(result.bookmark()));
    writer.writeName("hits").beginArray();
  }

  private static JsonWriter beginHit(JsonWriter writer, byte[] id, Revision revision) {
    writer.beginObject().writeName("id").writeString(id);
    return writer.writeName("rev").writeRevision(revision);
  }

  /**
   * Fetches the documents of the hits in batches, and omits those that no longer match. If none
   * remains it takes the next page, because only the last page may be empty.
   */
  private static final class DocumentHitRenderer implements RowStream.BatchRenderer {
    private final PageSearch search;
    private final DocumentFetcher fetcher;
    private final RowDocuments renderer;
    private SearchHits result;
    private int fetchedCount;
    private boolean hasHit;

    DocumentHitRenderer(
        PageSearch search, SearchHits result, DocumentFetcher fetcher, RowDocuments renderer) {
      this.search = search;
      this.result = result;
      this.fetcher = fetcher;
      this.renderer = renderer;
    }

    @Override
    public CompletableFuture<Boolean> renderBatch(JsonWriter writer) {
      List<Hit> hits = result.hits();
      return fetcher
          .fetchPrefix(hits.subList(fetchedCount, hits.size()).stream().map(Hit::id))
          .thenCompose(
              documents -> {
                documents.forEach(document -> renderHit(writer, document));
                return fetchedCount == hits.size()
                    ? finishPage(writer)
                    : CompletableFuture.completedFuture(false);
              });
    }

    private CompletableFuture<Boolean> finishPage(JsonWriter writer) {
      if (!hasHit && fetchedCount > 0) {
        return search
            .searchAfter(result.bookmark())
            .thenApply(
                nextPage -> {
                  result = nextPage;
                  fetchedCount = 0;
                  return false;
                });
      }
      if (!hasHit) {
        beginResult(writer, result);
      }
      writer.endArray().endObject();
      return CompletableFuture.completedFuture(true);
    }

    private void renderHit(JsonWriter writer, Document document) {
      Revision hitRevision = result.hits().get(fetchedCount++).revision();
      Leaf winner = document.getWinner();
      if (winner != null
          && (winner.revision().equals(hitRevision) || result.matcher().test(document))) {
        if (!hasHit) {
          hasHit = true;
          beginResult(writer, result);
        }
        beginHit(writer, document.id(), winner.revision());
        renderer.writeMember(writer, document, winner);
        writer.endObject();
      }
    }
  }
}
