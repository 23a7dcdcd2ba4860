package io.purgedb.coordinator.suppression;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.document.DocumentService;
import io.purgedb.coordinator.document.DocumentServiceDecorator;
import io.purgedb.model.Edit;
import io.purgedb.model.EditResult;
import io.purgedb.runtime.EventLoop;
import java.util.concurrent.CompletableFuture;

/** Records a client's purge of every revision in {@link ErasedIds}, before it runs. Thread-safe. */
public final class PurgeTimeRecorder extends DocumentServiceDecorator {
  private final EventLoop loop;
  private final SharedCounterEdits counterEdits = new SharedCounterEdits();

  public PurgeTimeRecorder(EventLoop loop, DocumentService documents) {
    super(documents);
    this.loop = loop;
  }

  @Override
  public CompletableFuture<EditResult> edit(DatabaseInfo database, Edit edit) {
    if (!(edit instanceof Edit.PurgeAll purge)
        || purge.epoch() != Edit.PurgeAll.CURRENT_EPOCH
        || !ErasedIds.isRestored(database)) {
      return documents.edit(database, edit);
    }
    int number = BackupNumbers.computeSuccessor(loop.getEpochMillis(), 0);
    return counterEdits
        .raiseCounter(documents, database, number)
        .thenCompose(_ -> new ErasedIds(loop, documents, database).recordId(edit.id(), number))
        .thenCompose(_ -> documents.edit(database, edit));
  }
}
