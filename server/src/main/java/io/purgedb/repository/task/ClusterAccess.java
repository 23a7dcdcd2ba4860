package io.purgedb.repository.task;

import io.purgedb.backup.RestoreService;
import io.purgedb.transfer.RestoreSink;
import io.purgedb.transfer.StateSource;
import java.util.Set;
import java.util.function.Consumer;

/** How a task reaches the cluster: through HTTP in a command, and directly in a node. */
public interface ClusterAccess {
  /**
   * The source fails with status 404 unless the serving database {@code name} has {@code
   * databaseId}.
   */
  StateSource openSource(String name, long databaseId);

  /**
   * Opens the restore whose staging database has {@code stagingId}.
   *
   * @param keepIds the documents to admit if they are unresolved
   * @param resultListener receives the result of each batch of documents, on any thread
   */
  RestoreSink openSink(
      long stagingId, Set<String> keepIds, Consumer<RestoreService.UploadResult> resultListener);
}
