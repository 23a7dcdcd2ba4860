package io.purgedb.index.segment;

import io.purgedb.index.analysis.TermList;
import io.purgedb.model.DatabaseException;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.TaskLimiter;
import io.purgedb.runtime.io.BadBlocks;
import io.purgedb.runtime.io.FileSystem;
import io.purgedb.runtime.io.ReopeningFileSystem;
import io.purgedb.runtime.scheduler.QueryTicket;
import io.purgedb.runtime.scheduler.WorkClass;
import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** What the indexes of one worker share: their environment, memory budget and task limits. */
public final class IndexResources {
  private static final int MAX_QUEUED_QUERY_COUNT = 50_000;

  private static final long EXTRA_PASS_BYTES_PER_SECOND = 1 << 20;

  public final EventLoop loop;
  final FileSystem fileSystem;
  public final IndexConfig config;
  public final TransferLimits transferLimits;
  final CachedRegionReader cachedReader;
  final ReopeningFileSystem fileCache;
  final RegionCache regionCache;

  /** Scratch space for the event loop. */
  final TermList terms = new TermList();

  /** Limits the batches that no query waits for. */
  public final TaskLimiter backgroundBatches = new TaskLimiter(4);

  /** Limits the segments that are being received, each of which occupies a core of its source. */
  public final TaskLimiter imports = new TaskLimiter(6);

  final TaskLimiter merges = new TaskLimiter(2);

  /** Limits opening indexes, erasing dropped ones and writing manifests. */
  final TaskLimiter fileTasks = new TaskLimiter(4);

  /**
   * Limits the short queries that read segments, each of which may copy the bitmaps of a whole
   * index.
   */
  private final TaskLimiter queries = new TaskLimiter(8);

  private final Map<WorkClass, ArrayDeque<CompletableFuture<Void>>> queuedStarts =
      new EnumMap<>(WorkClass.class);
  private final Set<WorkClass> queuedClasses = EnumSet.noneOf(WorkClass.class);

  final Set<SegmentIndex> openIndexes = new LinkedHashSet<>();

  /** The total size of the buffers that accept documents. */
  long activeBufferBytes;

  /** The total size of the documents that are loaded, but not yet in a buffer. */
  public long loadedBatchBytes;

  /** The numbers of the started segment imports, and of the documents of the finished ones. */
  public int importCount;

  public long importedDocumentCount;

  /** The total size of the documents that the copies have stored and retain for their indexes. */
  public long writtenDocumentBytes;

  /** The total size of the buffers that await their flush. */
  long frozenBufferBytes;

  /** The time from which the worker's budget permits another erasure pass before its schedule. */
  private long nextExtraPassNanos;

  public IndexResources(EventLoop loop, FileSystem fileSystem, IndexConfig config) {
    this.loop = loop;
    this.fileSystem = fileSystem;
    this.config = config;
    this.transferLimits = TransferLimits.createFor(config);
    this.nextExtraPassNanos = loop.getNanos();
    this.cachedReader = new CachedRegionReader(loop);
    this.regionCache = new RegionCache(config.cacheBytes());
    this.fileCache =
        new ReopeningFileSystem(
            fileSystem, config.maxOpenFileCount(), new BadBlocks(/* isMaskingEnabled= */ false));
  }

  public long getCacheSizeBytes() {
    return regionCache.getSizeBytes();
  }

  /** Runs {@code query} in its turn, or fails with status 503 if too many wait already. */
  public <T> CompletableFuture<T> submitQuery(Supplier<CompletableFuture<T>> query) {
    return submitQuery(QueryTicket.DEFAULT, query);
  }

  /** As the other overload. A query that is cancelled before its turn fails with status 503. */
  public <T> CompletableFuture<T> submitQuery(
      QueryTicket ticket, Supplier<CompletableFuture<T>> query) {
    // Permits that waited in the loop's queue would limit the queries per pass of that queue.
    // The second yield is for queries that one permit's release starts in a row.
    return runInQuantum(
        ticket, () -> submitBounded(ticket, () -> runInQuantum(ticket, () -> runQuery(query))));
  }

  /** As {@link #submitQuery}, for a query that may take seconds. */
  public <T> CompletableFuture<T> submitLongQuery(
      QueryTicket ticket, Supplier<CompletableFuture<T>> query) {
    return loop.runLongQuery(ticket, () -> runInQuantum(ticket, () -> runQuery(query)));
  }

  private <T> CompletableFuture<T> submitBounded(
      QueryTicket ticket, Supplier<CompletableFuture<T>> task) {
    return queries.getQueuedCount() < MAX_QUEUED_QUERY_COUNT
        ? queries.submitTask(ticket.tenantId(), ticket.isContinuation(), task)
        : CompletableFuture.failedFuture(
            DatabaseException.createUnavailable(
                MAX_QUEUED_QUERY_COUNT + " index queries are waiting."));
  }

