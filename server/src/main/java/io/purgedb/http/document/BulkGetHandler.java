package io.purgedb.http.document;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.purgedb.coordinator.attachment.AttachmentService;
import io.purgedb.coordinator.document.DocumentService;
import io.purgedb.http.DocumentRenderer;
import io.purgedb.http.Handler;
import io.purgedb.http.Json;
import io.purgedb.http.JsonWriter;
import io.purgedb.http.Request;
import io.purgedb.http.Response;
import io.purgedb.http.RowStream;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.Leaf;
import io.purgedb.model.Revision;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Serves {@code POST /{db}/_bulk_get}. A malformed element fails only its own row. */
final class BulkGetHandler implements Handler {
  /**
   * One element of {@code docs}.
   *
   * @param revision null selects every leaf
   * @param knownRevisions its {@code atts_since}; null selects stubs
   * @param error why the element is malformed, or null
   */
  private record Item(
      JsonNode source,
      byte[] id,
      @Nullable Revision revision,
      @Nullable List<Revision> knownRevisions,
      @Nullable DatabaseException error) {
    List<Leaf> selectLeaves(Document document, boolean followsDescendants) {
      return revision == null
          ? document.leaves()
          : OpenRevisions.findLeaves(document, revision, followsDescendants);
    }
  }

  private final DocumentService documents;
  private final AttachmentService attachments;

  BulkGetHandler(DocumentService documents, AttachmentService attachments) {
    this.attachments = attachments;
    this.documents = documents;
  }

  @Override
  public CompletableFuture<Response> handle(Request request) {
    boolean isMultipart =
        LeafWriter.acceptsType(request, "multipart/")
            && Stream.of("application/json", "application/*", "*/*")
                .noneMatch(type -> LeafWriter.acceptsType(request, type));
    JsonNode elements = request.parseJsonObject().path("docs");
    if (!elements.isArray()) {
      throw DatabaseException.createBadRequest("Missing JSON list of 'docs'.");
    }
    List<Revision> knownRevisions = LeafWriter.findKnownRevisions(request.getParameters());
    boolean mayIncludeData = request.getParameters().getBoolean("attachments", true);
    DocumentScope scope = DocumentScope.fromRequest(request);
    List<Item> items =
        elements
            .valueStream()
            .map(element -> parseItem(scope, element, knownRevisions, mayIncludeData))
            .toList();
    if (request.isLogged()) {
      elements.forEach(
          element -> request.recordAccess(element.path("id").stringValue("").getBytes(UTF_8)));
    }
    DocumentRenderer renderer = DocumentRenderer.create(request);
    boolean followsDescendants = request.getParameters().getBoolean("latest", false);
    LeafWriter output = new LeafWriter(attachments, request, renderer);
    String boundary = isMultipart ? LeafWriter.createBoundary() : "";
    ReadBatch rows =
        new ReadBatch(
            documents,
            request.getDatabase(),
            items.stream().map(Item::id).toList(),
            followsDescendants
                || renderer.needsFullHistory()
                || items.stream()
                    .anyMatch(item -> LeafWriter.needsFullHistory(item.knownRevisions())),
            isMultipart
                ? new PartFormat(request, items, output, followsDescendants, boundary)
                : new ResultFormat(request, items, renderer, output, followsDescendants));
    if (!isMultipart && items.stream().allMatch(item -> item.knownRevisions() == null)) {
      return RowStream.createResponse(rows);
    }
    output.reserveBuffer();
    CompositeBody body = output.flushJson();
    body.setProducer(
        () -> rows.renderBatch(output.getJson()).whenComplete((_, _) -> output.flushJson()));
    return CompletableFuture.completedFuture(
        isMultipart
            ? AttachmentRoutes.addSandboxHeaders(
                body.toResponse(LeafWriter.formatMultipartType("multipart/mixed", boundary)))
            : body.toResponse(Response.JSON_CONTENT_TYPE));
  }

