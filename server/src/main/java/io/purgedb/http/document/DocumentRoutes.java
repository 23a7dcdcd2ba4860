package io.purgedb.http.document;

import io.netty.handler.codec.http.HttpMethod;
import io.purgedb.coordinator.attachment.AttachmentService;
import io.purgedb.coordinator.document.DocumentService;
import io.purgedb.http.Access;
import io.purgedb.http.Handler;
import io.purgedb.http.PartitionPaths;
import io.purgedb.http.Route;
import io.purgedb.http.RouteTable;
import io.purgedb.pipeline.EditPipeline;
import java.nio.file.Path;

/** Registers the document routes. */
public final class DocumentRoutes {

  private final DocumentService documents;
  private final EditPipeline pipeline;
  private final AttachmentService attachments;
  private final WriteHandlers writes;
  private final SpoolDirectory spoolDirectory;

  /** As the other constructor, with the system's temporary directory. */
  public DocumentRoutes(EditPipeline pipeline, AttachmentService attachments) {
    this(pipeline, attachments, Path.of(System.getProperty("java.io.tmpdir")));
  }

  /**
   * {@code attachments} must be a stage of {@code pipeline}. Large request bodies are held in
   * {@code spoolPath}.
   */
  public DocumentRoutes(EditPipeline pipeline, AttachmentService attachments, Path spoolPath) {
    spoolDirectory = new SpoolDirectory(spoolPath);
    this.attachments = attachments;
    this.pipeline = pipeline;
    documents = pipeline.getClientReads();
    writes = new WriteHandlers(pipeline, attachments, spoolDirectory);
  }

  public void addTo(RouteTable routes) {
    PartitionPaths.ENDPOINT_PREFIXES.forEach(prefix -> addEndpointRoutes(routes, prefix));
    routes.add(
        createWriteRoute(
            HttpMethod.POST, "/{db}/_purge", Access.DATABASE_ADMIN, new PurgeHandler(pipeline)));
  }

  /** A partition refuses design documents with status 403, after which a replicator continues. */
  private void addEndpointRoutes(RouteTable routes, String prefix) {
    addSingleDocumentRoutes(routes, prefix + "/{id}", Access.MEMBER);
    addSingleDocumentRoutes(routes, prefix + "/_design/{name}", Access.DATABASE_ADMIN);
    addSingleDocumentRoutes(routes, prefix + "/_local/{name}", Access.MEMBER);
    new AttachmentRoutes(pipeline, attachments, spoolDirectory).addTo(routes, prefix);
    routes.add(
        HttpMethod.POST,
        prefix + "/_bulk_get",
        Access.MEMBER,
        new BulkGetHandler(documents, attachments));
    routes.add(
        HttpMethod.POST,
        prefix + "/_revs_diff",
        Access.MEMBER,
        new RevsDiffHandler(pipeline.getDocuments()));
    routes.add(createWriteRoute(HttpMethod.POST, prefix, Access.MEMBER, writes::postDocument));
    routes.add(
        new Route(
            HttpMethod.POST,
            prefix + "/_bulk_docs",
            Access.MEMBER,
            BulkDocsHandler.MAX_BUFFERED_BODY_BYTES,
            false,
            new BulkDocsHandler(pipeline, spoolDirectory)));
  }

  private void addSingleDocumentRoutes(RouteTable routes, String pattern, Access writeAccess) {
    routes.add(HttpMethod.GET, pattern, Access.MEMBER, new GetHandler(documents, attachments));
    routes.add(createWriteRoute(HttpMethod.PUT, pattern, writeAccess, writes.createPutHandler()));
    routes.add(HttpMethod.DELETE, pattern, writeAccess, writes::deleteDocument);
  }

  private static Route createWriteRoute(
      HttpMethod method, String pattern, Access access, Handler handler) {
    return new Route(method, pattern, access, DocumentParser.MAX_REQUEST_BYTES, false, handler);
  }
}
