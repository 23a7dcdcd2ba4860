package io.purgedb.http.document;

import io.purgedb.coordinator.DocumentService;
import io.purgedb.http.DocumentRenderer;
import io.purgedb.http.Handler;
import io.purgedb.http.Json;
import io.purgedb.http.JsonWriter;
import io.purgedb.http.Request;
import io.purgedb.http.Response;
import io.purgedb.http.query.RowStream;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.Leaf;
import io.purgedb.model.Revision;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Serves {@code POST /{db}/_bulk_get}. A malformed element fails only its own row. */
final class BulkGetHandler implements Handler {
  /**
   * One element of {@code docs}.
   *
   * @param revision null selects every leaf
   * @param error why the element is malformed, or null
   */
  private record Item(
      JsonNode source, byte[] id, @Nullable Revision revision, @Nullable DatabaseException error) {}

  private final DocumentService documents;

  BulkGetHandler(DocumentService documents) {
    this.documents = documents;
  }

  @Override
  public CompletableFuture<Response> handle(Request request) {
    JsonNode elements = request.parseJsonObject().path("docs");
    if (!elements.isArray()) {
      throw DatabaseException.createBadRequest("Missing JSON list of 'docs'.");
    }
    List<Item> items = elements.valueStream().map(BulkGetHandler::parseItem).toList();
    DocumentRenderer renderer = DocumentRenderer.create(request);
    boolean followsDescendants = request.getParameters().getBoolean("latest", false);
    return RowStream.createResponse(
        new ReadBatch(
            documents,
            request.getDatabase(),
            items.stream().map(Item::id).toList(),
            followsDescendants || renderer.needsFullHistory(),
            new ResultFormat(items, renderer, followsDescendants)));
  }

  private static Item parseItem(JsonNode source) {
    try {
      if (!source.path("id").isString()) {
        throw DocumentIds.createError("Document id must be a string");
      }
      return new Item(
          source,
          DocumentIds.encode(source.path("id").stringValue()),
          source.hasNonNull("rev") ? Revision.parse(source.path("rev").stringValue("")) : null,
          null);
    } catch (DatabaseException error) {
      return new Item(source, new byte[0], null, error);
    }
  }

  private record ResultFormat(
      List<Item> items, DocumentRenderer renderer, boolean followsDescendants)
      implements ReadBatch.Format {
    @Override
    public void writeHeader(JsonWriter writer) {
      writer.beginObject().writeName("results").beginArray();
    }

    @Override
    public void writeRow(JsonWriter writer, int index, Document document) {
      Item item = items.get(index);
      writeId(writer.beginObject(), item).writeName("docs").beginArray();
      Revision revision = item.revision();
      List<Leaf> leaves =
          revision == null
              ? document.leaves()
              : OpenRevisions.findLeaves(document, revision, followsDescendants);
      for (Leaf leaf : leaves) {
        renderer.render(writer.beginObject().writeName("ok"), document, leaf);
        writer.endObject();
      }
      if (leaves.isEmpty()
          && revision != null
          && followsDescendants
          && !document.covers().isEmpty()) {
        // A purge can come between a replicator's _changes and this request. PouchDB skips this
        // form, which open_revs also has, and aborts on an error.
        OpenRevisions.writeMissing(writer, revision);
      } else if (leaves.isEmpty()) {
        writeError(writer, item);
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

    private static void writeError(JsonWriter writer, Item item) {
      writeId(writer.beginObject().writeName("error").beginObject(), item);
      writer.writeName("rev").writeString(item.source().path("rev").stringValue("undefined"));
      writer.writeErrorMembers(
          Objects.requireNonNullElseGet(
              item.error(), () -> DatabaseException.createNotFound("missing")));
      writer.endObject().endObject();
    }
  }
}
