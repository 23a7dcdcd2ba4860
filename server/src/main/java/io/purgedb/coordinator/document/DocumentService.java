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
   * As {@link #read}, for a state that a client will see. It fails with status 503 while an
   * interrupted purge may still remove a leaf. A service with a single copy has no such state.
   */
  default CompletableFuture<Document> readResolved(
      DatabaseInfo database, byte[] id, boolean needsFullHistory) {
    return read(database, id, needsFullHistory);
  }

  /**
   * Completes once {@code edit} is durable on two copies. To order two edits of one id, start the
   * second after the first completes. A batch should keep at most a few hundred edits in flight.
   */
  CompletableFuture<EditResult> edit(DatabaseInfo database, Edit edit);

  /** As the other overload. The copies store {@code edit} only while {@code grant} is current. */
  default CompletableFuture<EditResult> edit(DatabaseInfo database, Edit edit, AccessGrant grant) {
    return edit(database, edit);
  }
}
