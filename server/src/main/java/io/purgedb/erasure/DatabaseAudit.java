package io.purgedb.erasure;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.cluster.ConsumerMirrors;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.lifecycle.DatabaseState;
import io.purgedb.model.DatabaseException;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.Futures;
import io.purgedb.runtime.scheduler.WorkClass;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Audits the saved orders that this node runs in one database. Use it on the first worker's loop.
 *
 * <p>A round sends one message to each worker, for all orders. Those that were added since the last
 * round form a group. A later audit also covers an earlier order, so a group joins the next one
 * once their ages are similar, and the number of groups is logarithmic in the oldest age.
 */
final class DatabaseAudit {
  /** What the result of an {@link AuditedOrder} needs. */
  private enum Goal {
    /** Every copy is available. */
    COPIES,
    /** No file of either cluster holds what the order has purged. */
    ERASURE,
    /** No file of this cluster holds the text that other orders have purged. */
    OTHER_REQUESTS
  }

  private static final class AuditedOrder {
    final OrderRecord.Submission submission;
    final SavedOrder saved;
    final boolean needsMetadataAudit;
    final BitSet shards = new BitSet();

    final Goal goal;
    final CompletableFuture<List<UnerasedDisk>> result = new CompletableFuture<>();

    /** The latest obligations of the order's group. */
    List<Obligation> groupObligations = List.of();

    int storedObligationsHash;

    /** The external consumers that may not have received the purges. */
    final SortedSet<String> unconfirmedConsumers = new TreeSet<>();

    AuditedOrder(OrderRecord order, Goal goal) {
      submission = order.submission();
      saved = new SavedOrder(order);
      needsMetadataAudit = order.needsMetadataAudit();
      this.goal = goal;
      submission.shards().forEach(shards::set);
    }
  }

  /** {@code oldestNanos} is the start of the earliest group that has joined this one. */
  private record GroupState(
      OrderGroup group, List<AuditedOrder> orders, long startNanos, long oldestNanos) {}

  private static final long MIN_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long MAX_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** The delay between two rounds is this fraction of the time that the oldest order has waited. */
  private static final int DELAY_DIVISOR = 20;

  /** Readers ask the accepting node, so the stored obligations are only a fallback. */
  private static final int MAX_PROGRESS_WRITES_PER_ROUND = 8;

  private static final Set<Obligation.Task> AVAILABILITY_TASKS =
      EnumSet.of(
          Obligation.Task.RESPOND, Obligation.Task.APPLY_PURGES, Obligation.Task.FINISH_MOVE);

  private final EventLoop loop;
  private final OrderRecords records;
  private final ClusterAudit audit;
  private final StandbyConfirmations standby;
  private final PlainRequestBarrier plainRequests;
  private final long sessionId;

  /** The obligations of the orders that wait for {@link #plainRequests}. */
  private final Map<String, List<Obligation>> waitsByOrderId = new HashMap<>();

  /** An order has several audits, oldest first, if its job and the peer cluster both ask. */
  private final SortedMap<String, List<AuditedOrder>> auditsByOrderId = new TreeMap<>();

  /** The key is {@link OrderGroup#includesSuperseded}. */
  private final Map<Boolean, List<AuditedOrder>> newOrdersByKind = new TreeMap<>();

  /** Oldest first. */
  private final List<GroupState> groups = new ArrayList<>();

  private long groupCount;
  private String lastWrittenId = "";
  private CompletableFuture<?> progressWrites = completedFuture(null);
  private boolean isRunning;

  DatabaseAudit(
      OrderResources resources,
      OrderRecords records,
      ClusterAudit audit,
      StandbyConfirmations standby) {
    this.standby = standby;
    loop = resources.loop();
    plainRequests = new PlainRequestBarrier(resources, records);
    this.records = records;
    this.audit = audit;
    sessionId = loop.getRandom().nextLong();
  }

