package io.purgedb.erasure;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.rule.RulePreparer;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.scheduler.WorkClass;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Runs one scan of a database at a time, and beside it one lookup in the field index, each for all
 * orders that arrived during the previous one. It keeps the result for their batch. It has no
 * durable state. Use it on {@code loop}.
 */
final class ScanQueue {
  private record Entry(ScanRequest request, CompletableFuture<DatabaseScan> result) {}

  private static final class Backlog {
    final Deque<Entry> queue = new ArrayDeque<>();
    boolean isRunning;
  }

  /** Outlasts the time between the count of a submission and the request for its batch. */
  private static final long RETENTION_NANOS = TimeUnit.SECONDS.toNanos(30);

  private static final int MAX_SELECTOR_CHARACTER_COUNT = 4 << 20;

  private final EventLoop loop;
  private final RulePreparer preparer;
  private final DatabaseInfo database;
  private final Map<String, CompletableFuture<DatabaseScan>> scansByOrderId = new HashMap<>();
  private final Predicate<ScanRequest> isIndexed;
  private final Backlog scans = new Backlog();
  private final Backlog lookups = new Backlog();
  private CompletableFuture<?> pause = completedFuture(null);

  ScanQueue(
      EventLoop loop,
      RulePreparer preparer,
      DatabaseInfo database,
      Predicate<ScanRequest> isIndexed) {
    this.isIndexed = isIndexed;
    this.loop = loop;
    this.preparer = preparer;
    this.database = database;
  }

  /** Returns the queued, running or retained scan of the order, if there is one. */
  @Nullable CompletableFuture<DatabaseScan> findScan(String orderId) {
    return scansByOrderId.get(orderId);
  }

  CompletableFuture<DatabaseScan> requestScan(ScanRequest request) {
    return scansByOrderId.computeIfAbsent(
        request.orderId(),
        _ -> {
          Backlog backlog = isIndexed.test(request) ? lookups : scans;
          backlog.queue.add(new Entry(request, new CompletableFuture<>()));
          if (!backlog.isRunning) {
            backlog.isRunning = true;
            scheduleNextScan(backlog);
          }
          return backlog.queue.getLast().result;
        });
  }

  /** Returns one scan of all {@code requests}: a retained one, or a new one that does not queue. */
  CompletableFuture<DatabaseScan> getCommonScan(List<ScanRequest> requests) {
    Set<@Nullable DatabaseScan> scans = new HashSet<>();
    for (ScanRequest request : requests) {
      CompletableFuture<DatabaseScan> scan = findScan(request.orderId());
      scans.add(scan != null && scan.state() == Future.State.SUCCESS ? scan.resultNow() : null);
    }
    DatabaseScan common = scans.size() == 1 ? scans.iterator().next() : null;
    if (common != null) {
      return completedFuture(common);
    }
    List<Entry> entries =
        requests.stream().map(request -> new Entry(request, new CompletableFuture<>())).toList();
    entries.forEach(entry -> scansByOrderId.put(entry.request.orderId(), entry.result));
    return runScan(entries);
  }

  void discardScan(DatabaseScan scan) {
    scansByOrderId
        .values()
        .removeIf(each -> each.state() == Future.State.SUCCESS && each.resultNow().equals(scan));
  }

  /**
   * Starts no queued scan before {@code batches} completes. A batch has the orders of only one
   * scan, so scans that outran the batches would keep each of those small.
   */
  void pauseUntil(CompletableFuture<?> batches) {
    pause = batches;
  }

  private void scheduleNextScan(Backlog backlog) {
    pause.whenCompleteAsync(
        (_, _) -> runNextScan(backlog), task -> loop.execute(WorkClass.MAINTENANCE, task));
  }

  private void runNextScan(Backlog backlog) {
    Deque<Entry> queue = backlog.queue;
    List<Entry> entries = new ArrayList<>();
    long matchCount = 0;
    long characterCount = 0;
    while (!queue.isEmpty()
        && matchCount < DatabaseScan.MAX_RETURNED_MATCH_COUNT
        && characterCount < MAX_SELECTOR_CHARACTER_COUNT) {
      entries.add(queue.removeFirst());
      matchCount += entries.getLast().request.maxMatchCount();
      characterCount += entries.getLast().request.selector().length();
    }
    backlog.isRunning = !entries.isEmpty();
    if (backlog.isRunning) {
      runScan(entries).whenComplete((_, _) -> scheduleNextScan(backlog));
    }
  }

  private CompletableFuture<DatabaseScan> runScan(List<Entry> entries) {
    Runnable removal =
        () -> entries.forEach(each -> scansByOrderId.remove(each.request.orderId(), each.result));
    return DatabaseScan.runScan(
            loop, preparer, database, entries.stream().map(Entry::request).toList())
        .whenCompleteAsync(
            (scan, failure) -> {
              if (failure == null) {
                loop.schedule(RETENTION_NANOS, removal);
                entries.forEach(entry -> entry.result.complete(scan));
              } else {
                removal.run();
                entries.forEach(entry -> entry.result.completeExceptionally(failure));
              }
            },
            loop);
  }
}
