package io.purgedb.erasure;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.RestoreRules;
import io.purgedb.coordinator.job.JobId;
import io.purgedb.coordinator.job.JobRunner;
import io.purgedb.coordinator.job.JobSource;
import io.purgedb.model.DatabaseException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Starts and counts the jobs of orders on this node. Use it on the first worker's loop. */
final class OrderScheduler implements JobSource {
  /** A demotion or a promotion renames the database, which fails the audit of its former role. */
  private record AuditKey(long databaseId, String databaseName) {
    AuditKey(DatabaseInfo database) {
      this(database.id(), database.name());
    }
  }

  static final String JOB_KIND = "erasure";

  /** Applies to each kind of order by itself, so that selectors never displace ids. */
  private static final int MAX_RUNNING_COUNT = 1000;

  /** A saved order takes about 1 kB. */
  private static final int MAX_SAVED_COUNT = 100_000;

  final OrderResources resources;
  final BatchService batches;
  final RuleEnforcer enforcer;
  final CompletableFuture<LinkedOrders.StandbyAudit> standbyAudit = new CompletableFuture<>();
  private final JobRunner jobs;
  final ClusterAudit clusterAudit;
  private final Function<DatabaseInfo, OrderRecords> recordsFactory;

  /** The orders that are being submitted or purged. A resumed order counts as a selector order. */
  private final Map<Receipt.Kind, Set<String>> runningIdsByKind = new TreeMap<>();

  /** The reserved orders whose job has not started. */
  private final Set<String> submittedIds = new TreeSet<>();

  private final Set<String> savedIds = new TreeSet<>();
  private final Map<JobId, CompletableFuture<Void>> updatesByRetentionId = new HashMap<>();
  private final Map<AuditKey, DatabaseAudit> auditsByDatabase = new HashMap<>();

  OrderScheduler(
      OrderResources resources,
      BatchService batches,
      JobRunner jobs,
      ClusterAudit clusterAudit,
      Function<DatabaseInfo, OrderRecords> recordsFactory) {
    this.resources = resources;
    this.batches = batches;
    this.jobs = jobs;
    this.clusterAudit = clusterAudit;
    this.recordsFactory = recordsFactory;
    enforcer = new RuleEnforcer(resources.loop(), resources.rules(), clusterAudit.metadata());
  }

  /** Registers an order before it is stored. Throws status 503 if this node has too many. */
  void reserveOrder(DatabaseInfo database, String orderId, Receipt.Kind kind) {
    if (!hasCapacity(kind)) {
      throw DatabaseException.createUnavailable(
          "This node has %d running or %d saved erasure orders."
              .formatted(MAX_RUNNING_COUNT, MAX_SAVED_COUNT));
    }
    getRunningIds(kind).add(orderId);
    submittedIds.add(orderId);
    jobs.announceDatabase(database.id());
  }

  void cancelReservation(String orderId) {
    runningIdsByKind.values().forEach(orderIds -> orderIds.remove(orderId));
    submittedIds.remove(orderId);
    savedIds.remove(orderId);
  }

  void countAsSaved(String orderId) {
    cancelReservation(orderId);
    savedIds.add(orderId);
  }

  /** Runs a reserved order that is stored. Only the accepting node has its {@code plan}. */
  void startOrder(OrderRecords records, String orderId, OrderPlanner.@Nullable Plan plan) {
    submittedIds.remove(orderId);
    OrderJob job = new OrderJob(this, records, orderId, plan);
    jobs.runJob(new JobId(JOB_KIND, records.database().id(), orderId), job, job)
        .whenCompleteAsync((_, _) -> cancelReservation(orderId), resources.loop());
  }

  /** Completes the requested release of {@code orderId}. Thread-safe. */
  CompletableFuture<Void> runRelease(OrderRecords records, String orderId) {
    ReleaseJob job = new ReleaseJob(resources, records, orderId);
    String name = orderId + OrderRecords.RELEASE_SUFFIX;
    return jobs.runJob(new JobId(JOB_KIND, records.database().id(), name), job, job);
  }

  /** Completes once the saved order {@code orderId} retains no target. Thread-safe. */
  CompletableFuture<Void> runRetention(OrderRecords records, String orderId) {
    JobId id = createRetentionId(records, orderId);
    RetentionJob job = new RetentionJob(resources, records, orderId, () -> signalUpdate(id));
    return jobs.runJob(id, job, job);
  }

