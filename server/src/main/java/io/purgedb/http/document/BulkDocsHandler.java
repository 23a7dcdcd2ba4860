package io.purgedb.http.document;

import io.purgedb.coordinator.document.DocumentService;
import io.purgedb.http.Handler;
import io.purgedb.http.JsonScanner;
import io.purgedb.http.JsonWriter;
import io.purgedb.http.Request;
import io.purgedb.http.Response;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Edit;
import java.nio.charset.StandardCharsets;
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
    List<InvalidDocument> invalidDocuments = new ArrayList<>();
    List<Edit> edits = parseEdits(new JsonScanner(request.getBody()), invalidDocuments);
    return EditBatch.run(request.restrict(documents), request.getDatabase(), edits)
        .thenApply(outcomes -> createResponse(edits, outcomes, invalidDocuments));
  }

  /** Adds the documents that cannot become edits to {@code invalidDocuments}. */
  private static List<Edit> parseEdits(
      JsonScanner scanner, List<InvalidDocument> invalidDocuments) {
    DocumentParser.requireValue(scanner, '{', "Request body must be a JSON object");
    List<ParsedDocument> parsed = null;
    Boolean newEdits = null;
    for (boolean hasNext = scanner.beginObject(); hasNext; hasNext = scanner.continueObject()) {
      String name = scanner.readName();
      switch (name) {
        case "docs" -> {
          requireFirstOccurrence(name, parsed == null);
          parsed = parseDocuments(scanner, invalidDocuments);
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
    if (isNewEdit && !invalidDocuments.isEmpty()) {
      throw invalidDocuments.getFirst().error();
    }
    List<Edit> edits = new ArrayList<>(parsed.size());
    for (ParsedDocument document : parsed) {
      try {
        edits.add(document.toEdit(isNewEdit));
      } catch (DatabaseException error) {
        byte[] id = document.id();
        // Without any revision, the request is no replicator's.
        if (isNewEdit || id == null || !document.hasLocalRevision()) {
          throw error;
        }
        invalidDocuments.add(
            new InvalidDocument(new String(id, StandardCharsets.UTF_8), null, error));
      }
    }
    return edits;
  }

  private static void requireFirstOccurrence(String name, boolean isFirst) {
    if (!isFirst) {
      throw DatabaseException.createBadRequest("The body has `" + name + "` twice.");
    }
  }

  private static List<ParsedDocument> parseDocuments(
      JsonScanner scanner, List<InvalidDocument> invalidDocuments) {
    DocumentParser.requireValue(scanner, '[', "`docs` parameter must be an array.");
    List<ParsedDocument> parsed = new ArrayList<>();
    for (boolean hasNext = scanner.beginArray(); hasNext; hasNext = scanner.continueArray()) {
      int index = parsed.size() + invalidDocuments.size();
      if (index == MAX_DOCUMENT_COUNT) {
        throw DatabaseException.createTooLarge(
            "`docs` exceeds the limit of " + MAX_DOCUMENT_COUNT + " documents.");
      }
      int startOffset = scanner.getOffset();
      try {
        parsed.add(DocumentParser.parse(scanner));
      } catch (DatabaseException error) {
        DatabaseException located =
            new DatabaseException(
                error.getStatus(), error.getError(), "docs[" + index + "]: " + error.getReason());
        invalidDocuments.add(InvalidDocument.skipDocument(scanner, startOffset, located));
      }
    }
    return parsed;
  }

  /** As in CouchDB, an edit with {@code new_edits=false} has a row only if it was refused. */
  private static Response createResponse(
      List<Edit> edits, List<EditBatch.Outcome> outcomes, List<InvalidDocument> invalidDocuments) {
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
          writer
              .writeErrorMembers(
                  edit instanceof Edit.Replicate
                      ? toReplicationError(refused.error())
                      : refused.error())
              .endObject();
        }
      }
    }
    for (InvalidDocument document : invalidDocuments) {
      writer.beginObject().writeName("id").writeString(document.id());
      if (document.revision() != null) {
        writer.writeName("rev").writeString(document.revision());
      }
      writer.writeErrorMembers(toReplicationError(document.error())).endObject();
    }
    return Response.createJson(201, writer.endArray());
  }

  /** PouchDB continues only after {@code forbidden}, so every permanent refusal gets that name. */
  private static DatabaseException toReplicationError(DatabaseException error) {
    return error.getStatus() == 400 || error.getStatus() == 409 || error.getStatus() == 413
        ? DatabaseException.createForbidden(error.getError() + ": " + error.getReason())
        : error;
  }
}
