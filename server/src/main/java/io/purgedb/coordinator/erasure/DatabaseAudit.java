package io.purgedb.coordinator.erasure;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.erasure.ErasureAuditor.Cohort;
import io.purgedb.model.DatabaseException;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.scheduler.WorkClass;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Takes the saved orders that this node coordinates in one database to their final state. Use it on
 * the first worker's loop.
 *
 * <p>A round sends one message to each worker, for all orders. Those that were saved since the last
 * round form a cohort. A later audit also covers an earlier order, so a cohort joins the next one
 * once their ages are similar, and the number of cohorts is logarithmic in the oldest age.
 */
final class DatabaseAudit {
  private static final class SavedOrder {
    final String id;
    final BitSet shards = new BitSet();

    /** The latest obligations of the order's cohort, or null before its first round. */
    @Nullable List<Obligation> cohortObligations;

    int storedObligationsHash;
    boolean isWriting;
    final boolean includesSuperseded;
    final boolean hasSearch;
    final boolean includesMetadata;

    /** {@code shards} also has those of the documents of concurrent orders. */
    final BitSet ownShards = new BitSet();

    /** The placement that the latest search for late leaves covered, or null before the first. */
    @Nullable DatabaseInfo searchedDatabase;

    boolean retainsSelector;
    boolean hasPassedBarrier;
    boolean hasRepeatedBarrier;
    boolean hasCohort;

    /** Whether the order joins the next cohort, which voids the findings of its present one. */
    boolean awaitsNextCohort;

    @Nullable String error;

    SavedOrder(Receipt receipt) {
      id = receipt.id();
      includesSuperseded = receipt.kind() != Receipt.Kind.IDS;
      hasSearch = receipt.leavesOnly() != null && receipt.error() == null;
      includesMetadata = receipt.namesDesignDocument() != null;
      retainsSelector = receipt.retainsSelector();
      receipt.shards().forEach(ownShards::set);
      shards.or(ownShards);
    }

    /** A move brings a copy into the placement that no earlier or concurrent search has read. */
    boolean needsSearch(DatabaseInfo database) {
      return hasSearch
          && (searchedDatabase == null
              || !searchedDatabase.moves().isEmpty()
              || !searchedDatabase.generations().equals(database.generations()));
    }

    /** Returns what concurrent orders cause only if nothing else is owed. */
    List<Obligation> listObligations(int localNodeId) {
      List<Obligation> owed = Objects.requireNonNull(cohortObligations);
      List<Obligation> own = Obligation.restrictToShards(owed, ownShards);
      if (!own.isEmpty()) {
        return own;
      }
      return hasPassedBarrier
          ? Obligation.restrictToShards(owed, shards)
          : List.of(
              new Obligation(
                  localNodeId,
                  Obligation.Task.AWAIT_ORDERS,
                  null,
                  ownShards.stream().boxed().toList()));
    }
  }

  /** {@code oldestNanos} is the start of the earliest cohort that has joined this one. */
  private record CohortState(
      Cohort cohort, List<SavedOrder> orders, long startNanos, long oldestNanos) {}

  private static final long MIN_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long MAX_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** The delay between two rounds is this fraction of the time that the oldest order has waited. */
  private static final int DELAY_DIVISOR = 20;

  /** Readers ask the accepting node, so the stored obligations are only a fallback. */
  private static final int MAX_PROGRESS_WRITES_PER_ROUND = 8;

  /** Orders can share a cohort only if they need the same steps. */
  private static final Comparator<Cohort> KIND_ORDER =
      Comparator.comparing(Cohort::includesSuperseded).thenComparing(Cohort::isRepeated);

  private final EventLoop loop;
  private final OrderRecords records;
  private final ClusterAudit audit;
  private final long sessionId;
  private final StepLimiter writeLimiter;
  private final SortedMap<String, SavedOrder> ordersById = new TreeMap<>();
  private final Map<Cohort, List<SavedOrder>> newOrdersByKind = new TreeMap<>(KIND_ORDER);

  /** Oldest first. */
  private final List<CohortState> cohorts = new ArrayList<>();

  /** The orders of the running search, and those that wait for the next. */
  private final Set<SavedOrder> searchQueue = new LinkedHashSet<>();

  private long cohortCount;
  private String lastWrittenId = "";
  private boolean isRunning;

  DatabaseAudit(EventLoop loop, OrderRecords records, ClusterAudit audit) {
    this.loop = loop;
    this.records = records;
    this.audit = audit;
    sessionId = loop.getRandom().nextLong();
    writeLimiter = new StepLimiter(loop, 16);
  }

  /** The order's own document must be purged already, unless {@link Receipt#retainsSelector}. */
  void addOrder(Receipt receipt) {
    SavedOrder order = new SavedOrder(receipt);
    ordersById.put(order.id, order);
    if (order.hasSearch) {
      requestSearch(order);
    }
    passBarrier(order);
    loop.schedule(
        WorkClass.QUERY,
        MAX_DELAY_NANOS,
        () -> {
          if (!order.hasCohort) {
            addToNextCohort(order);
          }
        });
  }

