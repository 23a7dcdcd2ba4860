package io.purgedb.repository.task;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.cluster.ClusterMetadata;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.MetadataService;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Encoding;
import io.purgedb.model.FeatureLevels;
import io.purgedb.runtime.EventLoop;
import io.purgedb.transport.Codec;
import io.purgedb.transport.Method;
import io.purgedb.transport.MethodId;
import io.purgedb.transport.Rpc;
import io.purgedb.transport.WorkerRouting;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Forwards the requests of a command to the {@link TaskExecutor} of any node. Thread-safe. */
public final class TaskService {
  private record Poll(String taskId, String userName, byte[] start) {}

  private static final long WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(6);

  private static final Method<Poll, byte[]> POLL_TASK =
      new Method<Poll, byte[]>(
              MethodId.POLL_SHARD_TASK,
              new Codec<>(
                  (buffer, poll) -> {
                    Encoding.writeString(buffer, poll.taskId());
                    Encoding.writeString(buffer, poll.userName());
                    Encoding.writeBytes(buffer, poll.start());
                  },
                  buffer ->
                      new Poll(
                          Encoding.readString(buffer),
                          Encoding.readString(buffer),
                          Encoding.readBytes(buffer))),
              new Codec<>(Encoding::writeBytes, Encoding::readBytes))
          .withRouting(WorkerRouting.toAnyWorker());

  private final EventLoop loop;
  private final Rpc rpc;
  private final MetadataService metadata;
  private final TaskExecutor executor;

  /**
   * {@code loop}, which {@code executor} uses too, and {@code rpc} are those of the first worker.
   */
  public TaskService(EventLoop loop, Rpc rpc, MetadataService metadata, TaskExecutor executor) {
    this.loop = loop;
    this.rpc = rpc;
    this.metadata = metadata;
    this.executor = executor;
    loop.execute(
        () ->
            rpc.register(
                POLL_TASK,
                poll ->
                    executor.pollTask(poll.taskId(), poll.userName(), poll.start(), WAIT_NANOS)));
  }

  /**
   * Fails with status 409 below feature level 7, and with 404 for an unknown {@code databaseId}.
   */
  public CompletableFuture<TaskProtocol.Plan> readPlan(long databaseId) {
    return metadata
        .readLatest()
        .thenApply(
            state -> {
              checkFeatureLevel(state);
              DatabaseInfo database =
                  state
                      .findDatabase(databaseId)
                      .orElseThrow(DatabaseException::createDatabaseNotFound);
              return new TaskProtocol.Plan(database.placement(), executor.getSlotCount());
            });
  }

  /** Calls {@link TaskExecutor#pollTask} on {@code nodeId}, or fails with status 503. */
  public CompletableFuture<byte[]> pollTask(
      int nodeId, String taskId, String userName, byte[] start) {
    ClusterMetadata state = metadata.getCurrent();
    checkFeatureLevel(state);
    if (!state.nodes().containsKey(nodeId)) {
      throw DatabaseException.createUnavailable("Node " + nodeId + " is no member of the cluster.");
    }
    return completedFuture(new Poll(taskId, userName, start))
        .thenComposeAsync(poll -> rpc.call(nodeId, POLL_TASK, poll, TIMEOUT_NANOS), loop);
  }

  private static void checkFeatureLevel(ClusterMetadata state) {
    if (!state.hasFeatureLevel(FeatureLevels.LEVEL_7)) {
      throw DatabaseException.createConflict(
          "Backups and restores on the nodes need feature level 7.");
    }
  }
}
