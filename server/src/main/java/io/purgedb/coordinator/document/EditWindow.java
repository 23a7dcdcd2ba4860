package io.purgedb.coordinator.document;

import io.purgedb.model.DatabaseException;
import io.purgedb.model.Edit;
import io.purgedb.model.EditResult;
import io.purgedb.runtime.InFlightWindow;
import java.util.concurrent.CompletableFuture;

/**
 * Bounds the edits that all bulk requests of a node have in flight, in count and in bytes. Further
 * edits wait here in FIFO order, before their timeout starts. An edit whose client has gone by then
 * fails, because the client's retry would queue behind it. Thread-safe.
 */
public final class EditWindow implements EditStage {
  static final int MAX_IN_FLIGHT_COUNT = 1024;
  private static final int MAX_IN_FLIGHT_BYTES = 8 << 20;

  private record WaitingEdit(int sizeBytes, CompletableFuture<Void> start) {}

  private final InFlightWindow<WaitingEdit> window =
      new InFlightWindow<>(
          MAX_IN_FLIGHT_COUNT,
          MAX_IN_FLIGHT_BYTES,
          WaitingEdit::sizeBytes,
          waiting -> waiting.start().complete(null));

  @Override
  public boolean appliesTo(EditContext context, Edit edit) {
    return context.isBulk();
  }

  @Override
  public CompletableFuture<EditResult> processEdit(EditContext context, Edit edit, EditChain next) {
    WaitingEdit waiting = new WaitingEdit(edit.getContentSizeBytes(), new CompletableFuture<>());
    CompletableFuture<EditResult> result =
        waiting
            .start()
            .thenCompose(
                _ ->
                    context.isAborted().getAsBoolean()
                        ? CompletableFuture.<EditResult>failedFuture(
                            DatabaseException.createUnavailable(
                                "The client closed the connection."))
                        : next.edit(context.database(), edit))
            .whenComplete((_, _) -> window.finishTask(waiting));
    window.enqueueLast(waiting);
    window.drainQueue();
    return result;
  }
}
