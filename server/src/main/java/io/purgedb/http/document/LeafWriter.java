package io.purgedb.http.document;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.purgedb.coordinator.attachment.AttachmentService;
import io.purgedb.http.BodySource;
import io.purgedb.http.DocumentRenderer;
import io.purgedb.http.JsonWriter;
import io.purgedb.http.Parameters;
import io.purgedb.http.Request;
import io.purgedb.http.RequestResources;
import io.purgedb.http.Response;
import io.purgedb.model.Attachment;
import io.purgedb.model.Document;
import io.purgedb.model.Leaf;
import io.purgedb.model.Revision;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Renders leaves with the data of their attachments, as Base64 or as {@code multipart/related}. */
public final class LeafWriter {
  /** Passed as the known revisions, it selects the data of every attachment. */
  static final List<Revision> NO_KNOWN_REVISIONS = List.of();

  private final AttachmentService attachments;
  private final Request request;
  private final DocumentRenderer renderer;
  private final JsonWriter json = new JsonWriter();
  private final CompositeBody body = new CompositeBody();
  private boolean isBufferReserved;
  private boolean hasDownload;

  public LeafWriter(AttachmentService attachments, Request request, DocumentRenderer renderer) {
    this.attachments = attachments;
    this.request = request;
    this.renderer = renderer;
  }

  /** Returns {@code atts_since}, no revisions for {@code attachments=true}, or null for stubs. */
  static @Nullable List<Revision> findKnownRevisions(Parameters parameters) {
    JsonNode revisions = parameters.findJson("atts_since");
    if (revisions != null) {
      return OpenRevisions.parseRevisions(revisions, "`atts_since`");
    }
    return parameters.getBoolean("attachments", false) ? NO_KNOWN_REVISIONS : null;
  }

  static boolean needsFullHistory(@Nullable List<Revision> knownRevisions) {
    return knownRevisions != null && !knownRevisions.isEmpty();
  }

  static boolean acceptsType(Request request, String mediaType) {
    String accept = request.findHeader(HttpHeaderNames.ACCEPT);
    return accept != null && accept.toLowerCase(Locale.ROOT).contains(mediaType);
  }

  /** Returns the attachments of {@code leaf} that no ancestor in {@code knownRevisions} has. */
  static List<Attachment> selectAttachments(Leaf leaf, @Nullable List<Revision> knownRevisions) {
    if (knownRevisions == null) {
      return List.of();
    }
    int knownGeneration =
        knownRevisions.stream()
            .filter(leaf::contains)
            .mapToInt(Revision::generation)
            .max()
            .orElse(0);
    return Attachment.decodeAll(leaf.content()).stream()
        .filter(next -> next.getVerifiedPosition(leaf) > knownGeneration)
        .toList();
  }

  static String createBoundary() {
    return new String(DocumentIds.generate(), StandardCharsets.US_ASCII);
  }

  static String formatMultipartType(String mediaType, String boundary) {
    return mediaType + "; boundary=\"" + boundary + "\"";
  }

  /** Returns the writer of the JSON around the leaves. */
  JsonWriter getJson() {
    return json;
  }

  /** Returns the body, with all JSON that was written so far. */
  CompositeBody flushJson() {
    body.appendBytes(json.takeBytes());
    return body;
  }

  /** Reserves the memory of the downloads of a result with rows. They run one at a time. */
  public void reserveBuffer() {
    if (!isBufferReserved) {
      request.getResources().setRowBufferBytes(attachments.getBufferSizeBytes());
      isBufferReserved = true;
    }
  }

  /** Writes {@code leaf} as JSON, with {@code data} for the attachments that the client lacks. */
  void writeJson(Document document, Leaf leaf, @Nullable List<Revision> knownRevisions) {
    writeJson(json, document, leaf, knownRevisions);
  }

  /** As above, for the writer of a source that is passed to {@link #insertAttachments}. */
  public void writeJson(
      JsonWriter output, Document document, Leaf leaf, @Nullable List<Revision> knownRevisions) {
    renderLeaf(
        output,
        document,
        leaf,
        selectAttachments(leaf, knownRevisions),
        (writer, attachment) -> {
          writer.writeName("digest").writeString(attachment.digest()).writeName("data");
          if (attachment.location() instanceof Attachment.Inline(byte[] bytes)) {
            writer.writeSafeString(Base64.getEncoder().encode(bytes));
          } else {
            writer.writeRawValue(new byte[] {'"'});
            body.appendBytes(writer.takeBytes());
            body.appendBase64(openDownload(document, leaf, attachment));
            body.appendText("\"");
          }
        });
  }

