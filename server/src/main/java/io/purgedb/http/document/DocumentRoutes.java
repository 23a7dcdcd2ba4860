package io.purgedb.http.document;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.purgedb.coordinator.DocumentService;
import io.purgedb.coordinator.attachment.AttachmentService;
import io.purgedb.http.Access;
import io.purgedb.http.DocumentRenderer;
import io.purgedb.http.Handler;
import io.purgedb.http.JsonWriter;
import io.purgedb.http.Parameters;
import io.purgedb.http.Request;
import io.purgedb.http.Response;
import io.purgedb.http.Route;
import io.purgedb.http.RouteTable;
import io.purgedb.model.Content;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.Edit;
import io.purgedb.model.EditResult;
import io.purgedb.model.Leaf;
import io.purgedb.model.Revision;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Registers the document routes, and serves those of single documents. */
public final class DocumentRoutes {
  /** Leaves room for whitespace and reserved members around a body of the maximum size. */
  static final int MAX_REQUEST_BYTES = 2 * DocumentParser.MAX_BODY_BYTES;

  private final DocumentService documents;
  private final DocumentService bulkDocuments;
  private final AttachmentService attachments;

  /** The edits of both services must pass through {@code attachments}. */
  public DocumentRoutes(
      DocumentService documents, DocumentService bulkDocuments, AttachmentService attachments) {
    this.attachments = attachments;
    this.documents = new LocalDocuments(documents);
    this.bulkDocuments = new LocalDocuments(bulkDocuments);
  }

  public void addTo(RouteTable routes) {
    addSingleDocumentRoutes(routes, "/{db}/{id}", Access.MEMBER);
    addSingleDocumentRoutes(routes, "/{db}/_design/{name}", Access.DATABASE_ADMIN);
    addSingleDocumentRoutes(routes, "/{db}/_local/{name}", Access.MEMBER);
    new AttachmentRoutes(documents, attachments).addTo(routes);
    routes.add(
        HttpMethod.POST,
        "/{db}/_bulk_get",
        Access.MEMBER,
        new BulkGetHandler(documents, attachments));
    routes.add(HttpMethod.POST, "/{db}/_revs_diff", Access.MEMBER, new RevsDiffHandler(documents));
    routes.add(createWriteRoute(HttpMethod.POST, "/{db}", Access.MEMBER, this::postDocument));
    routes.add(
        new Route(
            HttpMethod.POST,
            "/{db}/_bulk_docs",
            Access.MEMBER,
            BulkDocsHandler.MAX_BODY_BYTES,
            false,
            new BulkDocsHandler(bulkDocuments)));
    routes.add(
        createWriteRoute(
            HttpMethod.POST, "/{db}/_purge", Access.DATABASE_ADMIN, new PurgeHandler(documents)));
  }

  static JsonWriter writeSavedRow(JsonWriter writer, Edit edit, EditResult result) {
    writer.beginObject().writeName("ok").writeBoolean(true);
    writer.writeName("id").writeString(edit.id());
    return DocumentRenderer.writeRevision(
            writer.writeName("rev"), edit.id(), result.revisions().getFirst())
        .endObject();
  }

  private void addSingleDocumentRoutes(RouteTable routes, String pattern, Access writeAccess) {
    routes.add(HttpMethod.GET, pattern, Access.MEMBER, this::getDocument);
    routes.add(createWriteRoute(HttpMethod.PUT, pattern, writeAccess, new PutHandler()));
    routes.add(HttpMethod.DELETE, pattern, writeAccess, this::deleteDocument);
  }

  private static Route createWriteRoute(
      HttpMethod method, String pattern, Access access, Handler handler) {
    return new Route(method, pattern, access, MAX_REQUEST_BYTES, false, handler);
  }

  private CompletableFuture<Response> getDocument(Request request) {
    Parameters parameters = request.getParameters();
    byte[] id = getId(request);
    if (Document.isLocalId(id)) {
      return documents.read(request.getDatabase(), id, false).thenApply(LocalDocuments::render);
    }
    if (parameters.findString("open_revs") != null) {
      return OpenRevisions.respond(documents, attachments, request, id);
    }
    DocumentRenderer renderer = DocumentRenderer.create(request);
    Revision revision = findRevisionParameter(request);
    boolean followsDescendants = parameters.getBoolean("latest", false) && revision != null;
    List<Revision> knownRevisions = LeafWriter.findKnownRevisions(parameters);
    boolean needsFullHistory =
        followsDescendants
            || renderer.needsFullHistory()
            || LeafWriter.needsFullHistory(knownRevisions);
    return documents
        .read(request.getDatabase(), id, needsFullHistory)
        .thenApply(
            document -> {
              Leaf leaf;
              if (revision == null) {
                leaf = document.getWinner();
              } else if (followsDescendants) {
                leaf = document.findDescendant(revision);
              } else {
                leaf = document.findLeaf(revision);
              }
              if (leaf == null || (revision == null && leaf.isDeleted())) {
                return Response.createError(createNotFound(leaf));
              }
              return LeafWriter.selectAttachments(leaf, knownRevisions).isEmpty()
                  ? createReadResponse(request, renderer, document, leaf)
                  : new LeafWriter(attachments, request, renderer)
                      .createResponse(document, leaf, knownRevisions);
            });
  }

