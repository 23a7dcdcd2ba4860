package io.purgedb.http.auth;

import io.netty.util.concurrent.DefaultThreadFactory;
import io.purgedb.model.DatabaseException;
import java.net.InetAddress;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A bounded, fair queue of password hash computations. It serves the client addresses round-robin,
 * and the account names of one address round-robin. When it is full it drops a task of the address
 * that has the most, so one client's wrong passwords delay another's by one hash per round.
 */
public final class HashQueue {
  static final int MAX_TASK_COUNT = 256;
  static final int MAX_TASK_COUNT_PER_NAME = 8;

  /** One IPv6 host controls a whole /64 network. */
  private static final int MAX_ADDRESS_PREFIX_BYTES = 8;

  private record Task<T>(Supplier<T> computation, CompletableFuture<T> result) {
    void run() {
      result.completeAsync(computation, Runnable::run);
    }
  }

  private final Executor executor;
  private final SequencedMap<String, SequencedMap<String, Deque<Task<?>>>> tasksByAddress =
      new LinkedHashMap<>();
  private int taskCount;

  /** Uses at most a quarter of the processors. */
  public HashQueue() {
    this(
        Executors.newFixedThreadPool(
            Math.max(1, Runtime.getRuntime().availableProcessors() / 4),
            new DefaultThreadFactory("password-check", true)));
  }

  HashQueue(Executor executor) {
    this.executor = executor;
  }

  /** Returns the result of {@code computation}, or fails with status 503 if it was dropped. */
  <T> CompletableFuture<T> submit(InetAddress address, String name, Supplier<T> computation) {
    byte[] bytes = address.getAddress();
    String prefix =
        HexFormat.of().formatHex(bytes, 0, Math.min(bytes.length, MAX_ADDRESS_PREFIX_BYTES));
    Task<T> task = new Task<>(computation, new CompletableFuture<>());
    Task<?> dropped = addTask(prefix, name, task);
    if (dropped == null) {
      executor.execute(() -> takeTask().run());
    } else {
      dropped
          .result()
          .completeExceptionally(
              DatabaseException.createUnavailable("Too many password verifications are pending."));
    }
    return task.result();
  }

  /** Returns the task that was dropped to stay within the bounds, which may be {@code task}. */
  private synchronized @Nullable Task<?> addTask(String address, String name, Task<?> task) {
    Deque<Task<?>> tasks =
        tasksByAddress
            .computeIfAbsent(address, _ -> new LinkedHashMap<>())
            .computeIfAbsent(name, _ -> new ArrayDeque<>());
    if (tasks.size() == MAX_TASK_COUNT_PER_NAME) {
      return task;
    }
    tasks.add(task);
    if (taskCount < MAX_TASK_COUNT) {
      taskCount++;
      return null;
    }
    Map<String, Deque<Task<?>>> largest =
        Collections.max(tasksByAddress.values(), Comparator.comparingInt(HashQueue::countTasks));
    Task<?> dropped =
        Collections.max(largest.values(), Comparator.comparingInt(Deque::size)).removeLast();
    largest.values().removeIf(Deque::isEmpty);
    tasksByAddress.values().removeIf(Map::isEmpty);
    return dropped;
  }

  private synchronized Task<?> takeTask() {
    var address = tasksByAddress.pollFirstEntry();
    var name = address.getValue().pollFirstEntry();
    Task<?> task = name.getValue().remove();
    if (!name.getValue().isEmpty()) {
      address.getValue().putLast(name.getKey(), name.getValue());
    }
    if (!address.getValue().isEmpty()) {
      tasksByAddress.putLast(address.getKey(), address.getValue());
    }
    taskCount--;
    return task;
  }

  private static int countTasks(Map<String, Deque<Task<?>>> tasksByName) {
    return tasksByName.values().stream().mapToInt(Deque::size).sum();
  }
}
