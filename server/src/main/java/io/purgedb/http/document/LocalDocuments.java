package io.purgedb.http.document;

import static java.nio.charset.StandardCharsets.UTF_8;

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
import io.purgedb.runtime.KeyedQueue;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;

/**
 * Gives {@code _local} documents CouchDB's semantics: the last write wins, whatever revision it
 * names. They are stored like other documents, and the {@code N} of their revision {@code 0-N} is
 * the generation. Requests for other ids pass through. Thread-safe.
 */
public final class LocalDocuments extends DocumentServiceDecorator {
  /** How long a write may wait for, and retry after, concurrent writes of the same document. */
  private static final long TIMEOUT_SECONDS = 30;

  private static final Pattern LOCAL_REVISION = Pattern.compile("0-[0-9]+");

  /** CouchDB reports the revision {@code 0-0} for a deletion. */
  private static final EditResult DELETED =
      new EditResult(List.of(new Revision(0, 0, 0)), List.of());

  private record QueueKey(long databaseId, String id) {}

  private final KeyedQueue<QueueKey, EditResult> writes = new KeyedQueue<>();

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
        ? enqueueWrite(database, update)
        : documents.edit(database, edit);
  }

  /** Runs the writes of one id in sequence, so that only those of other nodes cause retries. */
  private CompletableFuture<EditResult> enqueueWrite(DatabaseInfo database, Edit.Update update) {
    long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(TIMEOUT_SECONDS);
    QueueKey key = new QueueKey(database.id(), new String(update.id(), UTF_8));
    return writes.runInSequence(key, () -> overwriteDocument(database, update, deadlineNanos));
  }

  private CompletableFuture<EditResult> overwriteDocument(
      DatabaseInfo database, Edit.Update update, long deadlineNanos) {
    if (System.nanoTime() - deadlineNanos >= 0) {
      throw DatabaseException.createUnavailable(
          "Other writes of the local document delayed this one for " + TIMEOUT_SECONDS + " s.");
    }
    return documents
        .read(database, update.id(), false)
        .thenCompose(document -> replaceLeaves(database, update, document))
        .exceptionallyCompose(
            failure ->
                DatabaseException.hasStatus(failure, 409)
                    ? overwriteDocument(database, update, deadlineNanos)
                    : CompletableFuture.failedFuture(failure));
  }

  /** A write with an unknown outcome can leave another live leaf, which is deleted first. */
  private CompletableFuture<EditResult> replaceLeaves(
      DatabaseInfo database, Edit.Update update, Document document) {
    Leaf lastWrite = document.getWinner();
    Revision parent = lastWrite == null ? null : lastWrite.revision();
    CompletableFuture<?> cleanup = CompletableFuture.completedFuture(null);
    for (Leaf leaf : document.leaves()) {
      if (!leaf.isDeleted() && !leaf.revision().equals(parent)) {
        Edit deletion = new Edit.Update(update.id(), leaf.revision(), Content.TOMBSTONE);
        cleanup = cleanup.thenCompose(_ -> documents.edit(database, deletion));
      }
    }
    return cleanup.thenCompose(
        _ -> {
          if (!update.content().isDeleted()) {

            return documents.edit(database, new Edit.Update(update.id(), parent, update.content()));
          }
          if (lastWrite == null || lastWrite.isDeleted()) {
            throw DatabaseException.createNotFound("missing");
          }
          return documents
              .edit(database, new Edit.Update(update.id(), parent, Document.FINAL_TOMBSTONE))
              .thenApply(_ -> DELETED);
        });
  }
}
