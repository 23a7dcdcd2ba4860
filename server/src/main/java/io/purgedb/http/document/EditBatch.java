package io.purgedb.http.document;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.document.DocumentService;
import io.purgedb.http.Failures;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Edit;
import io.purgedb.model.EditResult;
import io.purgedb.runtime.InFlightWindow;
import io.purgedb.script.ScriptResult;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Runs the edits of one request with a bounded window in flight, and those of one id in request
 * order. The worker that completes an edit starts the next, so no thread waits for the batch.
 */
final class EditBatch {
  static final int MAX_IN_FLIGHT_COUNT = 256;
  static final int MAX_IN_FLIGHT_BYTES = 4 << 20;

  /** What became of one edit. */
  sealed interface Outcome {}

  record Saved(EditResult result) implements Outcome {}

  /** The edit got a 4xx error or its validation failed, so it stored nothing. */
  record Refused(DatabaseException error) implements Outcome {}

  private static final int NO_EDIT = -1;

  private final DocumentService documents;
  private final DatabaseInfo database;
  private final List<Edit> edits;
  private final CompletableFuture<List<Outcome>> completion = new CompletableFuture<>();

  /** For each edit, the index of the next edit of its id. */
  private final int[] successorIndexes;

  /** Holds the indexes of the edits whose predecessors have ended. */
  private final InFlightWindow<Integer> window;

  // Guarded by this.
  private final Outcome[] outcomes;
  private @Nullable DatabaseException serverError;

  private EditBatch(DocumentService documents, DatabaseInfo database, List<Edit> edits) {
    this.documents = documents;
    this.database = database;
    this.edits = edits;
    window =
        new InFlightWindow<>(
            MAX_IN_FLIGHT_COUNT,
            MAX_IN_FLIGHT_BYTES,
            index -> edits.get(index).getContentSizeBytes(),
            this::startEdit);
    outcomes = new Outcome[edits.size()];
    successorIndexes = new int[edits.size()];
    Map<ByteBuffer, Integer> lastIndexById = HashMap.newHashMap(edits.size());
    for (int index = 0; index < edits.size(); index++) {
      successorIndexes[index] = NO_EDIT;
      Integer previousIndex = lastIndexById.put(ByteBuffer.wrap(edits.get(index).id()), index);
      if (previousIndex == null) {
        window.enqueueLast(index);
      } else {
        successorIndexes[previousIndex] = index;
      }
    }
  }

  /**
   * Returns the outcomes in the order of {@code edits}. If an outcome is unknown, no further edit
   * starts, and the future fails with that 5xx error once the edits in flight have ended.
   */
  static CompletableFuture<List<Outcome>> run(
      DocumentService documents, DatabaseInfo database, List<Edit> edits) {
    EditBatch batch = new EditBatch(documents, database, edits);
    batch.window.drainQueue();
    batch.completeIfIdle();
    return batch.completion;
  }

  private void completeIfIdle() {
    if (!window.isIdle()) {
      return;
    }
    if (serverError != null) {
      completion.completeExceptionally(serverError);
    } else {
      completion.complete(List.of(outcomes));
    }
  }

  private void startEdit(int index) {
    CompletableFuture<EditResult> edit;
    try {
      edit = documents.edit(database, edits.get(index));
    } catch (RuntimeException failure) {
      edit = CompletableFuture.failedFuture(failure);
    }
    edit.whenComplete(
        (result, failure) -> {
          recordOutcome(index, result, failure);
          window.finishTask(index);
          completeIfIdle();
        });
  }

  private synchronized void recordOutcome(
      int index, EditResult result, @Nullable Throwable failure) {
    DatabaseException error = failure != null ? Failures.toError(failure) : null;
    if (error == null) {
      outcomes[index] = new Saved(result);
    } else if (error.getStatus() < 500 || ScriptResult.isScriptError(error)) {
      outcomes[index] = new Refused(error);
    } else if (serverError == null) {
      serverError = error;
      window.clearQueue();
    }
    if (serverError == null && successorIndexes[index] != NO_EDIT) {
      window.enqueueFirst(successorIndexes[index]);
    }
  }
}
