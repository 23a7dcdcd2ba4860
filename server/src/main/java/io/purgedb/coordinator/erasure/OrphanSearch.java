package io.purgedb.coordinator.erasure;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.RestoreRules;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.Futures;
import io.purgedb.runtime.scheduler.WorkClass;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds the unfinished orders that no node coordinates, and resumes them. Use it on the first
 * worker's loop.
 */
final class OrphanSearch {
  private static final class DatabaseState {
    /** When the database last had an open order, or was announced. */
    long lastActivityNanos;

    /** The open orders below this id are next in the cycle through the older ones. */
    @Nullable String cursor;
  }

  /** The mean time between two searches in the whole cluster. */
  private static final long SEARCH_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(3);

  private static final long ANNOUNCEMENT_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(20);

  /** A database is idle once a search finds no open order this long after its last activity. */
  private static final long IDLE_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(1);

  /** An announcement may be lost, so each search also visits this many idle databases. */
  private static final int IDLE_DATABASES_PER_SEARCH = 16;

  private static final int PAGE_SIZE = 512;

  private final ErasureWorker worker;
  private final EventLoop loop;
  private final OrderScheduler scheduler;
  private final Function<DatabaseInfo, OrderRecords> recordsFactory;
  private final Map<Long, DatabaseState> activeDatabases = new HashMap<>();
  private final Set<Long> announcedDatabaseIds = new HashSet<>();

  /** The least recently searched is first. */
  private final Set<Long> idleDatabaseIds = new LinkedHashSet<>();

  OrphanSearch(
      ErasureWorker worker,
      OrderScheduler scheduler,
      Function<DatabaseInfo, OrderRecords> recordsFactory) {
    this.worker = worker;
    this.loop = worker.parts.loop();
    this.scheduler = scheduler;
    this.recordsFactory = recordsFactory;
  }

  /** Tells every node that {@code database} is about to have an order. */
  void announceOrder(DatabaseInfo database) {
    if (announcedDatabaseIds.add(database.id())) {
      loop.schedule(ANNOUNCEMENT_PERIOD_NANOS, () -> announcedDatabaseIds.remove(database.id()));
      listNodeIds()
          .forEach(
              nodeId ->
                  worker.parts.call(
                      nodeId, ErasureWorker.ANNOUNCE_ORDER, database.id(), SEARCH_PERIOD_NANOS));
    }
  }

  void markActive(long databaseId) {
    idleDatabaseIds.remove(databaseId);
    activeDatabases.computeIfAbsent(databaseId, _ -> new DatabaseState()).lastActivityNanos =
        loop.getNanos();
  }

  void scheduleSearch() {
    long meanNanos = SEARCH_PERIOD_NANOS * Math.max(1, listNodeIds().size());
    loop.schedule(
        WorkClass.MAINTENANCE,
        meanNanos / 2 + loop.getRandom().nextLong(meanNanos),
        this::searchDatabases);
  }

  private List<Integer> listNodeIds() {
    return worker.parts.metadata().getCurrent().listRemainingNodeIds();
  }

  private void searchDatabases() {
    Collection<DatabaseInfo> databases = worker.parts.metadata().getCurrent().databases().values();
    Set<Long> databaseIds = databases.stream().map(DatabaseInfo::id).collect(Collectors.toSet());
    idleDatabaseIds.retainAll(databaseIds);
    activeDatabases.keySet().retainAll(databaseIds);
    idleDatabaseIds.stream()
        .limit(IDLE_DATABASES_PER_SEARCH)
        .toList()
        .forEach(idleDatabaseIds::remove);
    CompletableFuture<?> last = completedFuture(null);
    for (DatabaseInfo database : databases) {
      if (!idleDatabaseIds.contains(database.id())
          && !RestoreRules.isStagingName(database.name())) {
        last =
            last.thenComposeAsync(_ -> searchDatabase(recordsFactory.apply(database)), loop)
                .exceptionally(_ -> null);
      }
    }
    last.thenRunAsync(this::scheduleSearch, loop);
  }

  /**
   * Running orders are mostly the newest, so each search reads those and one page of the others.
   */
  private CompletableFuture<Void> searchDatabase(OrderRecords records) {
    long databaseId = records.database().id();
    return searchPages(records, null)
        .thenComposeAsync(
            lastId -> {
              if (lastId.isPresent()) {
                markActive(databaseId);
              }
              DatabaseState state = activeDatabases.get(databaseId);
              if (state == null || loop.getNanos() - state.lastActivityNanos > IDLE_TIMEOUT_NANOS) {
                activeDatabases.remove(databaseId);
                idleDatabaseIds.add(databaseId);
              } else if (lastId.isPresent()) {
                return searchPages(records, Objects.requireNonNullElse(state.cursor, lastId.get()))
                    .thenAcceptAsync(next -> state.cursor = next.orElse(null), loop);
              }
              return completedFuture(null);
            },
            loop);
  }

  /** Reads pages until one has no orphan. Returns the last id that it read, if there is one. */
  private CompletableFuture<Optional<String>> searchPages(
      OrderRecords records, @Nullable String beforeId) {
    return records
        .listOpenOrders(beforeId, PAGE_SIZE)
        .thenComposeAsync(
            openIds -> {
              if (openIds.isEmpty()) {
                return completedFuture(Optional.empty());
              }
              Optional<String> lastId = Optional.of(openIds.getLast());
              return findOrphans(records.database().id(), openIds)
                  .thenComposeAsync(
                      orphanIds ->
                          Futures.collectAll(
                              orphanIds.stream()
                                  .map(id -> scheduler.resumeOrder(records, id))
                                  .toList()),
                      task -> loop.execute(WorkClass.QUERY, task))
                  .thenCompose(
                      wasResumed ->
                          wasResumed.contains(true)
                              ? searchPages(records, lastId.get())
                                  .thenApply(next -> next.or(() -> lastId))
                              : completedFuture(lastId));
            },
            loop);
  }

  private CompletableFuture<List<String>> findOrphans(long databaseId, List<String> openIds) {
    List<String> orphanIds = new ArrayList<>(openIds);
    return worker
        .queryAcceptingNodes(databaseId, openIds, false)
        .thenCompose(
            coordinated -> {
              orphanIds.removeAll(coordinated.keySet());
              Map<Integer, List<String>> idsByNode = new TreeMap<>();
              if (!orphanIds.isEmpty()) {
                listNodeIds().forEach(nodeId -> idsByNode.put(nodeId, List.copyOf(orphanIds)));
              }
              return worker.queryNodes(databaseId, idsByNode, false);
            })
        .thenApply(adopted -> orphanIds.stream().filter(id -> !adopted.containsKey(id)).toList());
  }
}
