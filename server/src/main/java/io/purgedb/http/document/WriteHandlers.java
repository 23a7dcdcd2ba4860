package io.purgedb.http.document;

import io.purgedb.coordinator.attachment.AttachmentService;
import io.purgedb.http.Handler;
import io.purgedb.http.Request;
import io.purgedb.http.Response;
import io.purgedb.model.Content;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.Edit;
import io.purgedb.model.Revision;
import io.purgedb.pipeline.EditPipeline;
import java.util.concurrent.CompletableFuture;

/** Serves {@code PUT}, {@code POST} and {@code DELETE} of one document. */
final class WriteHandlers {
  private final EditPipeline pipeline;
  private final AttachmentService attachments;
  private final SpoolDirectory spoolDirectory;

  WriteHandlers(
      EditPipeline pipeline, AttachmentService attachments, SpoolDirectory spoolDirectory) {
    this.spoolDirectory = spoolDirectory;
    this.pipeline = pipeline;
    this.attachments = attachments;
  }

  Handler createPutHandler() {
    return new PutHandler();
  }

  /** Serves a {@code PUT} of JSON, which is buffered, or of multipart data, which is streamed. */
  private final class PutHandler implements Handler {
    @Override
    public int getMaxStreamedBytes(Request request) {
      return MultipartUpload.isMultipart(request) ? MultipartUpload.MAX_BODY_BYTES : 0;
    }

    @Override
    public CompletableFuture<Response> handle(Request request) {
      byte[] id = DocumentRequests.getId(request);
      if (MultipartUpload.isMultipart(request)) {
        return ChunkSpool.runUpload(
            spoolDirectory,
            deferred ->
                MultipartUpload.readEdit(
                        pipeline,
                        attachments,
                        spoolDirectory,
                        request,
                        id,
                        deferred,
                        document -> createEdit(request, id, document))
                    .thenCompose(
                        edit -> DocumentResponses.saveUpload(pipeline, request, edit, deferred)));
      }
      request.requireUtf8Charset();
      return DocumentResponses.saveEdit(
          pipeline, request, createEdit(request, id, DocumentParser.parse(request.getBody())), 201);
    }
  }

  CompletableFuture<Response> postDocument(Request request) {
    request.requireJsonContentType();
    return DocumentResponses.saveEdit(
        pipeline, request, DocumentParser.parse(request.getBody()).toEdit(isNewEdit(request)), 201);
  }

  CompletableFuture<Response> deleteDocument(Request request) {
    byte[] id = DocumentRequests.getId(request);
    if (Document.isLocalId(id)) {
      return DocumentResponses.saveEdit(
          pipeline, request, new Edit.Update(id, null, Content.TOMBSTONE), 200);
    }
    Revision revision = DocumentRequests.findNamedRevision(request);
    if (revision == null) {
      return explainRefusedDeletion(request, id);
    }
    return DocumentResponses.saveEdit(
            pipeline, request, new Edit.Update(id, revision, Content.TOMBSTONE), 200)
        .exceptionallyCompose(
            failure ->
                DatabaseException.hasStatus(failure, 409)
                    ? explainRefusedDeletion(request, id)
                    : CompletableFuture.failedFuture(failure));
  }

  private static Edit createEdit(Request request, byte[] id, ParsedDocument document) {
    return document
        .withId(id)
        .withRevision(Document.isLocalId(id) ? null : DocumentRequests.findNamedRevision(request))
        .toEdit(isNewEdit(request));
  }

  private static boolean isNewEdit(Request request) {
    return request.getParameters().getBoolean("new_edits", true);
  }

  private CompletableFuture<Response> explainRefusedDeletion(Request request, byte[] id) {
    return pipeline
        .getDocuments()
        .read(request.getDatabase(), id, false)
        .thenApply(
            document -> Response.createError(DocumentResponses.createDeletionError(document)));
  }
}
