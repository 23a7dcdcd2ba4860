package io.purgedb.runtime.linux;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;

/**
 * The group commit of all logs on one device. One thread writes their ranges back in parallel,
 * waits until the device has received all, and then syncs each file. Thread-safe. See
 * journal/group-commit.md.
 */
final class CommitQueue {
  private static final Map<Long, CommitQueue> QUEUES_BY_DEVICE = new ConcurrentHashMap<>();

  /** The steps of one durable write, which block. */
  interface Commit {
    void startWriteBack() throws IOException;

    void awaitWriteBack() throws IOException;

    /** Makes this write durable, with the metadata that is needed to read it. */
    void flushDevice() throws IOException;
  }

  private record Entry(Commit commit, CompletableFuture<Integer> completion) {}

  private final Executor executor;
  private final ReentrantLock lock = new ReentrantLock();
  private final Condition earlierFlush = lock.newCondition();
  private final List<Entry> arrivals = new ArrayList<>();

  /** The number of commits that the next flush covers. */
  private int groupSize;

  private long groupFlushNanos;
  private boolean isRunning;

  CommitQueue(Executor executor) {
    this.executor = executor;
  }

  static CommitQueue getForDevice(long deviceNumber) {
    return QUEUES_BY_DEVICE.computeIfAbsent(
        deviceNumber,
        _ ->
            new CommitQueue(
                Executors.newSingleThreadExecutor(new DefaultThreadFactory("commit", true))));
  }

  /**
   * Completes on the queue's thread, with the number of commits in the group. A failure of one
   * fails them all.
   *
   * @param flushNanos the {@link System#nanoTime} until which the flush may wait for other commits
   */
  CompletableFuture<Integer> submitCommit(Commit commit, long flushNanos) {
    Entry entry = new Entry(commit, new CompletableFuture<>());
    boolean wasRunning;
    lock.lock();
    try {
      arrivals.add(entry);
      if (groupSize++ == 0 || flushNanos - groupFlushNanos < 0) {
        groupFlushNanos = flushNanos;
        earlierFlush.signal();
      }
      wasRunning = isRunning;
      isRunning = true;
    } finally {
      lock.unlock();
    }
    if (!wasRunning) {
      executor.execute(this::commitGroups);
    }
    return entry.completion;
  }

  private void commitGroups() {
    do {
      List<Entry> group = new ArrayList<>();
      try {
        commitGroup(group);
        group.forEach(entry -> entry.completion.complete(group.size()));
      } catch (Throwable failure) {
        group.forEach(entry -> entry.completion.completeExceptionally(failure));
      }
    } while (continueIfNonEmpty());
  }

  /** Moves commits to {@code group}, and makes them durable. */
  private void commitGroup(List<Entry> group) throws IOException, InterruptedException {
    int startedCount;
    try {
      takeArrivals(group, /* closesGroup= */ false);
      startedCount = group.size();
      startWriteBacks(group);
      awaitFlushTime();
    } finally {
      takeArrivals(group, /* closesGroup= */ true);
    }
    startWriteBacks(group.subList(startedCount, group.size()));
    // The last one usually finishes last, so the thread blocks once.
    for (Entry entry : group.reversed()) {
      entry.commit.awaitWriteBack();
    }
    // No interface tells whether a write changed a file's extents, so each file needs its own sync.
    for (Entry entry : group) {
      entry.commit.flushDevice();
    }
  }

  private static void startWriteBacks(List<Entry> entries) throws IOException {
    for (Entry entry : entries) {
      entry.commit.startWriteBack();
    }
  }

  private void takeArrivals(List<Entry> group, boolean closesGroup) {
    lock.lock();
    try {
      group.addAll(arrivals);
      arrivals.clear();
      if (closesGroup) {
        groupSize = 0;
      }
    } finally {
      lock.unlock();
    }
  }

  private void awaitFlushTime() throws InterruptedException {
    lock.lock();
    try {
      while (groupFlushNanos - System.nanoTime() > 0) {
        earlierFlush.awaitNanos(groupFlushNanos - System.nanoTime());
      }
    } finally {
      lock.unlock();
    }
  }

  private boolean continueIfNonEmpty() {
    lock.lock();
    try {
      isRunning = !arrivals.isEmpty();
      return isRunning;
    } finally {
      lock.unlock();
    }
  }
}
