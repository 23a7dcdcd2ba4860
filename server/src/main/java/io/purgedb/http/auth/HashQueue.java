package io.purgedb.http.auth;

import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.purgedb.model.DatabaseException;
import io.purgedb.runtime.scheduler.CpuBudget;
import io.purgedb.runtime.scheduler.TenantIds;
import java.net.InetAddress;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A bounded, fair queue of password hash computations. It serves in rotation the socket addresses,
 * the forwarded addresses of each, and their account names. When it is full it drops a task of the
 * client that has the most, so one client's wrong passwords delay another's by one hash per round.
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

  /** The tasks with a common key prefix. Only a leaf has tasks, and no child is empty. */
  private static final class TaskTree {
    private final SequencedMap<String, TaskTree> children = new LinkedHashMap<>();
    private final Deque<Task<?>> tasks = new ArrayDeque<>();
    private int taskCount;

    /** Returns false if the leaf of {@code keys} is full. */
    boolean tryAddTask(List<String> keys, Task<?> task) {
      boolean isAdded =
          keys.isEmpty()
              ? taskCount < MAX_TASK_COUNT_PER_NAME && tasks.add(task)
              : children
                  .computeIfAbsent(keys.getFirst(), _ -> new TaskTree())
                  .tryAddTask(keys.subList(1, keys.size()), task);
      taskCount += isAdded ? 1 : 0;
      return isAdded;
    }

    Task<?> takeNextTask() {
      taskCount--;
      if (children.isEmpty()) {
        return tasks.removeFirst();
      }
      Map.Entry<String, TaskTree> first = children.pollFirstEntry();
      if (first.getValue().taskCount > 1) {
        children.putLast(first.getKey(), first.getValue());
      }
      return first.getValue().takeNextTask();
    }

    /** Removes the newest task of the largest subtree. */
    Task<?> dropTask() {
      taskCount--;
      if (children.isEmpty()) {
        return tasks.removeLast();
      }
      Task<?> dropped =
          Collections.max(children.values(), Comparator.comparingInt(child -> child.taskCount))
              .dropTask();
      children.values().removeIf(child -> child.taskCount == 0);
      return dropped;
    }
  }

  private final Executor executor;
  private final TaskTree root = new TaskTree();

  /** All hashes share one account of {@code budget}, which also bounds their threads. */
  public HashQueue(CpuBudget budget) {
    this(createExecutor(budget));
  }

  HashQueue(Executor executor) {
    this.executor = executor;
  }

  private static Executor createExecutor(CpuBudget budget) {
    Executor threads =
        Executors.newCachedThreadPool(new DefaultThreadFactory("password-check", true));
    CpuBudget.AccountId accountId =
        new CpuBudget.AccountId(CpuBudget.Purpose.PASSWORD_HASH, TenantIds.NO_DATABASE);
    return task ->
        budget.submitTask(
            accountId, false, threads, () -> CompletableFuture.runAsync(task, threads));
  }

  /** Returns the result of {@code computation}, or fails with status 503 if it was dropped. */
  <T> CompletableFuture<T> submit(
      InetAddress address, String forwardedFor, String name, Supplier<T> computation) {
    Task<T> task = new Task<>(computation, new CompletableFuture<>());
    Task<?> dropped =
        addTask(List.of(formatPrefix(address), formatForwardedKey(forwardedFor), name), task);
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
  private synchronized @Nullable Task<?> addTask(List<String> keys, Task<?> task) {
    if (!root.tryAddTask(keys, task)) {
      return task;
    }
    return root.taskCount > MAX_TASK_COUNT ? root.dropTask() : null;
  }

  private synchronized Task<?> takeTask() {
    return root.takeNextTask();
  }

  private static String formatPrefix(InetAddress address) {
    byte[] bytes = address.getAddress();
    return HexFormat.of().formatHex(bytes, 0, Math.min(bytes.length, MAX_ADDRESS_PREFIX_BYTES));
  }

  private static String formatForwardedKey(String host) {
    InetAddress address = NetUtil.createInetAddressFromIpAddressString(host);
    return address == null ? host : formatPrefix(address);
  }
}
