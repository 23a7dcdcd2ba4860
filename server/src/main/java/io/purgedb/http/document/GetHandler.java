package io.purgedb.http.document;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.purgedb.coordinator.attachment.AttachmentService;
import io.purgedb.coordinator.document.DocumentService;
import io.purgedb.http.DocumentRenderer;
import io.purgedb.http.Handler;
import io.purgedb.http.Parameters;
import io.purgedb.http.Request;
import io.purgedb.http.Response;
import io.purgedb.model.Document;
import io.purgedb.model.Leaf;
import io.purgedb.model.Revision;
import io.purgedb.storage.ShardStore;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Serves {@code GET} of one document. */
final class GetHandler implements Handler {
  private final DocumentService documents;
  private final AttachmentService attachments;

  GetHandler(DocumentService documents, AttachmentService attachments) {
    this.documents = documents;
    this.attachments = attachments;
  }

  @Override
  public CompletableFuture<Response> handle(Request request) {
    Parameters parameters = request.getParameters();
    byte[] id = DocumentRequests.getId(request);
    if (Document.isLocalId(id)) {
      return DocumentScope.fromRequest(request)
          .restrictService(documents)
          .read(request.getDatabase(), id, false)
          .thenApply(document -> LocalDocuments.render(document, parameters));
    }
    if (parameters.findString("open_revs") != null) {
      return OpenRevisions.respond(documents, attachments, request, id);
    }
    DocumentRenderer renderer = DocumentRenderer.create(request);
    Revision revision = DocumentRequests.findRevisionParameter(request);
    boolean followsDescendants = parameters.getBoolean("latest", false) && revision != null;
    boolean includesTombstone = parameters.getBoolean("deleted", false) || revision != null;
    List<Revision> knownRevisions = LeafWriter.findKnownRevisions(parameters);
    boolean needsFullHistory =
        followsDescendants
            || renderer.needsFullHistory()
            || LeafWriter.needsFullHistory(knownRevisions);
    return documents
        .read(request.getDatabase(), id, needsFullHistory)
        .thenApply(
            document -> {
              DocumentRequests.checkReadable(request, document);
              Leaf leaf;
              if (revision == null) {
                leaf = document.getWinner();
              } else if (followsDescendants) {
                leaf = document.findDescendant(revision);
              } else {
                leaf = document.findLeaf(revision);
              }
              if (leaf == null || (leaf.isDeleted() && !includesTombstone)) {
                return Response.createError(DocumentResponses.createNotFound(leaf));
              }
              return LeafWriter.selectAttachments(leaf, knownRevisions).isEmpty()
                  ? createReadResponse(request, renderer, document, leaf)
                  : new LeafWriter(attachments, request, renderer)
                      .createResponse(document, leaf, knownRevisions);
            });
  }

  private static Response createReadResponse(
      Request request, DocumentRenderer renderer, Document document, Leaf leaf) {
    // With optional members, the representation can change while the revision stays the same.
    String cachedTags =
        renderer.isPlain() ? request.findHeader(HttpHeaderNames.IF_NONE_MATCH) : null;
    if (cachedTags != null
        && DocumentRequests.matchesEntityTag(cachedTags, "\"" + leaf.revision() + "\"")) {
      return Response.create(304, Response.JSON_CONTENT_TYPE, new byte[0])
          .setEntityTag(leaf.revision());
    }
    int sizeBytes = leaf.content().body().length;
    if (sizeBytes > ShardStore.LARGE_RECORD_BYTES && !request.getMethod().equals(HttpMethod.HEAD)) {
      request.getResources().reserveResponse(sizeBytes);
    }
    Response response = Response.renderJson(200, writer -> renderer.render(writer, document, leaf));
    return renderer.isPlain() ? response.setEntityTag(leaf.revision()) : response;
  }
}