  /**
   * Completes on the loop once no file holds what {@code order} purged before the call, and returns
   * the disks that no audit reaches. Fails with status 404 if the database is deleted or replaced.
   */
  CompletableFuture<List<UnerasedDisk>> awaitErasure(OrderRecord order) {
    AuditedOrder audited = new AuditedOrder(order, Goal.ERASURE);
    return addOrder(audited)
        .thenCompose(disks -> storeUnconfirmedConsumers(audited).thenApply(_ -> disks))
        .thenCompose(disks -> auditOtherRequests(order, disks));
  }

  /** A standby stores nothing, because the receipts are those of its primary. */
  private CompletableFuture<?> storeUnconfirmedConsumers(AuditedOrder audited) {
    DatabaseState state = records.getCurrentDatabase().getState();
    if (audited.unconfirmedConsumers.isEmpty()
        || (state instanceof DatabaseState.Linked && !state.isServing())) {
      return completedFuture(null);
    }
    List<String> names = List.copyOf(audited.unconfirmedConsumers);
    return records
        .updateRecord(audited.submission.id(), order -> order.addUnconfirmedConsumers(names))
        .thenRunAsync(() -> {}, loop);
  }

  /**
   * Erases the text of the orders that are stored now. A later order is a new write of that text,
   * and a stream of them would delay the receipt without limit.
   */
  private CompletableFuture<List<UnerasedDisk>> auditOtherRequests(
      OrderRecord order, List<UnerasedDisk> disks) {
    waitsByOrderId.put(order.getId(), List.of());
    return plainRequests
        .listOrders()
        .thenCompose(
            listed -> {
              List<OrderRecord> others =
                  listed.stream().filter(other -> !other.getId().equals(order.getId())).toList();
              AuditedOrder audited = new AuditedOrder(order, Goal.OTHER_REQUESTS);
              others.stream().flatMap(plainRequests::streamShards).forEach(audited.shards::set);
              return others.isEmpty()
                  ? completedFuture(List.<UnerasedDisk>of())
                  : Futures.runInSequence(others, other -> awaitOrder(audited, other))
                      .thenCompose(_ -> addOrder(audited));
            })
        .whenComplete((_, _) -> waitsByOrderId.remove(order.getId()))
        .thenApply(added -> Stream.concat(disks.stream(), added.stream()).distinct().toList());
  }

  private CompletableFuture<Void> awaitOrder(AuditedOrder audited, OrderRecord other) {
    Obligation obligation =
        new Obligation(
            OrderIds.getAcceptingNodeId(other.getId()),
            Obligation.Task.AWAIT_ORDER,
            other.getId(),
            plainRequests.streamShards(other).distinct().sorted().toList());
    waitsByOrderId.put(audited.submission.id(), List.of(obligation));
    return plainRequests.awaitPurge(other);
  }

  /** Completes once every copy answers and is current. Meanwhile {@code order} has obligations. */
  CompletableFuture<?> awaitCopies(OrderRecord order) {
    return addOrder(new AuditedOrder(order, Goal.COPIES));
  }

  boolean isIdle() {
    return !isRunning && waitsByOrderId.isEmpty();
  }

  /** Returns an empty list if the order is absent or has not been audited. */
  List<Obligation> listObligations(String orderId) {
    List<AuditedOrder> audits = auditsByOrderId.get(orderId);
    return audits == null
        ? waitsByOrderId.getOrDefault(orderId, List.of())
        : Obligation.restrictToShards(audits.getFirst().groupObligations, audits.getFirst().shards);
  }

  private Stream<AuditedOrder> streamOrders() {
    return auditsByOrderId.values().stream().flatMap(List::stream);
  }

