package io.purgedb.http.document;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.purgedb.http.Failures;
import io.purgedb.http.Handler;
import io.purgedb.http.JsonScanner;
import io.purgedb.http.JsonWriter;
import io.purgedb.http.PartitionPaths;
import io.purgedb.http.Request;
import io.purgedb.http.Response;
import io.purgedb.http.document.BulkBodySplitter.Group;
import io.purgedb.http.document.SpoolDirectory.SpoolFile;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Edit;
import io.purgedb.model.Partition;
import io.purgedb.pipeline.EditPipeline;
import io.purgedb.script.ScriptResult;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;

/**
 * Serves {@code POST /{db}/_bulk_docs}. A large body is spooled and then parsed twice, one group at
 * a time: an invalid body must store nothing, and {@code new_edits} may follow {@code docs}.
 */
final class BulkDocsHandler implements Handler {
  static final int MAX_BUFFERED_BODY_BYTES = 4 << 20;
  static final int MAX_DOCUMENT_COUNT = 100_000;

  private static final int MAX_BODY_BYTES = 1 << 30;
  private static final int MAX_TOTAL_ID_BYTES = 64 << 20;
  private static final int SPOOL_BUFFER_BYTES = 64 << 10;
  private static final int GROUP_EXPANSION_FACTOR = 4;
  private static final int MAX_INLINE_ROW_COUNT = 1_000;

  private record ParsedBody(List<ParsedDocument> documents, boolean isNewEdit) {}

  private final EditPipeline pipeline;
  private final SpoolDirectory spoolDirectory;

  BulkDocsHandler(EditPipeline pipeline, SpoolDirectory spoolDirectory) {
    this.pipeline = pipeline;
    this.spoolDirectory = spoolDirectory;
  }

  @Override
  public int getMaxStreamedBytes(Request request) {
    String length = request.findHeader(HttpHeaderNames.CONTENT_LENGTH);
    boolean mayBeLarge =
        request.findHeader(HttpHeaderNames.TRANSFER_ENCODING) != null
            || request.findHeader(HttpHeaderNames.CONTENT_ENCODING) != null
            || (length != null && Long.parseLong(length) > MAX_BUFFERED_BODY_BYTES);
    return mayBeLarge ? MAX_BODY_BYTES : 0;
  }

  @Override
  public CompletableFuture<Response> handle(Request request) {
    request.requireJsonContentType();
    if (getMaxStreamedBytes(request) > 0) {
      return CompletableFuture.supplyAsync(
          () -> handleStreamedBody(request), UploadStream::startThread);
    }
    Map<Integer, InvalidDocument> invalidDocuments = new TreeMap<>();
    List<Edit> edits =
        createEdits(
            request,
            parseBody(new JsonScanner(request.getBody()), invalidDocuments),
            invalidDocuments);
    JsonWriter rows = new JsonWriter().beginArray();
    return runEdits(request, edits, invalidDocuments, rows)
        .thenApply(_ -> Response.createJson(201, rows.endArray()));
  }

  private CompletableFuture<Void> runEdits(
      Request request,
      List<Edit> edits,
      Map<Integer, InvalidDocument> invalidDocuments,
      JsonWriter rows) {
    return EditBatch.run(
            LoggedEdits.wrapService(
                request,
                DocumentScope.fromRequest(request)
                    .restrictService(
                        pipeline.bindBulkCaller(request.getEditCaller(), request::isAborted))),
            request.getDatabase(),
            edits)
        .exceptionally(BulkDocsHandler::throwPartialFailure)
        .thenAcceptAsync(
            outcomes -> writeRows(rows, edits, outcomes, invalidDocuments),
            edits.size() > MAX_INLINE_ROW_COUNT ? UploadStream::startThread : Runnable::run);
  }

  /** The error of one edit must not read as the outcome of the request. */
  private static List<EditBatch.Outcome> throwPartialFailure(Throwable failure) {
    DatabaseException error = Failures.toError(failure);
    throw new DatabaseException(
        error.getStatus(),
        error.getError(),
        "A document failed: " + error.getReason() + " Any subset of `docs` may be stored.");
  }