  private void passBarrier(SavedOrder order) {
    order.hasPassedBarrier = true;
    restartAuditIfReady(order);
  }

  private void restartAuditIfReady(SavedOrder order) {
    if (order.hasPassedBarrier && (!order.hasSearch || order.searchedDatabase != null)) {
      addToNextCohort(order);
    }
  }

  private void addToNextCohort(SavedOrder order) {
    if (order.awaitsNextCohort) {
      return;
    }
    order.awaitsNextCohort = true;
    order.hasCohort = true;
    newOrdersByKind
        .computeIfAbsent(
            new Cohort(
                0, order.includesSuperseded, order.includesSuperseded && order.hasRepeatedBarrier),
            _ -> new ArrayList<>())
        .add(order);
    if (!isRunning) {
      isRunning = true;
      loop.execute(WorkClass.QUERY, this::runRound);
    }
  }

  /** Returns a view in ascending order. */
  Set<String> getOrderIds() {
    return ordersById.keySet();
  }

  /** Returns an empty list if the order is absent or has not been audited. */
  List<Obligation> listObligations(String orderId) {
    SavedOrder order = ordersById.get(orderId);
    return order == null || order.cohortObligations == null
        ? List.of()
        : order.listObligations(audit.workers().getFirst().rpc().getLocalNodeId());
  }

  private void runRound() {
    updateCohorts();
    if (cohorts.isEmpty()) {
      isRunning = false;
      return;
    }
    BitSet shards = new BitSet();
    cohorts.forEach(state -> state.orders.forEach(order -> shards.or(order.shards)));
    ClusterAudit.Round round =
        new ClusterAudit.Round(
            records.database(),
            sessionId,
            cohorts.stream().map(CohortState::cohort).toList(),
            shards.stream().boxed().toList(),
            cohorts.stream()
                .flatMap(state -> state.orders.stream())
                .anyMatch(order -> order.includesMetadata));
    long delayNanos = (loop.getNanos() - cohorts.getFirst().oldestNanos) / DELAY_DIVISOR;
    completedFuture(round)
        .thenCompose(_ -> audit.collectObligations(round, records.queries()))
        .thenComposeAsync(findings -> applyReports(round, findings), loop)
        .whenCompleteAsync(
            (_, failure) -> {
              if (failure != null && DatabaseException.hasStatus(failure, 404)) {
                ordersById.values().forEach(order -> order.shards.clear());
                ordersById.clear();
              }
              loop.schedule(
                  WorkClass.QUERY,
                  Math.clamp(delayNanos, MIN_DELAY_NANOS, MAX_DELAY_NANOS),
                  this::runRound);
            },
            loop);
  }

  private void updateCohorts() {
    long nowNanos = loop.getNanos();
    cohorts.forEach(state -> state.orders.removeIf(order -> order.awaitsNextCohort));
    newOrdersByKind
        .values()
        .forEach(orders -> orders.forEach(order -> order.awaitsNextCohort = false));
    newOrdersByKind.forEach(
        (kind, orders) ->
            cohorts.add(
                new CohortState(
                    new Cohort(cohortCount++, kind.includesSuperseded(), kind.isRepeated()),
                    orders,
                    nowNanos,
                    nowNanos)));
    newOrdersByKind.clear();
    // A finished order has no shards.
    cohorts.forEach(state -> state.orders.removeIf(order -> order.shards.isEmpty()));
    cohorts.removeIf(state -> state.orders.isEmpty());
    Map<Cohort, CohortState> predecessors = new TreeMap<>(KIND_ORDER);
    cohorts.replaceAll(state -> predecessors.merge(state.cohort, state, this::mergeIfSimilar));
    cohorts.removeIf(state -> state.orders.isEmpty());
  }

  /** Returns the new state of {@code later}. An order loses at most a third of its audit's age. */
  private CohortState mergeIfSimilar(CohortState earlier, CohortState later) {
    if (2 * (later.startNanos - earlier.oldestNanos) >= loop.getNanos() - later.startNanos) {
      return later;
    }
    later.orders.addAll(earlier.orders);
    earlier.orders.clear();
    return new CohortState(later.cohort, later.orders, later.startNanos, earlier.oldestNanos);
  }

  private CompletableFuture<Void> applyReports(
      ClusterAudit.Round round, ClusterAudit.Findings findings) {
    List<SavedOrder> cleanOrders = new ArrayList<>();
    for (int index = 0; index < cohorts.size(); index++) {
      List<Obligation> owed = findings.obligationsByCohort().get(index);
      BitSet pendingShards = Obligation.collectShards(owed);
      boolean areCopiesAvailable =
          owed.stream()
              .map(Obligation::task)
              .noneMatch(
                  task -> task == Obligation.Task.RESPOND || task == Obligation.Task.APPLY_PURGES);
      for (SavedOrder order : cohorts.get(index).orders) {
        boolean needsSearch = order.needsSearch(findings.database());
        if (needsSearch
            && areCopiesAvailable
            && (order.searchedDatabase == null || findings.database().moves().isEmpty())) {
          requestSearch(order);
        }
        if (!needsSearch) {
          purgeSelector(order);
        }
        if (needsSearch
            || !order.hasPassedBarrier
            || order.awaitsNextCohort
            || order.shards.intersects(pendingShards)) {
          order.cohortObligations = owed;
        } else if (order.includesMetadata && !findings.metadataObligations().isEmpty()) {
          order.cohortObligations = findings.metadataObligations();
        } else if (!order.isWriting) {
          cleanOrders.add(order);
        }
      }
    }
    storeProgress();
    return cleanOrders.isEmpty()
        ? completedFuture(null)
        : finishOrders(cleanOrders, round, findings);
  }

