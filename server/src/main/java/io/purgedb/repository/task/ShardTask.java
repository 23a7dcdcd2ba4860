package io.purgedb.repository.task;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.purgedb.repository.StoredObjects;
import java.io.IOException;
import java.util.function.LongConsumer;

/**
 * The work on one table of a repository, with the result type {@code R}. A task and its result are
 * sent as JSON. It may run again after a failure, even while an earlier attempt still runs: a
 * backup only adds objects with random names, and the merges of a restore are idempotent.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "task_type")
@JsonSubTypes({
  @JsonSubTypes.Type(ListPacksTask.class),
  @JsonSubTypes.Type(BackupTask.class),
  @JsonSubTypes.Type(RestoreTask.class)
})
public sealed interface ShardTask<R> permits ListPacksTask, BackupTask, RestoreTask {
  /** {@code progressListener} receives the number of each batch of processed states. */
  record Context(StoredObjects objects, ClusterAccess cluster, LongConsumer progressListener) {}

  R runTask(Context context) throws IOException, InterruptedException;
}
