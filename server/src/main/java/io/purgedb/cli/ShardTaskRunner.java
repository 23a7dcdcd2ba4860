package io.purgedb.cli;

import io.purgedb.repository.task.ShardTask;
import java.io.IOException;
import java.util.List;
import java.util.function.IntFunction;

/** Runs one task for each table of a repository. */
interface ShardTaskRunner {
  /**
   * Returns the results in the order of the tables.
   *
   * @param databaseId the database that the tasks read or write. It has {@code tableCount} shards,
   *     or a multiple of that
   */
  <R> List<R> runTasks(
      long databaseId,
      int tableCount,
      IntFunction<ShardTask<R>> createTask,
      Class<R> resultType,
      Progress progress)
      throws IOException, InterruptedException;
}
