package io.purgedb.repository.task;

import io.purgedb.repository.BucketCredentials;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The JSON messages between a command and the nodes that run its tasks. */
public final class TaskProtocol {
  /**
   * A node refuses a task with this status while its other tasks occupy its slots or its memory.
   */
  public static final int BUSY_STATUS = 429;

  /** The error of a task that has ended because the tables of other tasks occupy the memory. */
  public static final String MEMORY_ERROR = "task_memory_occupied";

  /**
   * The nodes that can run the tasks of a database.
   *
   * @param placement for each shard, the node of each copy
   * @param slotCount the number of tasks that the answering node runs at once
   */
  public record Plan(List<List<Integer>> placement, int slotCount) {}

  /**
   * Where a node finds a repository.
   *
   * @param location an absolute directory, or {@code s3:URL}
   * @param credentials null for a directory
   */
  public record RepositoryAddress(
      String location, String repositoryId, @Nullable BucketCredentials credentials) {}

  /** A node holds it only in memory, and only while the task runs. */
  public record Start(RepositoryAddress repository, ShardTask<?> task) {}

  /** Another attempt may succeed if {@code status} is 503 or {@link #BUSY_STATUS}. */
  public record Failure(int status, String error, String message) {}

  /** A running task has neither {@code result} nor {@code failure}. */
  public record Status(long progressCount, @Nullable Object result, @Nullable Failure failure) {}

  private TaskProtocol() {}
}