  private <T> CompletableFuture<T> runQuery(Supplier<CompletableFuture<T>> query) {
    cachedReader.resetBudget();
    return query.get();
  }

  /** Runs {@code task} now, or in a new task if the current one has used its quantum. */
  private <T> CompletableFuture<T> runInQuantum(
      QueryTicket ticket, Supplier<CompletableFuture<T>> task) {
    if (ticket.isCancelled().getAsBoolean()) {
      return CompletableFuture.failedFuture(QueryTicket.createCancellationError());
    }
    if (!loop.shouldYield()) {
      return task.get();
    }
    return queueTask(loop.getWorkClass(), ticket.isContinuation())
        .thenCompose(
            _ -> {
              ticket.checkNotCancelled();
              return task.get();
            });
  }

  <T> CompletableFuture<T> runInQuantum(WorkClass workClass, Supplier<CompletableFuture<T>> task) {
    return loop.shouldYield() ? queueTask(workClass).thenCompose(_ -> task.get()) : task.get();
  }

  /**
   * Returns a future that completes in a later task of {@code workClass}. One task completes as
   * many as fit its quantum, so that they find their code and the frequent words in the CPU cache.
   */
  public CompletableFuture<Void> queueTask(WorkClass workClass) {
    return queueTask(workClass, false);
  }

  private CompletableFuture<Void> queueTask(WorkClass workClass, boolean isUrgent) {
    CompletableFuture<Void> start = new CompletableFuture<>();
    ArrayDeque<CompletableFuture<Void>> starts =
        queuedStarts.computeIfAbsent(workClass, _ -> new ArrayDeque<>());
    if (isUrgent) {
      starts.addFirst(start);
    } else {
      starts.addLast(start);
    }
    queueTurn(workClass, starts);
    return start;
  }

  /**
   * A class has one such task in the loop's queue. Each completion may queue another start, so one
   * task for each start would multiply, and delay all other work of the class.
   */
  private void queueTurn(WorkClass workClass, ArrayDeque<CompletableFuture<Void>> starts) {
    if (!starts.isEmpty() && queuedClasses.add(workClass)) {
      loop.execute(workClass, () -> completeStarts(workClass, starts));
    }
  }

  private void completeStarts(WorkClass workClass, ArrayDeque<CompletableFuture<Void>> starts) {
    int remainingCount = starts.size();
    do {
      starts.remove().complete(null);
    } while (--remainingCount > 0 && !loop.shouldYield());
    queuedClasses.remove(workClass);
    queueTurn(workClass, starts);
  }

  /** Offloads a task that holds the lock of an index, for which queries may wait. */
  <T> CompletableFuture<T> offloadUnderLock(Callable<T> task) {
    return CompletableFuture.completedFuture(task)
        .thenComposeAsync(loop::offload, start -> loop.runAs(WorkClass.BACKLOG, start));
  }

  /** Flushes the largest buffers until the others fit the budget. */
  void enforceBufferBudget() {
    while (activeBufferBytes > config.bufferBudgetBytes()) {
      SegmentIndex largest = null;
      for (SegmentIndex index : openIndexes) {
        if (index.getFlushableBytes() > (largest == null ? 0 : largest.getFlushableBytes())) {
          largest = index;
        }
      }
      if (largest == null) {
        return;
      }
      largest.freezeBuffer();
    }
  }

  /**
   * Returns whether an index of {@code sizeBytes} may start an unscheduled erasure pass, and then
   * charges it to the budget. An index that would use the budget of a sixth of the deadline never
   * may.
   */
  public boolean tryReserveExtraPass(long sizeBytes) {
    long nowNanos = loop.getNanos();
    long costNanos = TimeUnit.SECONDS.toNanos(1 + sizeBytes / EXTRA_PASS_BYTES_PER_SECOND);
    if (nowNanos - nextExtraPassNanos < 0 || costNanos > config.erasureDeadlineNanos() / 6) {
      return false;
    }
    nextExtraPassNanos = nowNanos + costNanos;
    return true;
  }

  /** Returns a time between {@code minDelayNanos} and that plus {@code spreadNanos} from now. */
  public long drawTime(long minDelayNanos, long spreadNanos) {
    return loop.getNanos() + minDelayNanos + loop.getRandom().nextLong(spreadNanos + 1);
  }

  /** Stops the node if {@code future}, which handles every expected failure, fails. */
  public void haltOnFailure(CompletableFuture<?> future) {
    future.whenComplete(
        (value, failure) -> {
          if (failure != null) {
            loop.halt(DatabaseException.unwrap(failure));
          }
        });
  }
}
