package io.purgedb.http.query;

import io.purgedb.coordinator.attachment.AttachmentService;
import io.purgedb.http.BodySource;
import io.purgedb.http.DocumentRenderer;
import io.purgedb.http.JsonWriter;
import io.purgedb.http.Parameters;
import io.purgedb.http.Request;
import io.purgedb.http.Response;
import io.purgedb.http.RowStream;
import io.purgedb.http.document.LeafWriter;
import io.purgedb.model.Document;
import io.purgedb.model.Leaf;
import io.purgedb.selector.Projection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Writes the {@code doc} member of the rows of one response. */
final class RowDocuments {
  private final Request request;
  private final boolean isIncluded;
  private final DocumentRenderer renderer;

  /** Null if attachments are stubs. */
  private final @Nullable LeafWriter leafWriter;

  private final @Nullable Projection projection;

  RowDocuments(Request request, Parameters parameters, AttachmentService attachments) {
    this(request, parameters, attachments, null);
  }

  /** Reads {@code include_docs}, {@code conflicts} and {@code attachments}. */
  RowDocuments(
      Request request,
      Parameters parameters,
      AttachmentService attachments,
      @Nullable Projection projection) {
    this.request = request;
    this.projection = projection;
    DocumentRenderer.checkEncodingInfo(parameters);
    isIncluded = parameters.getBoolean("include_docs", false);
    renderer =
        new DocumentRenderer(false, false, parameters.getBoolean("conflicts", false), false, 0);
    leafWriter =
        parameters.getBoolean("attachments", false) && isIncluded
            ? new LeafWriter(attachments, request, renderer)
            : null;
    if (leafWriter != null) {
      if (projection != null) {
        throw Parameters.createError("attachments", "false, because the request has `fields`");
      }
      leafWriter.reserveBuffer();
    }
  }

  boolean isIncluded() {
    return isIncluded;
  }

  boolean includesAttachments() {
    return leafWriter != null;
  }

  void recordAccess(byte[] id) {
    request.recordAccess(id);
  }

  /** Records the access, and writes nothing unless {@link #isIncluded}. */
  void writeMember(JsonWriter writer, Document document, Leaf leaf) {
    recordAccess(document.id());
    if (leafWriter != null) {
      leafWriter.writeJson(writer.writeName("doc"), document, leaf, List.of());
    } else if (isIncluded && projection != null) {
      JsonWriter wholeDocument = new JsonWriter();
      renderer.render(wholeDocument, document, leaf);
      writer.writeName("doc").writeRawValue(projection.selectFields(wholeDocument.takeBytes()));
    } else if (isIncluded) {
      renderer.render(writer.writeName("doc"), document, leaf);
    }
  }

  CompletableFuture<Response> createResponse(RowStream.BatchRenderer rows) {
    return leafWriter == null
        ? RowStream.createResponse(rows)
        : createStream(Response.JSON_CONTENT_TYPE, new RowStream(rows));
  }

  CompletableFuture<Response> createStream(String contentType, BodySource rows) {
    BodySource body = leafWriter == null ? rows : leafWriter.insertAttachments(rows);
    return CompletableFuture.completedFuture(Response.createStream(200, contentType, body));
  }
}
