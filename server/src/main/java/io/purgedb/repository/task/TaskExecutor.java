package io.purgedb.repository.task;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.admin.AdminJson;
import io.purgedb.repository.ObjectStore;
import io.purgedb.repository.Repository;
import io.purgedb.repository.StoredObjects;
import io.purgedb.runtime.EventLoop;
import io.purgedb.transfer.ApiException;
import java.io.IOException;
import java.nio.channels.ClosedByInterruptException;
import java.nio.file.FileSystemException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;

/**
 * Runs the tasks that commands send to one node, on threads of their own. A task ends with its
 * lease, which each poll renews, so the keys and credentials of a command do not outlast it.
 */
public final class TaskExecutor {
  /** Creates the access of one task to the node's services. */
  @FunctionalInterface
  public interface AccessFactory {
    ClusterAccess openAccess(String userName);
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(TaskExecutor.class);
  private static final long LEASE_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** The buffers of a pack and of the pages or batches in flight. */
  private static final long TASK_BUFFER_BYTES = 48 << 20;

  /** The objects of one version in a table, and the maps over them. */
  private static final long VERSION_HEAP_BYTES = 400;

  private final EventLoop loop;
  private final AccessFactory accessFactory;
  private final int slotCount;
  private final long maxTableBytes;
  private final AtomicLong reservedTableBytes = new AtomicLong();
  private final Semaphore slots;
  private final Map<String, Attempt> attemptsById = new HashMap<>();

  /**
   * The buffers of the tasks take at most an eighth of {@code heapBytes}, and their tables a
   * quarter.
   */
  public TaskExecutor(
      EventLoop loop, AccessFactory accessFactory, int workerCount, long heapBytes) {
    this.loop = loop;
    this.accessFactory = accessFactory;
    // A task waits for a page or a sync during about half of its time.
    slotCount = Math.clamp(heapBytes / 8 / TASK_BUFFER_BYTES, 1, 2 * workerCount);
    slots = new Semaphore(slotCount);
    maxTableBytes = heapBytes / 4;
  }

  public int getSlotCount() {
    return slotCount;
  }

  /**
   * Returns the encoded {@link TaskProtocol.Status} once the task has ended, or after {@code
   * waitNanos}. Call it on the loop.
   *
   * @param start an encoded {@link TaskProtocol.Start} unless the task has started, and else empty
   */
  public CompletableFuture<byte[]> pollTask(
      String taskId, String userName, byte[] start, long waitNanos) {
    Attempt attempt = attemptsById.get(taskId);
    if (attempt == null) {
      if (start.length == 0) {
        return completedFuture(
            encodeFailure(503, "it has restarted, or the task's lease has expired"));
      }
      if (!slots.tryAcquire()) {
        return completedFuture(
            encodeFailure(TaskProtocol.BUSY_STATUS, "it runs " + slotCount + " other tasks"));
      }
      attempt = new Attempt(userName, start);
      attemptsById.put(taskId, attempt);
      attempt.thread.start();
      scheduleExpiry(taskId, attempt, LEASE_NANOS);
    }
    return attempt.pollStatus(waitNanos);
  }

  private void scheduleExpiry(String taskId, Attempt attempt, long delayNanos) {
    loop.schedule(
        delayNanos,
        () -> {
          long remainingNanos = attempt.lastPollNanos + LEASE_NANOS - loop.getNanos();
          if (remainingNanos > 0) {
            scheduleExpiry(taskId, attempt, remainingNanos);
          } else {
            attemptsById.remove(taskId);
            attempt.thread.interrupt();
          }
        });
  }

  private static byte[] encodeFailure(int status, String message) {
    return encodeFailure(new TaskProtocol.Failure(status, "", message));
  }

  private static byte[] encodeFailure(TaskProtocol.Failure failure) {
    return AdminJson.MAPPER.writeValueAsBytes(new TaskProtocol.Status(0, null, failure));
  }

