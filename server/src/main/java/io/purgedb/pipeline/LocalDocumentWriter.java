package io.purgedb.pipeline;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.document.DocumentService;
import io.purgedb.coordinator.document.EditChain;
import io.purgedb.coordinator.document.EditContext;
import io.purgedb.coordinator.document.EditStage;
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
import java.util.function.LongSupplier;

/**
 * Gives {@code _local} documents CouchDB's semantics: the last write wins, whatever revision it
 * names. They are stored like other documents, and the {@code N} of their revision {@code 0-N} is
 * the generation. Thread-safe.
 */
public final class LocalDocumentWriter implements EditStage {

  /** CouchDB reports the revision {@code 0-0} for a deletion. */
  private static final EditResult DELETED =
      new EditResult(List.of(new Revision(0, 0, 0)), List.of());

  private record QueueKey(long databaseId, String id) {}

  private final KeyedQueue<QueueKey, EditResult> writes = new KeyedQueue<>();

  private final LongSupplier nanoClock;

  public LocalDocumentWriter(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  @Override
  public boolean appliesTo(EditContext context, Edit edit) {
    return edit instanceof Edit.Update && Document.isLocalId(edit.id());
  }

  @Override
  public CompletableFuture<EditResult> processEdit(EditContext context, Edit edit, EditChain next) {
    // With the writes of one id in sequence, only those of other nodes cause retries.
    QueueKey key = new QueueKey(context.database().id(), new String(edit.id(), UTF_8));
    return writes.runInSequence(key, () -> overwriteDocument(context, (Edit.Update) edit, next));
  }

  private CompletableFuture<EditResult> overwriteDocument(
      EditContext context, Edit.Update update, EditChain next) {
    if (nanoClock.getAsLong() - context.deadlineNanos() >= 0) {
      throw DatabaseException.createUnavailable(
          "The write timed out behind other writes of the local document.");
    }
    return next.read(context.database(), update.id(), false)
        .thenCompose(document -> replaceLeaves(next, context.database(), update, document))
        .exceptionallyCompose(
            failure ->
                DatabaseException.hasStatus(failure, 409)
                    ? overwriteDocument(context, update, next)
                    : CompletableFuture.failedFuture(failure));
  }

  /** A write with an unknown outcome can leave another live leaf, which is deleted first. */
  private static CompletableFuture<EditResult> replaceLeaves(
      DocumentService documents, DatabaseInfo database, Edit.Update update, Document document) {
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