  /** Returns the chunks of {@code rows}, with the data of the leaves that it writes meanwhile. */
  public BodySource insertAttachments(BodySource rows) {
    body.setProducer(
        () ->
            rows.readChunk()
                .thenApply(
                    chunk -> {
                      body.appendBytes(chunk);
                      return chunk.length == 0;
                    }));
    return new BodySource() {
      @Override
      public CompletableFuture<byte[]> readChunk() {
        return body.readChunk();
      }

      @Override
      public void close() {
        rows.close();
      }

      @Override
      public boolean isFeed() {
        return rows.isFeed();
      }
    };
  }

  /** Writes {@code leaf} as JSON in which {@code selected} follow, then a part for each of them. */
  void writeParts(Document document, Leaf leaf, List<Attachment> selected, String boundary) {
    renderLeaf(
        json,
        document,
        leaf,
        selected,
        (writer, attachment) -> {
          // CouchDB checks the part against this digest.
          if (!attachment.hasForeignDigest()) {
            writer.writeName("digest").writeString(attachment.digest());
          }
          writer.writeName("length").writeNumber(attachment.length());
          writer.writeName("follows").writeBoolean(true);
        });
    body.appendText("--" + boundary + "\r\nContent-Type: application/json\r\n\r\n");
    body.appendBytes(json.endValue().takeBytes());
    for (Attachment attachment : selected) {
      body.appendText("\r\n--" + boundary + "\r\nContent-Disposition: attachment; filename=");
      body.appendBytes(new JsonWriter().writeString(attachment.name()).takeBytes());
      body.appendText("\r\nContent-Type: " + attachment.contentType());
      body.appendText("\r\nContent-Length: " + attachment.length() + "\r\n\r\n");
      if (attachment.location() instanceof Attachment.Inline(byte[] bytes)) {
        body.appendBytes(bytes);
      } else {
        body.appendSource(openDownload(document, leaf, attachment));
      }
    }
    body.appendText("\r\n--" + boundary + "--");
  }

  /** Returns the response to a read of one leaf, of which the client lacks an attachment. */
  Response createResponse(Document document, Leaf leaf, @Nullable List<Revision> knownRevisions) {
    if (!acceptsType(request, MultipartUpload.CONTENT_TYPE)) {
      writeJson(document, leaf, knownRevisions);
      return createJsonResponse();
    }
    String boundary = createBoundary();
    writeParts(document, leaf, selectAttachments(leaf, knownRevisions), boundary);
    return AttachmentRoutes.addSandboxHeaders(
        finishResponse(formatMultipartType(MultipartUpload.CONTENT_TYPE, boundary)));
  }

  /**
   * Writes a part of {@code multipart/mixed}, from the end of its boundary to the start of the
   * next.
   */
  void writeMixedPart(Document document, Leaf leaf, @Nullable List<Revision> knownRevisions) {
    List<Attachment> selected = selectAttachments(leaf, knownRevisions);
    // CouchDB's replicator never finishes a document whose parts are all empty.
    if (selected.stream().allMatch(attachment -> attachment.length() == 0)) {
      beginPart(Response.JSON_CONTENT_TYPE);
      writeJson(document, leaf, knownRevisions);
      json.endValue();
    } else {
      String boundary = createBoundary();
      beginPart(formatMultipartType(MultipartUpload.CONTENT_TYPE, boundary));
      writeParts(document, leaf, selected, boundary);
    }
    flushJson();
  }

  void writeErrorPart(JsonWriter error) {
    beginPart("application/json; error=\"true\"");
    body.appendBytes(error.takeBytes());
  }

  private void beginPart(String contentType) {
    body.appendText("\r\nContent-Type: " + contentType + "\r\n\r\n");
  }

  Response createJsonResponse() {
    json.endLine();
    return finishResponse(Response.JSON_CONTENT_TYPE);
  }

  /** Returns a response that waits for its download buffers, and reserves its rendered bytes. */
  Response finishResponse(String contentType) {
    flushJson();
    if (hasDownload) {
      if (body.getAppendedBytes() > RequestResources.MAX_UNRESERVED_BYTES) {
        request.getResources().reserveResponse(Math.toIntExact(body.getAppendedBytes()));
      }
      request.getResources().setDownloadBufferBytes(attachments.getBufferSizeBytes());
    }
    return body.toResponse(contentType);
  }

  private void renderLeaf(
      JsonWriter writer,
      Document document,
      Leaf leaf,
      List<Attachment> selected,
      DocumentRenderer.AttachmentFormat selectedFormat) {
    List<String> selectedNames = selected.stream().map(Attachment::name).toList();
    renderer.render(
        writer,
        document,
        leaf,
        (_, attachment) ->
            (selectedNames.contains(attachment.name())
                    ? selectedFormat
                    : DocumentRenderer.AttachmentFormat.STUBS)
                .writeMembers(writer, attachment));
  }

  private BodySource openDownload(Document document, Leaf leaf, Attachment attachment) {
    hasDownload = true;
    return attachments.startDownload(
            request.getDatabase(), document, leaf.revision(), attachment, 0, attachment.length())
        ::readBatch;
  }
}