  /** Blocks. */
  private Response handleStreamedBody(Request request) {
    request.getResources().awaitBuffers(4L * SPOOL_BUFFER_BYTES).join();
    try (SpoolFile file = spoolDirectory.createFile()) {
      BulkBodySplitter splitter = UploadStream.consumeBody(request, body -> spoolBody(body, file));
      AtomicLong totalIdBytes = new AtomicLong();
      visitGroups(
          request,
          file,
          splitter,
          0,
          (edits, invalidDocuments) -> {
            edits.forEach(edit -> totalIdBytes.addAndGet(edit.id().length));
            invalidDocuments
                .values()
                .forEach(
                    each ->
                        totalIdBytes.addAndGet(
                            (long) each.id().length()
                                + String.valueOf(each.revision()).length()
                                + each.error().getReason().length()));
          });
      if (totalIdBytes.get() > MAX_TOTAL_ID_BYTES) {
        throw DatabaseException.createTooLarge(
            "The ids of `docs` exceed " + MAX_TOTAL_ID_BYTES + " bytes.");
      }
      JsonWriter rows = new JsonWriter().beginArray();
      visitGroups(
          request,
          file,
          splitter,
          2 * totalIdBytes.get(),
          (edits, invalidDocuments) -> {
            requireAccess(request);
            runEdits(request, edits, invalidDocuments, rows).join();
          });
      return Response.createJson(201, rows.endArray());
    } catch (IOException exception) {
      throw SpoolDirectory.createIoError(exception);
    }
  }

  /** Throws status 503 if the caller has lost access, since earlier groups may be saved. Blocks. */
  private static void requireAccess(Request request) {
    request
        .recheckAccess()
        .exceptionally(
            failure -> {
              throw DatabaseException.createUnavailable(
                  "The request was stopped between two groups of `docs`: "
                      + Failures.toError(failure).getReason());
            })
        .join();
  }

  private static BulkBodySplitter spoolBody(InputStream body, SpoolFile file) throws IOException {
    BulkBodySplitter splitter = new BulkBodySplitter();
    byte[] buffer = new byte[SPOOL_BUFFER_BYTES];
    for (int length = body.read(buffer); length > 0; length = body.read(buffer)) {
      splitter.scanBytes(buffer, length);
      file.appendBytes(buffer, length);
      if (file.getSizeBytes() > MAX_BODY_BYTES) {
        throw DatabaseException.createTooLarge(
            "The decompressed body exceeds the limit of " + MAX_BODY_BYTES + " bytes.");
      }
    }
    return splitter;
  }

  /** Parses each group of the spooled body, and passes it to {@code visitor}. Blocks. */
  private static void visitGroups(
      Request request,
      SpoolFile file,
      BulkBodySplitter splitter,
      long responseSizeBytes,
      BiConsumer<List<Edit>, Map<Integer, InvalidDocument>> visitor)
      throws IOException {
    boolean isNewEdit =
        parseBody(new JsonScanner(splitter.getEnvelope()), new TreeMap<>()).isNewEdit();
    List<Group> groups = splitter.getGroups();
    long maxBufferedBytes =
        groups.stream()
            .mapToInt(group -> group.isOversized() ? SPOOL_BUFFER_BYTES : group.sizeBytes())
            .max()
            .orElseThrow();
    request
        .getResources()
        .awaitBuffers(GROUP_EXPANSION_FACTOR * maxBufferedBytes + responseSizeBytes)
        .join();
    long offset = splitter.getFirstGroupOffset();
    InputStream input = file.readFrom(offset);
    int documentCount = 0;
    for (Group group : groups) {
      int sizeBytes = group.sizeBytes();
      Map<Integer, InvalidDocument> invalidDocuments = new TreeMap<>();
      List<ParsedDocument> parsed = List.of();
      if (group.isOversized()) {
        DatabaseException error =
            DatabaseException.createTooLarge(
                "docs[%d] has %d bytes with its attachments, but the limit is %d."
                    .formatted(documentCount, sizeBytes, BulkBodySplitter.MAX_ELEMENT_BYTES));
        invalidDocuments.put(0, InvalidDocument.skipStreamedDocument(input, sizeBytes, error));
        input.skipNBytes(1);
      } else {
        byte[] array = readGroupAsArray(input, sizeBytes);
        request.requireUtf8Charset(array);
        parsed =
            parseDocuments(
                new JsonScanner(array).setBaseOffset(offset - 1), documentCount, invalidDocuments);
      }
      if (parsed.isEmpty() && invalidDocuments.isEmpty() && groups.size() > 1) {
        throw DatabaseException.createBadRequest(
            "Invalid JSON at byte " + offset + ": expected a value.");
      }
      documentCount += parsed.size() + invalidDocuments.size();
      offset += sizeBytes + 1;
      visitor.accept(
          createEdits(request, new ParsedBody(parsed, isNewEdit), invalidDocuments),
          invalidDocuments);
    }
  }

  /** Consumes a group of {@code sizeBytes} and its separator. */
  private static byte[] readGroupAsArray(InputStream input, int sizeBytes) throws IOException {
    byte[] array = new byte[sizeBytes + 2];
    new DataInputStream(input).readFully(array, 1, sizeBytes + 1);
    array[0] = '[';
    array[sizeBytes + 1] = ']';
    return array;
  }