  private static Item parseItem(
      DocumentScope scope,
      JsonNode source,
      @Nullable List<Revision> defaultRevisions,
      boolean mayIncludeData) {
    try {
      if (!source.path("id").isString()) {
        throw DocumentIds.createError("Document id must be a string");
      }
      List<Revision> knownRevisions =
          source.hasNonNull("atts_since")
              ? OpenRevisions.parseRevisions(source.path("atts_since"), "`atts_since`")
              : defaultRevisions;
      return new Item(
          source,
          scope.checkId(DocumentIds.encode(source.path("id").stringValue())),
          source.hasNonNull("rev") ? Revision.parse(source.path("rev").stringValue("")) : null,
          mayIncludeData ? knownRevisions : null,
          null);
    } catch (DatabaseException error) {
      return new Item(source, new byte[0], null, null, error);
    }
  }

  private record PartFormat(
      Request request,
      List<Item> items,
      LeafWriter output,
      boolean followsDescendants,
      String boundary)
      implements ReadBatch.Format {
    @Override
    public void writeHeader(JsonWriter writer) {
      output.flushJson().appendText("--" + boundary);
    }

    @Override
    public void writeRow(JsonWriter writer, int index, Document document) {
      Item item = items.get(index);
      DatabaseException refusal = DocumentRequests.findReadRefusal(request, document);
      List<Leaf> leaves =
          refusal != null ? List.of() : item.selectLeaves(document, followsDescendants);
      for (Leaf leaf : leaves) {
        output.writeMixedPart(document, leaf, item.knownRevisions());
        endPart();
      }
      if (leaves.isEmpty()) {
        output.writeErrorPart(ResultFormat.writeError(new JsonWriter(), item, refusal));
        endPart();
      }
    }

    @Override
    public void writeTrailer(JsonWriter writer) {
      output.flushJson().appendText("--");
    }

    private void endPart() {
      output.flushJson().appendText("\r\n--" + boundary);
    }
  }

  private record ResultFormat(
      Request request,
      List<Item> items,
      DocumentRenderer renderer,
      LeafWriter output,
      boolean followsDescendants)
      implements ReadBatch.Format {
    @Override
    public void writeHeader(JsonWriter writer) {
      writer.beginObject().writeName("results").beginArray();
    }

    @Override
    public void writeRow(JsonWriter writer, int index, Document document) {
      Item item = items.get(index);
      DatabaseException refusal = DocumentRequests.findReadRefusal(request, document);
      writeId(writer.beginObject(), item).writeName("docs").beginArray();
      Revision revision = item.revision();
      List<Leaf> leaves = item.selectLeaves(document, followsDescendants);
      if (refusal != null) {
        leaves = List.of();
      }
      for (Leaf leaf : leaves) {
        writer.beginObject().writeName("ok");
        if (item.knownRevisions() == null) {
          renderer.render(writer, document, leaf);
        } else {
          output.writeJson(document, leaf, item.knownRevisions());
        }
        writer.endObject();
      }
      if (leaves.isEmpty()
          && revision != null
          && followsDescendants
          && (refusal != null || !document.covers().isEmpty())) {
        // A purge or a hold can come between a replicator's _changes and this request. PouchDB
        // skips this form, which open_revs also has, and aborts on an error.
        OpenRevisions.writeMissing(writer, revision);
      } else if (leaves.isEmpty()) {
        writeError(writer.beginObject().writeName("error"), item, refusal).endObject();
      }
      writer.endArray().endObject();
    }

    @Override
    public void writeTrailer(JsonWriter writer) {
      writer.endArray().endObject();
    }

    private static JsonWriter writeId(JsonWriter writer, Item item) {
      writer.writeName("id");
      return item.error() == null
          ? writer.writeString(item.id())
          : writer.writeRawValue(Json.serialize(item.source().path("id")));
    }

    static JsonWriter writeError(
        JsonWriter writer, Item item, @Nullable DatabaseException refusal) {
      DatabaseException error = refusal != null ? refusal : item.error();
      writeId(writer.beginObject(), item);
      writer.writeName("rev").writeString(item.source().path("rev").stringValue("undefined"));
      writer.writeErrorMembers(
          Objects.requireNonNullElseGet(error, () -> DatabaseException.createNotFound("missing")));
      return writer.endObject();
    }
  }
}
