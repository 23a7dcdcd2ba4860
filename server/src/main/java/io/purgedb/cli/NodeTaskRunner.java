package io.purgedb.cli;

import io.purgedb.admin.AdminJson;
import io.purgedb.repository.task.ShardTask;
import io.purgedb.repository.task.TaskProtocol;
import io.purgedb.transfer.ApiException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs each task on a node with a copy of its shard. The requests reach that node through any of
 * {@code clients}.
 */
final class NodeTaskRunner implements ShardTaskRunner {
  /** A task is given up on its node after this many consecutive polls with status 503. */
  private static final int MAX_FAILED_POLL_COUNT = 3;

  private static final Duration FAILED_POLL_DELAY = Duration.ofMillis(500);
  private static final Duration DISPATCH_PERIOD = Duration.ofMillis(200);

  private record Outcome<R>(
      TaskQueue.Assignment assignment, @Nullable R result, @Nullable Exception failure) {}

  private final TaskProtocol.RepositoryAddress address;
  private final List<ApiClient> clients;
  private final AtomicInteger clientIndex = new AtomicInteger();

  NodeTaskRunner(TaskProtocol.RepositoryAddress address, List<ApiClient> clients) {
    this.address = address;
    this.clients = clients;
  }

  @Override
  public <R> List<R> runTasks(
      long databaseId,
      int tableCount,
      IntFunction<ShardTask<R>> createTask,
      Class<R> resultType,
      Progress progress)
      throws IOException, InterruptedException {
    TaskProtocol.Plan plan =
        AdminJson.MAPPER.readValue(
            Retries.callWithRetries(() -> sendRequest("GET", "?id=" + databaseId, new byte[0])),
            TaskProtocol.Plan.class);
    TaskQueue queue = new TaskQueue(plan, tableCount);
    Map<Integer, R> resultsByTable = new TreeMap<>();
    // A repeated task adds to the progress only once it has passed its earlier attempts.
    AtomicLongArray progressCounts = new AtomicLongArray(tableCount);
    BlockingQueue<Outcome<R>> outcomes = new LinkedBlockingQueue<>();
    ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
    try {
      while (resultsByTable.size() < tableCount) {
        for (TaskQueue.Assignment assignment : queue.assignTasks(System.nanoTime())) {
          int tableIndex = assignment.tableIndex();
          LongConsumer progressListener =
              count ->
                  progress.addCount(
                      Math.max(
                          0,
                          count - progressCounts.getAndAccumulate(tableIndex, count, Math::max)));
          executor.execute(
              () -> {
                try {
                  Object result =
                      runTask(assignment.nodeId(), createTask.apply(tableIndex), progressListener);
                  outcomes.add(
                      new Outcome<>(
                          assignment, AdminJson.MAPPER.convertValue(result, resultType), null));
                } catch (IOException | InterruptedException | RuntimeException failure) {
                  outcomes.add(new Outcome<>(assignment, null, failure));
                }
              });
        }
        Outcome<R> outcome = outcomes.poll(DISPATCH_PERIOD.toNanos(), TimeUnit.NANOSECONDS);
        if (outcome != null && outcome.result != null) {
          queue.recordSuccess(outcome.assignment);
          resultsByTable.put(outcome.assignment.tableIndex(), outcome.result);
        } else if (outcome != null) {
          handleFailure(queue, outcome, progressCounts.get(outcome.assignment.tableIndex()) > 0);
        }
      }
    } finally {
      executor.shutdownNow();
    }
    return List.copyOf(resultsByTable.values());
  }

  private static void handleFailure(TaskQueue queue, Outcome<?> outcome, boolean hasProgress)
      throws IOException {
    if (!(outcome.failure instanceof IOException failure)) {
      throw new IllegalStateException("a task failed", outcome.failure);
    }
    String message =
        "shard %d failed on node %d: %s"
            .formatted(
                outcome.assignment.tableIndex(), outcome.assignment.nodeId(), failure.getMessage());
    int status = failure instanceof ApiException error ? error.getStatus() : 0;
    if (failure instanceof ApiException error
        && error.getError().equals(TaskProtocol.MEMORY_ERROR)) {
      queue.recordMemoryShortage(outcome.assignment, System.nanoTime());
    } else if (status == TaskProtocol.BUSY_STATUS) {
      queue.recordRefusal(outcome.assignment, System.nanoTime());
    } else if (status != 503 || !queue.recordFailure(outcome.assignment, System.nanoTime())) {
      throw new IOException(message, failure);
    } else if (hasProgress) {
      System.err.println("Repeating a task, because " + message);
    }
  }

  private Object runTask(int nodeId, ShardTask<?> task, LongConsumer progressListener)
      throws IOException, InterruptedException {
    String query = "?node=" + nodeId + "&task=" + UUID.randomUUID();
    byte[] start = AdminJson.MAPPER.writeValueAsBytes(new TaskProtocol.Start(address, task));
    int failedPollCount = 0;
    while (true) {
      TaskProtocol.Status status;
      try {
        status =
            AdminJson.MAPPER.readValue(sendRequest("PUT", query, start), TaskProtocol.Status.class);
      } catch (ApiException error) {
        if (error.getStatus() != 503
            || start.length > 0
            || ++failedPollCount == MAX_FAILED_POLL_COUNT) {
          throw error;
        }
        Thread.sleep(FAILED_POLL_DELAY);
        continue;
      }
      start = new byte[0];
      failedPollCount = 0;
      progressListener.accept(status.progressCount());
      if (status.failure() != null) {
        throw new ApiException(
            status.failure().status(), status.failure().error(), status.failure().message());
      }
      if (status.result() != null) {
        return status.result();
      }
    }
  }

  /** The next client takes over after any failure, because a node that answers may be cut off. */
  private byte[] sendRequest(String method, String query, byte[] body)
      throws IOException, InterruptedException {
    return Retries.callWithRetries(
        () -> {
          int index = clientIndex.get();
          try {
            return clients.get(index).sendBytes(method, "/_shard_tasks" + query, body);
          } catch (IOException failure) {
            clientIndex.compareAndSet(index, (index + 1) % clients.size());
            throw failure;
          }
        },
        failure -> !(failure instanceof ApiException));
  }
}