  /** Returns the record of {@code orderId} once it is not held, because a hold was released. */
  CompletableFuture<OrderRecord> awaitReleasedTargets(OrderRecords records, String orderId) {
    JobId id = createRetentionId(records, orderId);
    // Registered before the read, so that no update passes between them.
    CompletableFuture<Void> update =
        updatesByRetentionId.computeIfAbsent(id, _ -> new CompletableFuture<>());
    return records
        .readRecord(orderId)
        .thenCompose(
            order ->
                order.isHeld()
                    ? CompletableFuture.anyOf(update, runRetention(records, orderId))
                        .thenComposeAsync(
                            _ -> awaitReleasedTargets(records, orderId), resources.loop())
                    : completedFuture(order))
        .whenCompleteAsync((_, _) -> updatesByRetentionId.remove(id, update), resources.loop());
  }

  private void signalUpdate(JobId retentionId) {
    CompletableFuture<Void> update = updatesByRetentionId.remove(retentionId);
    if (update != null) {
      update.complete(null);
    }
  }

  private static JobId createRetentionId(OrderRecords records, String orderId) {
    return new JobId(JOB_KIND, records.database().id(), orderId + OrderRecords.RETENTION_SUFFIX);
  }

  @Override
  public CompletableFuture<List<String>> listUnfinishedJobs(
      DatabaseInfo database, @Nullable String beforeName, int limit) {
    if (RestoreRules.findReadOnlyIds(clusterAudit.metadata().getCurrent())
        .contains(database.id())) {
      return completedFuture(List.of());
    }
    OrderRecords records = recordsFactory.apply(database);
    return new LostJobSearch(resources, records)
        .restoreLostJobs()
        .thenCompose(
            _ ->
                records.listUnfinishedJobs(
                    beforeName == null ? null : OrderIds.getPrefix(beforeName), limit));
  }

  @Override
  public boolean resumeJob(DatabaseInfo database, String name) {
    if (name.endsWith(OrderRecords.RELEASE_SUFFIX)) {
      runRelease(recordsFactory.apply(database), OrderIds.getPrefix(name));
      return true;
    }
    if (name.endsWith(OrderRecords.RETENTION_SUFFIX)) {
      runRetention(recordsFactory.apply(database), OrderIds.getPrefix(name));
      return true;
    }
    if (!hasCapacity(Receipt.Kind.SELECTOR)) {
      return false;
    }
    reserveOrder(database, name, Receipt.Kind.SELECTOR);
    startOrder(recordsFactory.apply(database), name, null);
    return true;
  }

  @Override
  public boolean isJobReserved(String name) {
    return submittedIds.contains(name);
  }

  @Override
  public int getLikelyOwnerId(String name) {
    return OrderIds.getAcceptingNodeId(name);
  }

  DatabaseAudit getAudit(OrderRecords records) {
    auditsByDatabase.values().removeIf(DatabaseAudit::isIdle);
    return auditsByDatabase.computeIfAbsent(
        new AuditKey(records.database()),
        _ ->
            new DatabaseAudit(
                resources,
                records,
                clusterAudit,
                new StandbyConfirmations(resources.loop(), standbyAudit)));
  }

  /** Returns an empty list unless this node has audited the order. */
  List<Obligation> listObligations(long databaseId, String orderId) {
    return clusterAudit
        .metadata()
        .getCurrent()
        .findDatabase(databaseId)
        .map(database -> auditsByDatabase.get(new AuditKey(database)))
        .map(audit -> audit.listObligations(orderId))
        .orElse(List.of());
  }

  List<OrderBacklog> summarizeBacklog() {
    long nowMillis = resources.loop().getEpochMillis();
    return List.of(
        OrderBacklog.summarizeOrders(Receipt.State.RUNNING, runningIdsByKind.values(), nowMillis),
        OrderBacklog.summarizeOrders(Receipt.State.SAVED, List.of(savedIds), nowMillis));
  }

  private Set<String> getRunningIds(Receipt.Kind kind) {
    return runningIdsByKind.computeIfAbsent(kind, _ -> new TreeSet<>());
  }

  private boolean hasCapacity(Receipt.Kind kind) {
    return getRunningIds(kind).size() < MAX_RUNNING_COUNT && savedIds.size() < MAX_SAVED_COUNT;
  }
}
