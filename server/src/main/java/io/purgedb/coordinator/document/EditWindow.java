package io.purgedb.coordinator.document;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.model.Edit;
import io.purgedb.model.EditResult;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the edits that all bulk requests of a node have in flight, in count and in bytes. Further
 * edits wait here in FIFO order, before their timeout starts. Thread-safe.
 */
public final class EditWindow extends DocumentServiceDecorator {
  static final int MAX_IN_FLIGHT_COUNT = 1024;
  private static final int MAX_IN_FLIGHT_BYTES = 8 << 20;

  private record WaitingEdit(int sizeBytes, CompletableFuture<Void> start) {}

  /** Lets one thread at a time start edits, without recursion if they complete synchronously. */
  private final AtomicInteger drainRequestCount = new AtomicInteger();

  // Guarded by this.
  private final Queue<WaitingEdit> waitingEdits = new ArrayDeque<>();
  private long inFlightBytes;

  public EditWindow(DocumentService documents) {
    super(documents);
  }

  @Override
  public CompletableFuture<EditResult> edit(DatabaseInfo database, Edit edit) {
    int sizeBytes = Math.max(edit.getContentSizeBytes(), MAX_IN_FLIGHT_BYTES / MAX_IN_FLIGHT_COUNT);
    CompletableFuture<Void> start = new CompletableFuture<>();
    CompletableFuture<EditResult> result =
        start
            .thenCompose(_ -> documents.edit(database, edit))
            .whenComplete((_, _) -> finishEdit(sizeBytes));
    synchronized (this) {
      waitingEdits.add(new WaitingEdit(sizeBytes, start));
    }
    drainQueue();
    return result;
  }

  private void finishEdit(int sizeBytes) {
    synchronized (this) {
      inFlightBytes -= sizeBytes;
    }
    drainQueue();
  }

  private void drainQueue() {
    if (drainRequestCount.getAndIncrement() == 0) {
      do {
        for (WaitingEdit edit = takeNextEdit(); edit != null; edit = takeNextEdit()) {
          edit.start().complete(null);
        }
      } while (drainRequestCount.decrementAndGet() > 0);
    }
  }

  private synchronized @Nullable WaitingEdit takeNextEdit() {
    WaitingEdit edit = inFlightBytes < MAX_IN_FLIGHT_BYTES ? waitingEdits.poll() : null;
    inFlightBytes += edit != null ? edit.sizeBytes() : 0;
    return edit;
  }
}
