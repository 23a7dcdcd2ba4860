package io.purgedb.http.document;

import io.purgedb.coordinator.document.DocumentService;
import io.purgedb.http.Handler;
import io.purgedb.http.JsonScanner;
import io.purgedb.http.JsonWriter;
import io.purgedb.http.Request;
import io.purgedb.http.Response;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Edit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Serves {@code POST /{db}/_bulk_docs}. */
final class BulkDocsHandler implements Handler {
  static final int MAX_BODY_BYTES = 64 << 20;
  static final int MAX_DOCUMENT_COUNT = 100_000;

  private final DocumentService documents;

  BulkDocsHandler(DocumentService documents) {
    this.documents = documents;
  }

  @Override
  public CompletableFuture<Response> handle(Request request) {
    request.requireJsonContentType();
    List<Edit> edits = parseEdits(new JsonScanner(request.getBody()));
    EditBatch.reserveWindow(request, edits);
    return EditBatch.run(request.restrict(documents), request.getDatabase(), edits)
        .thenApply(outcomes -> createResponse(edits, outcomes));
  }

  private static List<Edit> parseEdits(JsonScanner scanner) {
    DocumentParser.requireValue(scanner, '{', "Request body must be a JSON object");
    List<ParsedDocument> parsed = null;
    Boolean newEdits = null;
    for (boolean hasNext = scanner.beginObject(); hasNext; hasNext = scanner.continueObject()) {
      String name = scanner.readName();
      switch (name) {
        case "docs" -> {
          requireFirstOccurrence(name, parsed == null);
          parsed = parseDocuments(scanner);
        }
        case "new_edits" -> {
          requireFirstOccurrence(name, newEdits == null);
          newEdits = scanner.readBoolean(name);
        }
        case "all_or_nothing" -> {
          if (scanner.readBoolean(name)) {
            throw new DatabaseException(417, "not_implemented", "all_or_nothing is not supported");
          }
        }
        default -> scanner.skipValue();
      }
    }
    scanner.expectEnd();
    if (parsed == null) {
      throw DatabaseException.createBadRequest("POST body must include `docs` parameter.");
    }
    boolean isNewEdit = newEdits == null || newEdits;
    return parsed.stream().map(document -> document.toEdit(isNewEdit)).toList();
  }

  private static void requireFirstOccurrence(String name, boolean isFirst) {
    if (!isFirst) {
      throw DatabaseException.createBadRequest("The body has `" + name + "` twice.");
    }
  }

  private static List<ParsedDocument> parseDocuments(JsonScanner scanner) {
    DocumentParser.requireValue(scanner, '[', "`docs` parameter must be an array.");
    List<ParsedDocument> parsed = new ArrayList<>();
    for (boolean hasNext = scanner.beginArray(); hasNext; hasNext = scanner.continueArray()) {
      if (parsed.size() == MAX_DOCUMENT_COUNT) {
        throw DatabaseException.createTooLarge(
            "`docs` exceeds the limit of " + MAX_DOCUMENT_COUNT + " documents.");
      }
      try {
        parsed.add(DocumentParser.parse(scanner));
      } catch (DatabaseException error) {
        throw new DatabaseException(
            error.getStatus(),
            error.getError(),
            "docs[" + parsed.size() + "]: " + error.getReason());
      }
    }
    return parsed;
  }

  /** As in CouchDB, an edit with {@code new_edits=false} has a row only if it was refused. */
  private static Response createResponse(List<Edit> edits, List<EditBatch.Outcome> outcomes) {
    JsonWriter writer = new JsonWriter().beginArray();
    for (int index = 0; index < edits.size(); index++) {
      Edit edit = edits.get(index);
      switch (outcomes.get(index)) {
        case EditBatch.Saved saved -> {
          if (edit instanceof Edit.Update) {
            DocumentResponses.writeSavedRow(writer, edit, saved.result());
          }
        }
        case EditBatch.Refused refused -> {
          writer.beginObject().writeName("id").writeString(edit.id());
          if (edit instanceof Edit.Replicate replicate) {
            writer.writeName("rev").writeRevision(replicate.path().getFirst());
          }
          writer.writeErrorMembers(refused.error()).endObject();
        }
      }
    }
    return Response.createJson(201, writer.endArray());
  }
}