  /** Another directory at the same path, such as an unmounted mount point, must get no object. */
  private static void checkRepository(ObjectStore store, TaskProtocol.RepositoryAddress address)
      throws IOException {
    String cause;
    try {
      if (Repository.readId(store).equals(address.repositoryId())) {
        return;
      }
      cause = "another repository is there";
    } catch (IOException failure) {
      cause = String.valueOf(failure.getMessage());
    }
    throw new IOException(
        "it does not reach the repository at %s (%s); make it available to every node, or omit --on-nodes"
            .formatted(address.location(), cause));
  }

  private final class Attempt {
    final String userName;
    final Thread thread;
    final AtomicLong progressCount = new AtomicLong();
    final CompletableFuture<byte[]> finalStatus = new CompletableFuture<>();

    // Used on the loop.
    long lastPollNanos;

    // Used on the task's thread.
    private long tableBytes;

    Attempt(String userName, byte[] start) {
      this.userName = userName;
      // A thread retains its task after it has ended, and the start holds keys.
      AtomicReference<byte[]> unreadStart = new AtomicReference<>(start);
      thread =
          Thread.ofPlatform()
              .daemon()
              .name("repository-task")
              .unstarted(() -> runAttempt(unreadStart.getAndSet(new byte[0])));
    }

    CompletableFuture<byte[]> pollStatus(long waitNanos) {
      lastPollNanos = loop.getNanos();
      CompletableFuture<byte[]> response = new CompletableFuture<>();
      loop.schedule(
          waitNanos,
          () ->
              response.complete(
                  AdminJson.MAPPER.writeValueAsBytes(
                      new TaskProtocol.Status(progressCount.get(), null, null))));
      var _ = finalStatus.thenAcceptAsync(response::complete, loop);
      return response;
    }

    private void runAttempt(byte[] start) {
      byte[] status = encodeFailure(500, "the task failed; see the node's log");
      try {
        Object result = runTask(AdminJson.MAPPER.readValue(start, TaskProtocol.Start.class));
        status =
            AdminJson.MAPPER.writeValueAsBytes(
                new TaskProtocol.Status(progressCount.get(), result, null));
      } catch (JacksonException _) {
        // Its message may quote a key.
        status = encodeFailure(400, "the task is malformed");
      } catch (ApiException error) {
        status =
            encodeFailure(
                new TaskProtocol.Failure(
                    error.getStatus(), error.getError(), String.valueOf(error.getMessage())));
      } catch (InterruptedException | ClosedByInterruptException _) {
        status = encodeFailure(503, "the task was cancelled");
      } catch (IOException failure) {
        status =
            encodeFailure(
                500,
                failure instanceof FileSystemException
                    ? failure.toString()
                    : String.valueOf(failure.getMessage()));
      } catch (RuntimeException defect) {
        LOGGER.error("A task of a repository failed", defect);
      } finally {
        reservedTableBytes.addAndGet(-tableBytes);
        slots.release();
        finalStatus.complete(status);
      }
    }

    private Object runTask(TaskProtocol.Start start) throws IOException, InterruptedException {
      TaskProtocol.RepositoryAddress address = start.repository();
      try (ObjectStore store = ObjectStore.open(address.location(), address.credentials())) {
        checkRepository(store, address);
        return start
            .task()
            .runTask(
                new ShardTask.Context(
                    new StoredObjects(store, this::reserveVersions),
                    accessFactory.openAccess(userName),
                    progressCount::addAndGet));
      }
    }

    private void reserveVersions(long versionCount) throws ApiException {
      tableBytes += versionCount * VERSION_HEAP_BYTES;
      if (reservedTableBytes.addAndGet(versionCount * VERSION_HEAP_BYTES) <= maxTableBytes) {
        return;
      }
      throw tableBytes > maxTableBytes
          ? new ApiException(
              413,
              "too_large",
              "the shard's table needs more than a quarter of the heap (%d MiB); raise the heap, reshard the database, or omit --on-nodes"
                  .formatted(maxTableBytes >> 20))
          : new ApiException(
              TaskProtocol.BUSY_STATUS,
              TaskProtocol.MEMORY_ERROR,
              "the tables of other tasks occupy its memory");
    }
  }
}