  private static Response createReadResponse(
      Request request, DocumentRenderer renderer, Document document, Leaf leaf) {
    Response response = Response.renderJson(200, writer -> renderer.render(writer, document, leaf));
    // With optional members, the representation can change while the revision stays the same.
    if (!renderer.isPlain()) {
      return response;
    }
    String cachedTags = request.findHeader(HttpHeaderNames.IF_NONE_MATCH);
    if (cachedTags != null && cachedTags.contains("\"" + leaf.revision() + "\"")) {
      response = Response.create(304, Response.JSON_CONTENT_TYPE, new byte[0]);
    }
    return response.setEntityTag(leaf.revision());
  }

  /** Serves a {@code PUT} of JSON, which is buffered, or of multipart data, which is streamed. */
  private final class PutHandler implements Handler {
    @Override
    public int getMaxStreamedBytes(Request request) {
      return MultipartUpload.isMultipart(request) ? MultipartUpload.MAX_BODY_BYTES : 0;
    }

    @Override
    public CompletableFuture<Response> handle(Request request) {
      byte[] id = getId(request);
      if (MultipartUpload.isMultipart(request)) {
        return MultipartUpload.readEdit(
                attachments, request, document -> createEdit(request, id, document))
            .thenCompose(edit -> saveEdit(request, edit, 201));
      }
      request.requireUtf8Charset();
      return saveEdit(
          request, createEdit(request, id, DocumentParser.parse(request.getBody())), 201);
    }
  }

  private CompletableFuture<Response> postDocument(Request request) {
    request.requireJsonContentType();
    return saveEdit(
        request, DocumentParser.parse(request.getBody()).toEdit(isNewEdit(request)), 201);
  }

  private static Edit createEdit(Request request, byte[] id, ParsedDocument document) {
    return document
        .withId(id)
        .withRevision(Document.isLocalId(id) ? null : findNamedRevision(request))
        .toEdit(isNewEdit(request));
  }

  private static boolean isNewEdit(Request request) {
    return request.getParameters().getBoolean("new_edits", true);
  }

  private CompletableFuture<Response> deleteDocument(Request request) {
    byte[] id = getId(request);
    if (Document.isLocalId(id)) {
      return saveEdit(request, new Edit.Update(id, null, Content.TOMBSTONE), 200);
    }
    Revision revision = findNamedRevision(request);
    if (revision == null) {
      return explainRefusedDeletion(request, id);
    }
    return saveEdit(request, new Edit.Update(id, revision, Content.TOMBSTONE), 200)
        .exceptionallyCompose(
            failure ->
                DatabaseException.unwrap(failure) instanceof DatabaseException error
                        && error.getStatus() == 409
                    ? explainRefusedDeletion(request, id)
                    : CompletableFuture.failedFuture(failure));
  }

  /** CouchDB answers 409 only if the document exists, and 404 otherwise. */
  private CompletableFuture<Response> explainRefusedDeletion(Request request, byte[] id) {
    return documents
        .read(request.getDatabase(), id, false)
        .thenApply(
            document -> {
              Leaf winner = document.getWinner();
              return Response.createError(
                  winner == null || winner.isDeleted()
                      ? createNotFound(winner)
                      : DatabaseException.createConflict());
            });
  }

  private CompletableFuture<Response> saveEdit(Request request, Edit edit, int status) {
    return saveEdit(documents, request, edit, status);
  }

  static CompletableFuture<Response> saveEdit(
      DocumentService documents, Request request, Edit edit, int status) {
    return request
        .restrict(documents)
        .edit(request.getDatabase(), edit)
        .thenApply(
            result -> {
              Response response =
                  Response.renderJson(status, writer -> writeSavedRow(writer, edit, result));
              return Document.isLocalId(edit.id())
                  ? response
                  : response.setEntityTag(result.revisions().getFirst());
            });
  }

  private static byte[] getId(Request request) {
    List<String> segments = request.getSegments();
    return DocumentIds.encode(
        segments.size() == 2 ? segments.get(1) : segments.get(1) + "/" + segments.get(2));
  }

  static @Nullable Revision findRevisionParameter(Request request) {
    String text = request.getParameters().findString("rev");
    return text != null ? Revision.parse(text) : null;
  }

  /** Returns the revision in the {@code rev} parameter or the {@code If-Match} header. */
  static @Nullable Revision findNamedRevision(Request request) {
    Revision parameter = findRevisionParameter(request);
    String entityTag = request.findHeader(HttpHeaderNames.IF_MATCH);
    if (entityTag == null) {
      return parameter;
    }
    Revision header = Revision.parse(entityTag.replace("\"", ""));
    if (parameter != null && !parameter.equals(header)) {
      throw DatabaseException.createBadRequest("`rev` and If-Match name different revisions.");
    }
    return header;
  }

  static DatabaseException createNotFound(@Nullable Leaf tombstone) {
    return DatabaseException.createNotFound(tombstone == null ? "missing" : "deleted");
  }
}
