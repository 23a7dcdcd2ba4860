package io.purgedb.cli;

import io.purgedb.repository.StoredObjects;
import io.purgedb.repository.task.ClusterAccess;
import io.purgedb.repository.task.ShardTask;
import io.purgedb.transfer.BlockingOperation;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;

/** Runs the tasks in this process, and spreads their requests over the nodes of {@code clients}. */
record CommandTaskRunner(StoredObjects objects, List<ApiClient> clients)
    implements ShardTaskRunner {
  private static final int MAX_CONCURRENT_TASK_COUNT =
      Math.clamp(Runtime.getRuntime().availableProcessors(), 12, 24);

  @Override
  public <R> List<R> runTasks(
      long databaseId,
      int tableCount,
      IntFunction<ShardTask<R>> createTask,
      Class<R> resultType,
      Progress progress)
      throws IOException, InterruptedException {
    return mapTables(
        tableCount,
        index -> {
          ClusterAccess cluster = new HttpClusterAccess(clients.get(index % clients.size()));
          return () ->
              createTask
                  .apply(index)
                  .runTask(new ShardTask.Context(objects, cluster, progress::addCount));
        });
  }

  /** Runs the operation of each table on a bounded number of threads. */
  static <T> List<T> mapTables(int tableCount, IntFunction<BlockingOperation<T>> createOperation)
      throws IOException, InterruptedException {
    List<CompletableFuture<T>> results = new ArrayList<>();
    try (TaskPool pool = new TaskPool(MAX_CONCURRENT_TASK_COUNT)) {
      for (int index = 0; index < tableCount; index++) {
        results.add(pool.submitTask(createOperation.apply(index)));
      }
      pool.awaitTasks();
    }
    return results.stream().map(CompletableFuture::join).toList();
  }
}