  private CompletableFuture<List<UnerasedDisk>> addOrder(AuditedOrder order) {
    auditsByOrderId.computeIfAbsent(order.submission.id(), _ -> new ArrayList<>(1)).add(order);
    newOrdersByKind
        .computeIfAbsent(
            order.submission.kind() != Receipt.Kind.IDS && order.goal == Goal.ERASURE,
            _ -> new ArrayList<>())
        .add(order);
    if (!isRunning) {
      isRunning = true;
      loop.execute(WorkClass.QUERY, this::runRound);
    }
    return order.result.whenComplete((_, _) -> removeOrder(order));
  }

  private void removeOrder(AuditedOrder order) {
    auditsByOrderId.computeIfPresent(
        order.submission.id(),
        (_, audits) -> {
          audits.remove(order);
          return audits.isEmpty() ? null : audits;
        });
  }

  private void runRound() {
    updateGroups();
    if (groups.isEmpty()) {
      isRunning = false;
      return;
    }
    BitSet shards = new BitSet();
    streamOrders().forEach(order -> shards.or(order.shards));
    ClusterAudit.Round round =
        new ClusterAudit.Round(
            records.database(),
            sessionId,
            groups.stream().map(GroupState::group).toList(),
            shards.stream().boxed().toList(),
            streamOrders().anyMatch(order -> order.needsMetadataAudit));
    long delayNanos = (loop.getNanos() - groups.getFirst().oldestNanos) / DELAY_DIVISOR;
    completedFuture(round)
        .thenCompose(_ -> audit.collectObligations(round, records.queries()))
        .thenComposeAsync(findings -> applyFindings(round, findings), loop)
        .whenCompleteAsync(
            (_, failure) -> {
              if (failure != null && DatabaseException.hasStatus(failure, 404)) {
                streamOrders()
                    .toList()
                    .forEach(order -> order.result.completeExceptionally(failure));
              }
              loop.schedule(
                  WorkClass.QUERY,
                  Math.clamp(delayNanos, MIN_DELAY_NANOS, MAX_DELAY_NANOS),
                  this::runRound);
            },
            loop);
  }

  private void updateGroups() {
    long nowNanos = loop.getNanos();
    newOrdersByKind.forEach(
        (includesSuperseded, orders) ->
            groups.add(
                new GroupState(
                    createGroup(groupCount++, includesSuperseded, orders),
                    orders,
                    nowNanos,
                    nowNanos)));
    newOrdersByKind.clear();
    groups.forEach(state -> state.orders.removeIf(order -> order.result.isDone()));
    groups.removeIf(state -> state.orders.isEmpty());
    Map<Boolean, GroupState> predecessors = new TreeMap<>();
    groups.replaceAll(
        state -> predecessors.merge(state.group.includesSuperseded(), state, this::mergeIfSimilar));
    groups.removeIf(state -> state.orders.isEmpty());
  }

  /** Returns the new state of {@code later}. An order loses at most a third of its audit's age. */
  private GroupState mergeIfSimilar(GroupState earlier, GroupState later) {
    if (2 * (later.startNanos - earlier.oldestNanos) >= loop.getNanos() - later.startNanos) {
      return later;
    }
    later.orders.addAll(earlier.orders);
    earlier.orders.clear();
    return new GroupState(
        createGroup(later.group.number(), later.group.includesSuperseded(), later.orders),
        later.orders,
        later.startNanos,
        earlier.oldestNanos);
  }

  private static OrderGroup createGroup(
      long number, boolean includesSuperseded, List<AuditedOrder> orders) {
    return OrderGroup.createGroup(
        number, includesSuperseded, orders.stream().map(order -> order.submission).toList());
  }

