package io.purgedb.http.document;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.document.DocumentService;
import io.purgedb.coordinator.document.DocumentServiceDecorator;
import io.purgedb.http.DocumentRenderer;
import io.purgedb.http.JsonWriter;
import io.purgedb.http.Parameters;
import io.purgedb.http.Response;
import io.purgedb.model.Content;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.Edit;
import io.purgedb.model.EditResult;
import io.purgedb.model.Leaf;
import io.purgedb.model.Revision;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;

/**
 * Gives {@code _local} documents CouchDB's semantics: the last write wins, whatever revision it
 * names. They are stored like other documents, and the {@code N} of their revision {@code 0-N} is
 * the generation. Requests for other ids pass through. Thread-safe.
 */
final class LocalDocuments extends DocumentServiceDecorator {
  /** Each further attempt follows a concurrent write of the same document. */
  private static final int MAX_ATTEMPT_COUNT = 64;

  private static final Pattern LOCAL_REVISION = Pattern.compile("0-[0-9]+");

  /** CouchDB reports the revision {@code 0-0} for a deletion. */
  private static final EditResult DELETED =
      new EditResult(List.of(new Revision(0, 0, 0)), List.of());

  LocalDocuments(DocumentService documents) {
    super(documents);
  }

  static boolean isLocalRevision(String text) {
    return text.startsWith("0") && LOCAL_REVISION.matcher(text).matches();
  }

  static Response render(Document document, Parameters parameters) {
    if (parameters.getBoolean("revs", false) || parameters.findString("open_revs") != null) {
      throw DatabaseException.createBadRequest(
          "`revs` and `open_revs` are not supported, because a local document has no history.");
    }
    String revision = parameters.findString("rev");
    Leaf winner = document.getWinner();
    if (winner == null
        || winner.isDeleted()
        || (revision != null && !revision.equals("0-" + winner.revision().generation()))) {
      return Response.createError(DatabaseException.createNotFound("missing"));
    }
    JsonWriter writer = new JsonWriter();
    DocumentRenderer.PLAIN.render(writer, document, winner);
    return Response.createJson(200, writer);
  }

  @Override
  public CompletableFuture<EditResult> edit(DatabaseInfo database, Edit edit) {
    return edit instanceof Edit.Update update && Document.isLocalId(update.id())
        ? overwriteDocument(database, update, 1)
        : documents.edit(database, edit);
  }

  private CompletableFuture<EditResult> overwriteDocument(
      DatabaseInfo database, Edit.Update update, int attemptNumber) {
    return documents
        .read(database, update.id(), false)
        .thenCompose(
            document ->
                replaceLeaves(
                    database,
                    update,
                    document.leaves().stream().filter(leaf -> !leaf.isDeleted()).toList()))
        .exceptionallyCompose(
            failure ->
                DatabaseException.hasStatus(failure, 409) && attemptNumber < MAX_ATTEMPT_COUNT
                    ? overwriteDocument(database, update, attemptNumber + 1)
                    : CompletableFuture.failedFuture(failure));
  }

  /** A write with an unknown outcome can leave a second live leaf, which must not win later. */
  private CompletableFuture<EditResult> replaceLeaves(
      DatabaseInfo database, Edit.Update update, List<Leaf> liveLeaves) {
    if (liveLeaves.size() > 1) {
      return deleteLeaf(database, update.id(), liveLeaves.getLast())
          .thenCompose(
              _ -> replaceLeaves(database, update, liveLeaves.subList(0, liveLeaves.size() - 1)));
    }
    if (!update.content().isDeleted()) {
      Revision parent = liveLeaves.isEmpty() ? null : liveLeaves.getFirst().revision();
      return documents.edit(database, new Edit.Update(update.id(), parent, update.content()));
    }
    return liveLeaves.isEmpty()
        ? CompletableFuture.failedFuture(DatabaseException.createNotFound("missing"))
        : deleteLeaf(database, update.id(), liveLeaves.getFirst()).thenApply(_ -> DELETED);
  }

  private CompletableFuture<EditResult> deleteLeaf(DatabaseInfo database, byte[] id, Leaf leaf) {
    return documents.edit(database, new Edit.Update(id, leaf.revision(), Content.TOMBSTONE));
  }
}