  /** Adds the documents that cannot be parsed to {@code invalidDocuments}, by their index. */
  private static ParsedBody parseBody(
      JsonScanner scanner, Map<Integer, InvalidDocument> invalidDocuments) {
    DocumentParser.requireValue(scanner, '{', "Request body must be a JSON object");
    List<ParsedDocument> parsed = null;
    Boolean newEdits = null;
    for (boolean hasNext = scanner.beginObject(); hasNext; hasNext = scanner.continueObject()) {
      String name = scanner.readName();
      switch (name) {
        case "docs" -> {
          requireFirstOccurrence(name, parsed == null);
          parsed = parseDocuments(scanner, 0, invalidDocuments);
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
        // The members of a _find or _all_docs response that was converted to a request.
        case "bookmark", "warning", "total_rows", "offset" -> scanner.skipValue();
        default ->
            throw DatabaseException.createBadRequest(
                "_bulk_docs does not support the member `" + name + "`.");
      }
    }
    scanner.expectEnd();
    if (parsed == null) {
      throw DatabaseException.createBadRequest("POST body must include `docs` parameter.");
    }
    return new ParsedBody(parsed, newEdits == null || newEdits);
  }

  /** Adds the documents that cannot become edits to {@code invalidDocuments}. */
  private static List<Edit> createEdits(
      Request request, ParsedBody body, Map<Integer, InvalidDocument> invalidDocuments) {
    List<ParsedDocument> parsed = body.documents();
    boolean isNewEdit = body.isNewEdit();
    if (isNewEdit && !invalidDocuments.isEmpty()) {
      throw invalidDocuments.values().iterator().next().error();
    }
    List<Edit> edits = new ArrayList<>(parsed.size());
    Iterator<ParsedDocument> remaining = parsed.iterator();
    for (int index = 0; remaining.hasNext(); index++) {
      if (invalidDocuments.containsKey(index)) {
        continue;
      }
      ParsedDocument document = remaining.next();
      try {
        edits.add(document.toEdit(isNewEdit));
      } catch (DatabaseException error) {
        byte[] id = document.id();
        // Without any revision, the request is no replicator's.
        if (isNewEdit || id == null || !document.hasLocalRevision()) {
          throw error;
        }
        invalidDocuments.put(
            index, new InvalidDocument(new String(id, StandardCharsets.UTF_8), null, error));
      }
    }
    if (isNewEdit
        && request.getDatabase().isPartitioned()
        && PartitionPaths.findPartition(request) == null
        && !edits.stream().map(Edit::id).allMatch(Partition::isValidDocumentId)) {
      throw Partition.createIdError();
    }
    return edits;
  }

  private static void requireFirstOccurrence(String name, boolean isFirst) {
    if (!isFirst) {
      throw DatabaseException.createBadRequest("The body has `" + name + "` twice.");
    }
  }

  private static List<ParsedDocument> parseDocuments(
      JsonScanner scanner, int firstIndex, Map<Integer, InvalidDocument> invalidDocuments) {
    DocumentParser.requireValue(scanner, '[', "`docs` parameter must be an array.");
    List<ParsedDocument> parsed = new ArrayList<>();
    for (boolean hasNext = scanner.beginArray(); hasNext; hasNext = scanner.continueArray()) {
      int index = firstIndex + parsed.size() + invalidDocuments.size();
      if (index >= MAX_DOCUMENT_COUNT) {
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
        invalidDocuments.put(
            index - firstIndex, InvalidDocument.skipDocument(scanner, startOffset, located));
      }
    }
    return parsed;
  }

  /** As in CouchDB, an edit with {@code new_edits=false} has a row only if it was refused. */
  private static void writeRows(
      JsonWriter writer,
      List<Edit> edits,
      List<EditBatch.Outcome> outcomes,
      Map<Integer, InvalidDocument> invalidDocuments) {
    int editIndex = 0;
    for (int index = 0; index < edits.size() + invalidDocuments.size(); index++) {
      InvalidDocument document = invalidDocuments.get(index);
      if (document == null) {
        writeOutcome(writer, edits.get(editIndex), outcomes.get(editIndex));
        editIndex++;
        continue;
      }
      writer.beginObject().writeName("id").writeString(document.id());
      if (document.revision() != null) {
        writer.writeName("rev").writeString(document.revision());
      }
      writer.writeErrorMembers(toReplicationError(document.error())).endObject();
    }
  }

  private static void writeOutcome(JsonWriter writer, Edit edit, EditBatch.Outcome outcome) {
    switch (outcome) {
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

  /** PouchDB continues only after {@code forbidden}, so every permanent refusal gets that name. */
  private static DatabaseException toReplicationError(DatabaseException error) {
    return error.getStatus() == 400
            || error.getStatus() == 409
            || error.getStatus() == 413
            || ScriptResult.isScriptError(error)
        ? DatabaseException.createForbidden(error.getError() + ": " + error.getReason())
        : error;
  }
}