  private CompletableFuture<Void> applyFindings(
      ClusterAudit.Round round, ClusterAudit.Findings findings) {
    standby.pollStandby(
        findings.database(),
        streamOrders()
            .filter(order -> order.goal == Goal.ERASURE)
            .map(order -> order.saved)
            .collect(Collectors.toCollection(LinkedHashSet::new)));
    List<AuditedOrder> cleanOrders = new ArrayList<>();
    for (int index = 0; index < groups.size(); index++) {
      List<Obligation> owed = findings.obligationsByGroup().get(index);
      BitSet pendingShards = Obligation.collectShards(owed);
      BitSet unavailableShards =
          Obligation.collectShards(
              owed.stream().filter(each -> AVAILABILITY_TASKS.contains(each.task())).toList());
      for (AuditedOrder order : groups.get(index).orders) {
        if (order.shards.intersects(
            order.goal == Goal.COPIES ? unavailableShards : pendingShards)) {
          order.groupObligations = owed;
        } else if (order.needsMetadataAudit && !findings.metadataObligations().isEmpty()) {
          order.groupObligations = findings.metadataObligations();
        } else if (awaitsStandby(findings.database(), order)) {
          order.groupObligations =
              List.of(
                  new Obligation(
                      Obligation.PEER_CLUSTER_NODE,
                      Obligation.Task.ERASE_STANDBY,
                      null,
                      order.submission.shards()));
        } else {
          cleanOrders.add(order);
        }
      }
    }
    if (progressWrites.isDone()) {
      progressWrites = storeProgress();
    }
    return cleanOrders.isEmpty()
        ? completedFuture(null)
        : audit
            .findChangedShards(round, findings)
            .thenAcceptAsync(
                changedShards -> finishOrders(cleanOrders, changedShards, findings),
                task -> loop.execute(WorkClass.QUERY, task));
  }

  private boolean awaitsStandby(DatabaseInfo database, AuditedOrder order) {
    return order.goal == Goal.ERASURE && standby.isAwaited(database, order.saved);
  }

  /** A standby that is added after the latest metadata was read receives no purged document. */
  private void finishOrders(
      List<AuditedOrder> cleanOrders, BitSet changedShards, ClusterAudit.Findings findings) {
    DatabaseInfo database = records.getCurrentDatabase();
    for (AuditedOrder order : cleanOrders) {
      if (!order.shards.intersects(changedShards) && !awaitsStandby(database, order)) {
        order.unconfirmedConsumers.addAll(findings.expiredConsumers());
        order.unconfirmedConsumers.addAll(ConsumerMirrors.listDetachedNames(database));
        order.result.complete(
            Stream.concat(
                    audit.listUnerasedDisks(order.needsMetadataAudit).stream(),
                    standby.listUnerasedDisks(database, order.saved).stream())
                .toList());
      }
    }
  }

  /** Visits the next few orders in a cycle, and stores their obligations if those have changed. */
  private CompletableFuture<?> storeProgress() {
    List<AuditedOrder> orders =
        Stream.concat(
                auditsByOrderId.tailMap(lastWrittenId).values().stream(),
                auditsByOrderId.headMap(lastWrittenId).values().stream())
            .limit(MAX_PROGRESS_WRITES_PER_ROUND)
            .map(List::getFirst)
            .toList();
    List<CompletableFuture<?>> writes = new ArrayList<>();
    for (AuditedOrder order : orders) {
      lastWrittenId = order.submission.id();
      List<Obligation> owed = listObligations(lastWrittenId);
      // The hash code of an enum constant differs between processes, which no simulation can
      // replay.
      int hash = owed.toString().hashCode();
      if (!owed.isEmpty() && hash != order.storedObligationsHash) {
        writes.add(
            storeObligations(order, owed)
                .thenRunAsync(() -> order.storedObligationsHash = hash, loop));
      }
    }
    return Futures.awaitAll(writes);
  }

  private CompletableFuture<?> storeObligations(AuditedOrder audited, List<Obligation> owed) {
    List<UnerasedDisk> disks = audit.listUnerasedDisks(audited.needsMetadataAudit);
    return records.updateRecord(
        audited.submission.id(),
        order ->
            order.phase() instanceof OrderRecord.Saved saved
                ? order.withPhase(saved.withFindings(owed, disks))
                : order);
  }
}
