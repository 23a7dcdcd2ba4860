package io.purgedb.http.document;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.coordinator.document.DocumentService;
import io.purgedb.coordinator.document.ReadWindow;
import io.purgedb.http.Handler;
import io.purgedb.http.JsonScanner;
import io.purgedb.http.JsonWriter;
import io.purgedb.http.Request;
import io.purgedb.http.Response;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Edit;
import io.purgedb.model.EditResult;
import io.purgedb.model.Revision;
import io.purgedb.pipeline.EditPipeline;
import io.purgedb.rule.HoldSet;
import io.purgedb.rule.LegalHold;
import io.purgedb.runtime.scheduler.CpuBudget;
import io.purgedb.runtime.scheduler.TenantIds;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Serves {@code POST /{db}/_purge}. */
final class PurgeHandler implements Handler {
  /** The CPU time of one document's purge, on all its copies. */
  private static final long NANOS_PER_PURGE = 500_000;

  static final int MAX_ID_COUNT = 10_000;
  static final int MAX_REVISIONS_PER_ID = 1_000;

  private static final String VALUE_ERROR = "Each value must be an array of revisions, or \"*\".";

  /** CouchDB's consistency options, which weaken nothing here. */
  private static final Set<String> IGNORED_PARAMETERS =
      Set.of("w", "r", "batch", "stale", "update");

  private final EditPipeline pipeline;

  PurgeHandler(EditPipeline pipeline) {
    this.pipeline = pipeline;
  }

  @Override
  public CompletableFuture<Response> handle(Request request) {
    request.requireJsonContentType();
    checkParameters(request);
    List<Edit> edits = parseEdits(new JsonScanner(request.getBody()));
    DocumentService documents =
        LoggedEdits.wrapService(request, pipeline.bindCaller(request.getEditCaller()));
    // A service with its own user may send all purges, so the tenant is the database.
    CpuBudget.AccountId accountId =
        new CpuBudget.AccountId(
            CpuBudget.Purpose.PURGE, TenantIds.encodeDatabase(request.getDatabase().id()));
    return request
        .getResources()
        .awaitCpuBalance(accountId, edits.size() * NANOS_PER_PURGE)
        .thenCompose(_ -> checkHolds(request, edits))
        .thenCompose(_ -> EditBatch.run(documents, request.getDatabase(), edits))
        .thenApply(outcomes -> createResponse(edits, requireAllSaved(outcomes)));
  }

  /** The copies refuse only the purges of held documents, but status 403 must purge no other id. */
  private CompletableFuture<?> checkHolds(Request request, List<Edit> edits) {
    HoldSet holds = request.getDatabase().getHolds();
    if (holds.isEmpty() || edits.size() == 1) {
      return completedFuture(null);
    }
    return ReadWindow.mapDocuments(
        pipeline.getDocuments(),
        request.getDatabase(),
        edits.stream().map(Edit::id).toList(),
        false,
        (_, document) -> {
          List<String> names = holds.findHoldNames(document);
          if (!names.isEmpty()) {
            request.recordAccess(document.id());
            throw LegalHold.createRefusal(
                "Nothing was purged, because `" + new String(document.id(), UTF_8) + "`", names);
          }
          return names;
        });
  }

  /** Ignoring a parameter such as {@code dry_run} or {@code rev} would purge more than intended. */
  private static void checkParameters(Request request) {
    Set<String> unknownNames = new TreeSet<>(request.getParameters().getNames());
    unknownNames.removeAll(IGNORED_PARAMETERS);
    if (!unknownNames.isEmpty()) {
      throw DatabaseException.createBadRequest(
          "_purge does not support the query parameters " + unknownNames + ". Nothing was purged.");
    }
  }

  private static List<Edit> parseEdits(JsonScanner scanner) {
    DocumentParser.requireValue(scanner, '{', "Request body must be a JSON object");
    List<Edit> edits = new ArrayList<>();
    Set<String> ids = new HashSet<>();
    for (boolean hasNext = scanner.beginObject(); hasNext; hasNext = scanner.continueObject()) {
      if (edits.size() == MAX_ID_COUNT) {
        throw DatabaseException.createBadRequest(
            "The request exceeds the limit of " + MAX_ID_COUNT + " document ids.");
      }
      String id = scanner.readName();
      if (!ids.add(id)) {
        throw DatabaseException.createBadRequest("The request has a duplicate document id: " + id);
      }
      edits.add(parseEdit(scanner, DocumentIds.encodeAllowingReserved(id)));
    }
    scanner.expectEnd();
    return edits;
  }

  private static Edit parseEdit(JsonScanner scanner, byte[] id) {
    if (scanner.peekByte() == '"') {
      if (!scanner.readString().equals("*")) {
        throw DatabaseException.createBadRequest(VALUE_ERROR);
      }
      return new Edit.PurgeAll(id);
    }
    DocumentParser.requireValue(scanner, '[', VALUE_ERROR);
    List<Revision> revisions = new ArrayList<>(1);
    for (boolean hasNext = scanner.beginArray(); hasNext; hasNext = scanner.continueArray()) {
      if (revisions.size() == MAX_REVISIONS_PER_ID) {
        throw DatabaseException.createBadRequest(
            "An id exceeds the limit of " + MAX_REVISIONS_PER_ID + " revisions.");
      }
      revisions.add(DocumentParser.readRevision(scanner));
    }
    return new Edit.Purge(id, revisions);
  }

  /** The response has no error for a single id, and a 4xx status means that nothing was stored. */
  private static List<EditResult> requireAllSaved(List<EditBatch.Outcome> outcomes) {
    List<EditResult> results = new ArrayList<>(outcomes.size());
    DatabaseException refusal = null;
    for (EditBatch.Outcome outcome : outcomes) {
      switch (outcome) {
        case EditBatch.Saved saved -> results.add(saved.result());
        case EditBatch.Refused refused -> refusal = refused.error();
      }
    }
    if (refusal != null) {
      throw results.isEmpty()
          ? refusal
          : DatabaseException.createUnavailable(
              "Only some ids were purged: " + refusal.getReason());
    }
    return results;
  }

  private static Response createResponse(List<Edit> edits, List<EditResult> results) {
    JsonWriter writer = new JsonWriter().beginObject().writeName("purge_seq").writeNull();
    writeRevisionsById(writer.writeName("purged"), edits, results, EditResult::revisions);
    writeRevisionsById(writer.writeName("remaining"), edits, results, EditResult::remaining);
    return Response.createJson(201, writer.endObject());
  }

  private static void writeRevisionsById(
      JsonWriter writer,
      List<Edit> edits,
      List<EditResult> results,
      Function<EditResult, List<Revision>> getRevisions) {
    writer.beginObject();
    for (int index = 0; index < edits.size(); index++) {
      writer.writeName(edits.get(index).id());
      writer.writeRevisions(getRevisions.apply(results.get(index)));
    }
    writer.endObject();
  }
}
