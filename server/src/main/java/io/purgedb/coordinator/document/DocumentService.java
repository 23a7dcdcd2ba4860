package io.purgedb.coordinator.document;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.model.Document;
import io.purgedb.model.Edit;
import io.purgedb.model.EditResult;
import java.util.concurrent.CompletableFuture;

/**
 * Quorum reads and edits of single documents. Thread-safe: each call runs on the worker that owns
 * the document's shard, and its future completes there. A future fails with a {@link
 * io.purgedb.model.DatabaseException}; after a 4xx status nothing was stored.
 */
public interface DocumentService {
  /**
   * Returns a state that is durable on two copies and reflects every edit saved before the call.
   */
  CompletableFuture<Document> read(DatabaseInfo database, byte[] id, boolean needsFullHistory);

  /**
   * Completes once {@code edit} is durable on two copies. To order two edits of one id, start the
   * second after the first completes. A batch should keep at most a few hundred edits in flight.
   */
  CompletableFuture<EditResult> edit(DatabaseInfo database, Edit edit);

  /**
   * Fails if {@link #edit} would refuse the body of {@code edit} in the state {@code document}, so
   * that its attachments are not uploaded.
   */
  default CompletableFuture<Void> checkContent(
      DatabaseInfo database, Document document, Edit edit) {
    return CompletableFuture.completedFuture(null);
  }

  /**
   * Fails with status 503 if the write {@code edit} may match a selector order that this node
   * learned of from {@code startNanos} on. That order would not erase a chunk that is stored now.
   */
  default CompletableFuture<Void> checkNewOrders(
      DatabaseInfo database, Edit edit, long startNanos) {
    return CompletableFuture.completedFuture(null);
  }

  /** Returns the check of the chunks of {@code edit}, whose attachments are unfinished. */
  default LateWriteCheck createChunkCheck(DatabaseInfo database, Edit edit) {
    return LateWriteCheck.NONE;
  }

  /**
   * Returns whether {@code edit}, which ended with {@code failure}, may match a selector order that
   * is known to have overlapped it.
   */
  default CompletableFuture<Boolean> mayMatchOverlappingOrder(
      DatabaseInfo database, Edit edit, Throwable failure) {
    return CompletableFuture.completedFuture(false);
  }
}
