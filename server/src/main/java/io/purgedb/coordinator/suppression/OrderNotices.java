package io.purgedb.coordinator.suppression;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.admin.AdminJson;
import io.purgedb.coordinator.admin.WorkerParts;
import io.purgedb.coordinator.document.DocumentService;
import io.purgedb.coordinator.document.LateWriteCheck;
import io.purgedb.model.Edit;
import io.purgedb.runtime.Futures;
import io.purgedb.selector.Selector;
import io.purgedb.transport.Method;
import io.purgedb.transport.WorkerRouting;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Gives every node the selector of an order before the order raises its fence, so that the node can
 * test the writes that arrived before. A node retains selectors only in memory. For a node that
 * does not answer, the order raises a counter like that of {@link BackupNumbers}. Thread-safe. Use
 * the instance of the first worker.
 */
public final class OrderNotices {
  /**
   * {@code hasEntry} tells whether the orders leave a suppression entry. Unlike an id, {@code
   * databaseName} also applies after a restore.
   */
  public record OrderKind(String databaseName, boolean hasEntry) {}

  public record Notice(OrderKind kind, byte[] selectorJson, boolean isExact) {}

  private record ReceivedNotice(OrderKind kind, Selector selector, long receiptNanos) {
    int estimateSizeBytes() {
      return selector.getJson().length + NOTICE_OVERHEAD_BYTES;
    }
  }

  public static final Method<Notice, Boolean> METHOD =
      AdminJson.createMethod(109, Notice.class, Boolean.class)
          .withRouting(WorkerRouting.toAnyWorker());

  private static final long CALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long RETENTION_NANOS = TimeUnit.HOURS.toNanos(1);
  private static final long EVICTION_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(1);
  private static final int MAX_RETAINED_BYTES = 4 << 20;
  private static final int NOTICE_OVERHEAD_BYTES = 256;

  private final WorkerParts parts;

  // Guarded by this. The oldest notice is first.
  private final Deque<ReceivedNotice> notices = new ArrayDeque<>();
  private final Map<OrderKind, Long> lastEvictedNanosByKind = new HashMap<>();
  private long retainedBytes;
  private boolean isEvictionScheduled;

  /** Registers the method. Call it on the worker's loop. */
  public OrderNotices(WorkerParts parts) {
    this.parts = parts;
    parts
        .rpc()
        .register(
            METHOD,
            notice -> {
              recordNotice(notice);
              return completedFuture(true);
            });
  }

  /** Completes once every node has {@code selector}, or can find out that it lacks it. */
  public CompletableFuture<?> publishSelector(
      DocumentService documents, DatabaseInfo database, Selector selector, boolean hasEntry) {
    SuppressionRecords records = new SuppressionRecords(parts.loop(), documents, database);
    Notice notice =
        new Notice(
            new OrderKind(database.name(), hasEntry), selector.getJson(), selector.isExact());
    return completedFuture(parts.metadata().getCurrent().listRemainingNodeIds())
        .thenComposeAsync(
            nodeIds ->
                Futures.concatenateAll(
                    nodeIds.stream().map(nodeId -> sendNotice(nodeId, notice)).toList()),
            parts.loop())
        .thenCompose(
            silentNodeIds ->
                silentNodeIds.isEmpty()
                    ? completedFuture(null)
                    : recordMiss(records, silentNodeIds, hasEntry));
  }

  /** Returns a list of {@code nodeId} if that node does not answer, and else an empty one. */
  private CompletableFuture<List<Integer>> sendNotice(int nodeId, Notice notice) {
    return parts.rpc().isReachable(nodeId)
        ? parts
            .rpc()
            .call(nodeId, METHOD, notice, CALL_TIMEOUT_NANOS)
            .handle((_, failure) -> failure == null ? List.of() : List.of(nodeId))
        : completedFuture(List.of(nodeId));
  }

  /** The delay makes every earlier write of {@code nodeIds} count as stalled at the new fence. */
  private CompletableFuture<Void> recordMiss(
      SuppressionRecords records, List<Integer> nodeIds, boolean hasEntry) {
    return CompletableFuture.allOf(
        completedFuture(LateWriteCheck.MIN_STALL_NANOS)
            .thenComposeAsync(parts.loop()::delay, parts.loop()),
        BackupNumbers.readNumber(records)
            .thenCompose(
                number ->
                    records.mapConcurrently(
                        nodeIds,
                        nodeId ->
                            records
                                .documents()
                                .edit(
                                    records.database(),
                                    new Edit.PurgeAll(
                                        createCounterId(nodeId, hasEntry), number)))));
  }

  /**
   * Returns the selectors of {@code database} that this node received from {@code startNanos} on.
   */
  synchronized List<Selector> listSelectors(DatabaseInfo database, long startNanos) {
    return notices.reversed().stream()
        .takeWhile(notice -> notice.receiptNanos >= startNanos)
        .filter(notice -> notice.kind.databaseName.equals(database.name()))
        .map(ReceivedNotice::selector)
        .toList();
  }

  /** Returns whether an earlier call of {@link #listSelectors} may have omitted an evicted one. */
  synchronized boolean hasEvictedNotice(DatabaseInfo database, boolean hasEntry, long startNanos) {
    Long evictedNanos = lastEvictedNanosByKind.get(new OrderKind(database.name(), hasEntry));
    return evictedNanos != null && evictedNanos >= startNanos;
  }

  /** Returns whether this node did not answer an order with a fence above {@code fenceNumber}. */
  CompletableFuture<Boolean> hasMissedNotice(
      SuppressionRecords records, boolean hasEntry, int fenceNumber) {
    return records
        .readCounter(createCounterId(parts.rpc().getLocalNodeId(), hasEntry))
        .thenApply(missedNumber -> missedNumber > fenceNumber);
  }

  private static byte[] createCounterId(int nodeId, boolean hasEntry) {
    return SuppressionRecords.createId((hasEntry ? "missed_entry/" : "missed_selector/") + nodeId);
  }

  private synchronized void recordNotice(Notice notice) {
    notices.add(
        new ReceivedNotice(
            notice.kind,
            Selector.parseLazily(notice.selectorJson, notice.isExact),
            parts.loop().getNanos()));
    retainedBytes += notices.getLast().estimateSizeBytes();
    evictNotices();
    if (!isEvictionScheduled) {
      isEvictionScheduled = true;
      parts.loop().scheduleRepeatedly(EVICTION_INTERVAL_NANOS, this::evictNotices);
    }
  }

  private synchronized void evictNotices() {
    long nowNanos = parts.loop().getNanos();
    while (!notices.isEmpty()
        && (retainedBytes > MAX_RETAINED_BYTES
            || nowNanos - notices.getFirst().receiptNanos > RETENTION_NANOS)) {
      ReceivedNotice evicted = notices.removeFirst();
      retainedBytes -= evicted.estimateSizeBytes();
      lastEvictedNanosByKind.put(evicted.kind, evicted.receiptNanos);
    }
  }
}
