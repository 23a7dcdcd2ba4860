package io.purgedb.coordinator.suppression;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.document.DocumentService;
import io.purgedb.model.EditResult;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Lets the purges of one second share one edit of the {@link BackupNumbers} counter, which is a
 * single document. Thread-safe.
 */
public final class SharedCounterEdits {
  private record CounterEdit(int number, CompletableFuture<EditResult> result) {}

  private final Map<Long, CounterEdit> counterEditsByDatabaseId = new ConcurrentHashMap<>();

  CompletableFuture<EditResult> raiseCounter(
      DocumentService documents, DatabaseInfo database, int number) {
    return counterEditsByDatabaseId
        .compute(
            database.id(),
            (_, previous) ->
                previous != null
                        && previous.number() >= number
                        && !previous.result().isCompletedExceptionally()
                    ? previous
                    : new CounterEdit(
                        number, documents.edit(database, BackupNumbers.createCounterEdit(number))))
        .result();
  }
}
