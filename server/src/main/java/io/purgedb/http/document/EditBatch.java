package io.purgedb.http.document;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.document.DocumentService;
import io.purgedb.http.Failures;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Edit;
import io.purgedb.model.EditResult;
import it.unimi.dsi.fastutil.ints.IntArrayFIFOQueue;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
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

  /** The edit got a 4xx error and stored nothing. */
  record Refused(DatabaseException error) implements Outcome {}

  private static final int NO_EDIT = -1;

  private final DocumentService documents;
  private final DatabaseInfo database;
  private final List<Edit> edits;
  private final CompletableFuture<List<Outcome>> completion = new CompletableFuture<>();

  /** For each edit, the index of the next edit of its id. */
  private final int[] successorIndexes;

  /** Lets one thread at a time start edits, without recursion if they complete synchronously. */
  private final AtomicInteger advanceRequestCount = new AtomicInteger();

  // Guarded by this.
  private final Outcome[] outcomes;
  private final IntArrayFIFOQueue readyIndexes = new IntArrayFIFOQueue();
  private int inFlightCount;
  private int inFlightBytes;
  private @Nullable DatabaseException serverError;

  private EditBatch(DocumentService documents, DatabaseInfo database, List<Edit> edits) {
    this.documents = documents;
    this.database = database;
    this.edits = edits;
    outcomes = new Outcome[edits.size()];
    successorIndexes = new int[edits.size()];
    Map<ByteBuffer, Integer> lastIndexById = HashMap.newHashMap(edits.size());
    for (int index = 0; index < edits.size(); index++) {
      successorIndexes[index] = NO_EDIT;
      Integer previousIndex = lastIndexById.put(ByteBuffer.wrap(edits.get(index).id()), index);
      if (previousIndex == null) {
        readyIndexes.enqueue(index);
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
    batch.advanceBatch();
    return batch.completion;
  }

  private void advanceBatch() {
    if (advanceRequestCount.getAndIncrement() > 0) {
      return;
    }
    do {
      for (int index = takeReadyIndex(); index != NO_EDIT; index = takeReadyIndex()) {
        startEdit(index);
      }
    } while (advanceRequestCount.decrementAndGet() > 0);
    if (isFinished()) {
      if (serverError != null) {
        completion.completeExceptionally(serverError);
      } else {
        completion.complete(List.of(outcomes));
      }
    }
  }

  private synchronized boolean isFinished() {
    return inFlightCount == 0 && (serverError != null || readyIndexes.isEmpty());
  }

  private synchronized int takeReadyIndex() {
    if (readyIndexes.isEmpty()
        || serverError != null
        || inFlightCount >= MAX_IN_FLIGHT_COUNT
        || inFlightBytes >= MAX_IN_FLIGHT_BYTES) {
      return NO_EDIT;
    }
    int index = readyIndexes.dequeueInt();
    inFlightCount++;
    inFlightBytes += edits.get(index).getContentSizeBytes();
    return index;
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
          advanceBatch();
        });
  }

  private synchronized void recordOutcome(
      int index, EditResult result, @Nullable Throwable failure) {
    inFlightCount--;
    inFlightBytes -= edits.get(index).getContentSizeBytes();
    DatabaseException error = failure != null ? Failures.toError(failure) : null;
    if (error == null) {
      outcomes[index] = new Saved(result);
    } else if (error.getStatus() < 500) {
      outcomes[index] = new Refused(error);
    } else if (serverError == null) {
      serverError = error;
    }
    if (successorIndexes[index] != NO_EDIT) {
      readyIndexes.enqueueFirst(successorIndexes[index]);
    }
  }
}
