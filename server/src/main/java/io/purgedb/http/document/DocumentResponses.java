package io.purgedb.http.document;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.HttpMethod;
import io.purgedb.coordinator.document.DeferredChunks;
import io.purgedb.http.DocumentRenderer;
import io.purgedb.http.JsonWriter;
import io.purgedb.http.Request;
import io.purgedb.http.Response;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.Edit;
import io.purgedb.model.EditResult;
import io.purgedb.model.Leaf;
import io.purgedb.pipeline.EditPipeline;
import java.net.URLEncoder;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The responses and errors that the handlers of documents and attachments share. */
final class DocumentResponses {
  private DocumentResponses() {}

  static CompletableFuture<Response> saveEdit(
      EditPipeline pipeline, Request request, Edit edit, int status) {
    return LoggedEdits.wrapService(
            request,
            DocumentScope.fromRequest(request)
                .restrictService(pipeline.bindCaller(request.getEditCaller())))
        .edit(request.getDatabase(), edit)
        .thenApply(result -> createSavedResponse(request, edit, result, status));
  }

  static CompletableFuture<Response> saveUpload(
      EditPipeline pipeline, Request request, Edit edit, DeferredChunks deferred) {
    if (Document.isLocalId(edit.id())) {
      // It has no chunks, and its id depends on the scope.
      return saveEdit(pipeline, request, edit, 201);
    }
    return pipeline
        .saveUpload(request.getDatabase(), request.getEditCaller(), edit, deferred)
        .thenApply(result -> createSavedResponse(request, edit, result, 201));
  }

  private static Response createSavedResponse(
      Request request, Edit edit, EditResult result, int status) {
    Response response = Response.renderJson(status, writer -> writeSavedRow(writer, edit, result));
    if (status == 201) {
      response.addHeader("Location", formatLocation(request, edit.id()));
    }
    return Document.isLocalId(edit.id())
        ? response
        : response.setEntityTag(result.revisions().getFirst());
  }

  /** It is relative, because a proxy may have changed the host. */
  private static String formatLocation(Request request, byte[] id) {
    StringBuilder path = new StringBuilder(64);
    request.getSegments().forEach(segment -> appendSegment(path, segment));
    if (request.getMethod().equals(HttpMethod.POST)) {
      appendSegment(path, new String(id, UTF_8));
    }
    return path.toString();
  }

  private static void appendSegment(StringBuilder path, String segment) {
    path.append('/').append(URLEncoder.encode(segment, UTF_8).replace("+", "%20"));
  }

  static JsonWriter writeSavedRow(JsonWriter writer, Edit edit, EditResult result) {
    writer.beginObject().writeName("ok").writeBoolean(true);
    writer.writeName("id").writeString(edit.id());
    return DocumentRenderer.writeRevision(
            writer.writeName("rev"), edit.id(), result.revisions().getFirst())
        .endObject();
  }

  static DatabaseException createNotFound(@Nullable Leaf tombstone) {
    return DatabaseException.createNotFound(tombstone == null ? "missing" : "deleted");
  }

  /** CouchDB answers a deletion of no leaf with 409 only if the document exists, and else 404. */
  static DatabaseException createDeletionError(Document document) {
    Leaf winner = document.getWinner();
    return winner == null || winner.isDeleted()
        ? createNotFound(winner)
        : DatabaseException.createConflict();
  }
}
