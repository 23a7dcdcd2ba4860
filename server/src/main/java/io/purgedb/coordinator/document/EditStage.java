package io.purgedb.coordinator.document;

import io.purgedb.model.Document;
import io.purgedb.model.Edit;
import io.purgedb.model.EditResult;
import java.util.concurrent.CompletableFuture;

/** One step between a client's edit and its quorum write. Thread-safe. */
public interface EditStage {
  /** Returns false if {@code edit} bypasses this stage. */
  boolean appliesTo(EditContext context, Edit edit);

  /** Refuses {@code edit} with a failed future, or passes it or other edits to {@code next}. */
  CompletableFuture<EditResult> processEdit(EditContext context, Edit edit, EditChain next);

  /**
   * Fails if {@link #processEdit} would refuse {@code edit} in the state {@code owner}, so that its
   * attachments are not stored. They may still lack their lengths and digests.
   */
  default CompletableFuture<Void> checkUpload(EditContext context, Document owner, Edit edit) {
    return CompletableFuture.completedFuture(null);
  }
}
