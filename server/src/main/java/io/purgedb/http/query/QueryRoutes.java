package io.purgedb.http.query;

import io.netty.handler.codec.http.HttpMethod;
import io.purgedb.coordinator.attachment.AttachmentService;
import io.purgedb.coordinator.query.QueryService;
import io.purgedb.http.Access;
import io.purgedb.http.PartitionPaths;
import io.purgedb.http.Request;
import io.purgedb.http.Response;
import io.purgedb.http.RouteTable;
import io.purgedb.http.document.SpoolDirectory;
import io.purgedb.pipeline.EditPipeline;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The routes of database information, compaction, search, {@code _all_docs} and the feed. */
public final class QueryRoutes {

  private final QueryService queries;
  private final AttachmentService attachments;
  private final EditPipeline pipeline;
  private final Path spoolPath;

  public QueryRoutes(QueryService queries, AttachmentService attachments, EditPipeline pipeline) {
    this(queries, attachments, pipeline, Path.of(System.getProperty("java.io.tmpdir")));
  }

  /** The rows of large sorted results are held in {@code spoolPath}. */
  public QueryRoutes(
      QueryService queries, AttachmentService attachments, EditPipeline pipeline, Path spoolPath) {
    this.spoolPath = spoolPath;
    this.pipeline = pipeline;
    this.queries = queries;
    this.attachments = attachments;
  }

  public void addTo(RouteTable routes) {
    SpoolDirectory spoolDirectory = new SpoolDirectory(spoolPath);
    new SearchRoutes(queries, attachments, spoolDirectory).addTo(routes);
    new FindRoutes(queries, spoolDirectory).addTo(routes);
    new IndexRoutes(queries, pipeline).addTo(routes);
    new DatabaseInfoRoutes(queries).addTo(routes);
    routes.add(HttpMethod.POST, "/{db}/_compact", Access.DATABASE_ADMIN, this::startCompaction);

    routes.add(
        HttpMethod.POST, "/{db}/_compact/{name}", Access.DATABASE_ADMIN, this::startCompaction);
    new ViewRoutes(queries, attachments).addTo(routes);
    new AllDocsHandler(queries, attachments, IdScope.ALL)
        .addTo(routes, PartitionScope.PATH + "/_all_docs");
    new AllDocsHandler(queries, attachments, IdScope.ALL).addTo(routes, "/{db}/_all_docs");
    new AllDocsHandler(queries, attachments, IdScope.DESIGN).addTo(routes, "/{db}/_design_docs");
    new AllDocsHandler(queries, attachments, IdScope.LOCAL).addTo(routes, "/{db}/_local_docs");
    for (HttpMethod method : List.of(HttpMethod.GET, HttpMethod.POST)) {
      for (String prefix : PartitionPaths.ENDPOINT_PREFIXES) {
        routes.add(
            method,
            prefix + "/_changes",
            Access.MEMBER,
            QueryParameters.offloadLargeRequests(new ChangesHandler(queries, attachments)));
      }
    }
  }

  private CompletableFuture<Response> startCompaction(Request request) {
    request.requireJsonContentType();
    return queries.startCompaction(request.getDatabase()).thenApply(_ -> Response.createOk(202));
  }
}