  private CompletableFuture<Void> finishOrders(
      List<SavedOrder> cleanOrders, ClusterAudit.Round round, ClusterAudit.Findings findings) {
    return cleanOrders.stream()
        .filter(order -> !order.hasRepeatedBarrier)
        .map(order -> order.id)
        .min(String::compareTo)
        .map(oldestId -> records.findNewestOverlappingOrder(oldestId, null))
        .orElseGet(() -> completedFuture(""))
        .thenCompose(
            overlappingId ->
                audit
                    .findChangedShards(round, findings)
                    .thenAcceptAsync(
                        changedShards -> {
                          for (SavedOrder order : cleanOrders) {
                            if (!order.hasRepeatedBarrier
                                && order.id.compareTo(overlappingId) < 0) {
                              order.hasRepeatedBarrier = true;
                              order.cohortObligations = List.of();
                              passBarrier(order);
                            } else if (!order.shards.intersects(changedShards)) {
                              writeReceipt(order, List.of());
                            }
                          }
                        },
                        task -> loop.execute(WorkClass.QUERY, task)));
  }

  /** Purges a retained selector once no further search can need it. The barrier waits for that. */
  private void purgeSelector(SavedOrder order) {
    if (!order.retainsSelector) {
      return;
    }
    order.retainsSelector = false;
    audit
        .metadata()
        .readLatest()
        .thenApply(latest -> latest.getCurrentState(records.database()))
        .thenComposeAsync(
            latest ->
                order.needsSearch(latest) || !latest.moves().isEmpty()
                    ? completedFuture(false)
                    : writeLimiter
                        .submitStep(() -> records.finishSearch(order.id, order.error))
                        .thenApply(_ -> true),
            loop)
        .whenCompleteAsync(
            (isPurged, failure) -> order.retainsSelector = failure != null || !isPurged, loop);
  }

  private void requestSearch(SavedOrder order) {
    if (searchQueue.add(order) && searchQueue.size() == 1) {
      loop.execute(WorkClass.MAINTENANCE, this::runSearch);
    }
  }

  private void runSearch() {
    List<SavedOrder> orders = List.copyOf(searchQueue);
    completedFuture(records.database())
        .thenApply(audit.metadata().getCurrent()::getCurrentState)
        .whenCompleteAsync(
            (database, failure) -> {
              if (failure == null) {
                for (SavedOrder order : orders) {
                  order.searchedDatabase = database;
                  purgeSelector(order);
                  restartAuditIfReady(order);
                }
              }
              orders.forEach(searchQueue::remove);
              if (!searchQueue.isEmpty()) {
                loop.execute(WorkClass.MAINTENANCE, this::runSearch);
              }
            },
            loop);
  }

  /** Visits the next few orders in a cycle, and stores their obligations if those have changed. */
  private void storeProgress() {
    List<SavedOrder> orders =
        Stream.concat(
                ordersById.tailMap(lastWrittenId).values().stream(),
                ordersById.headMap(lastWrittenId).values().stream())
            .limit(MAX_PROGRESS_WRITES_PER_ROUND)
            .toList();
    for (SavedOrder order : orders) {
      lastWrittenId = order.id;
      List<Obligation> owed = listObligations(order.id);
      if (!owed.isEmpty() && computeHash(owed) != order.storedObligationsHash) {
        writeReceipt(order, owed);
      }
    }
  }

  /** Finishes the order if {@code owed} is empty. A later round repeats a write that failed. */
  private void writeReceipt(SavedOrder order, List<Obligation> owed) {
    if (order.isWriting) {
      return;
    }
    order.isWriting = true;
    List<UnerasedDisk> disks = audit.listUnerasedDisks(order.includesMetadata);
    writeLimiter
        .submitStep(
            () -> records.storeAudit(order.id, owed, disks, Receipt.formatTime(loop), order.error))
        .whenComplete(
            (receipt, failure) -> {
              if (failure == null
                  ? receipt.state() != Receipt.State.SAVED
                  : DatabaseException.hasStatus(failure, 404)) {
                ordersById.remove(order.id, order);
                order.shards.clear();
              } else {
                order.isWriting = false;
                order.storedObligationsHash = failure == null ? computeHash(owed) : 0;
              }
            });
  }

  /**
   * The hash code of an enum constant differs between processes, which a simulation cannot replay.
   */
  private static int computeHash(List<Obligation> owed) {
    return owed.toString().hashCode();
  }
}
