package io.purgedb.coordinator.job;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.admin.AdminJson;
import io.purgedb.admin.WorkerParts;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.Futures;
import io.purgedb.runtime.scheduler.WorkClass;
import io.purgedb.transport.Method;
import io.purgedb.transport.MethodId;
import io.purgedb.transport.WorkerRouting;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds the unfinished jobs that no reachable node runs, and resumes them here. A wrong suspicion
 * only repeats work. Use it on the worker's loop.
 */
final class AbandonedJobSearch {
  /** Jobs of one kind and database. */
  record JobList(String kind, long databaseId, List<String> names) {}

  private static final class ActiveDatabase {
    /** When the database last had an unfinished job, or was announced. */
    long lastActivityNanos;

    /** The jobs below this name are next in the cycle through those after the first page. */
    final Map<String, String> cursorsByKind = new HashMap<>();
  }

  /** The request is the id of a database. */
  private static final Method<Long, Boolean> ANNOUNCE_DATABASE =
      AdminJson.createMethod(MethodId.ANNOUNCE_DATABASE, Long.class, Boolean.class)
          .withRouting(WorkerRouting.toAnyWorker());

  /** Returns those of the listed jobs that the node runs or has reserved. */
  private static final Method<JobList, JobList> FIND_RUNNING_JOBS =
      AdminJson.createMethod(MethodId.FIND_RUNNING_JOBS, JobList.class, JobList.class)
          .withRouting(WorkerRouting.toAnyWorker());

  /** The mean time between two searches in the whole cluster. */
  private static final long SEARCH_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(3);

  private static final long CALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long ANNOUNCEMENT_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(20);

  /** A database is idle once a search finds no job this long after its last activity. */
  private static final long IDLE_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(1);

  /** An announcement may be lost, so each search also visits this many idle databases. */
  private static final int IDLE_DATABASES_PER_SEARCH = 16;

  private static final int PAGE_SIZE = 512;

  private final WorkerParts worker;
  private final EventLoop loop;
  private final Map<String, JobSource> sourcesByKind = new TreeMap<>();
  private final Map<Long, ActiveDatabase> activeDatabases = new HashMap<>();
  private final Set<Long> announcedDatabaseIds = new HashSet<>();

  /** The least recently searched is first. */
  private final Set<Long> idleDatabaseIds = new LinkedHashSet<>();

  AbandonedJobSearch(WorkerParts worker, Predicate<JobId> isRunning) {
    this.worker = worker;
    loop = worker.loop();
    worker
        .rpc()
        .register(
            ANNOUNCE_DATABASE,
            databaseId -> {
              markActive(databaseId);
              return completedFuture(true);
            });
    worker
        .rpc()
        .register(
            FIND_RUNNING_JOBS,
            jobs -> completedFuture(filterJobs(jobs, isRunning.or(this::isJobReserved))));
  }

  private boolean isJobReserved(JobId id) {
    JobSource source = sourcesByKind.get(id.kind());
    return source != null && source.isJobReserved(id.name());
  }

  void addSource(String kind, JobSource source) {
    if (sourcesByKind.isEmpty()) {
      scheduleSearch();
    }
    sourcesByKind.put(kind, source);
  }

  void announceDatabase(long databaseId) {
    if (announcedDatabaseIds.add(databaseId)) {
      loop.schedule(ANNOUNCEMENT_PERIOD_NANOS, () -> announcedDatabaseIds.remove(databaseId));
      for (int nodeId : listNodeIds()) {
        worker.call(nodeId, ANNOUNCE_DATABASE, databaseId, SEARCH_PERIOD_NANOS);
      }
    }
  }

  private static JobList filterJobs(JobList jobs, Predicate<JobId> isIncluded) {
    return new JobList(
        jobs.kind,
        jobs.databaseId,
        jobs.names.stream()
            .filter(name -> isIncluded.test(new JobId(jobs.kind, jobs.databaseId, name)))
            .toList());
  }

  private ActiveDatabase markActive(long databaseId) {
    idleDatabaseIds.remove(databaseId);
    ActiveDatabase active = activeDatabases.computeIfAbsent(databaseId, _ -> new ActiveDatabase());
    active.lastActivityNanos = loop.getNanos();
    return active;
  }

  private List<Integer> listNodeIds() {
    return worker.metadata().getCurrent().listRemainingNodeIds();
  }

  private void scheduleSearch() {
    long meanNanos = SEARCH_PERIOD_NANOS * Math.max(1, listNodeIds().size());
    loop.schedule(
        WorkClass.MAINTENANCE,
        meanNanos / 2 + loop.getRandom().nextLong(meanNanos),
        this::searchDatabases);
  }

  private void searchDatabases() {
    Collection<DatabaseInfo> databases = worker.metadata().getCurrent().databases().values();
    Set<Long> databaseIds = databases.stream().map(DatabaseInfo::id).collect(Collectors.toSet());
    idleDatabaseIds.retainAll(databaseIds);
    activeDatabases.keySet().retainAll(databaseIds);
    idleDatabaseIds.stream()
        .limit(IDLE_DATABASES_PER_SEARCH)
        .toList()
        .forEach(idleDatabaseIds::remove);
    CompletableFuture<?> last = completedFuture(null);
    for (DatabaseInfo database : databases) {
      if (!idleDatabaseIds.contains(database.id())) {
        last = last.thenComposeAsync(_ -> searchDatabase(database), loop).exceptionally(_ -> null);
      }
    }
    last.thenRunAsync(this::scheduleSearch, loop);
  }

  private CompletableFuture<Void> searchDatabase(DatabaseInfo database) {
    List<CompletableFuture<?>> searches = new ArrayList<>();
    sourcesByKind.forEach(
        (kind, source) -> searches.add(new SourceSearch(kind, source, database).searchJobs()));
    return Futures.awaitAll(searches)
        .thenRunAsync(
            () -> {
              ActiveDatabase active = activeDatabases.get(database.id());
              if (active == null
                  || loop.getNanos() - active.lastActivityNanos > IDLE_TIMEOUT_NANOS) {
                activeDatabases.remove(database.id());
                idleDatabaseIds.add(database.id());
              }
            },
            loop);
  }

  /** One search of the jobs of one kind in one database. */
  private final class SourceSearch {
    private final String kind;
    private final JobSource source;
    private final DatabaseInfo database;

    SourceSearch(String kind, JobSource source, DatabaseInfo database) {
      this.kind = kind;
      this.source = source;
      this.database = database;
    }

    /** Reads the first page, which has the newest jobs, and the next of the others. */
    CompletableFuture<?> searchJobs() {
      return searchPages(null)
          .thenComposeAsync(
              lastName -> {
                if (lastName.isEmpty()) {
                  return completedFuture(null);
                }
                Map<String, String> cursors = markActive(database.id()).cursorsByKind;
                return searchPages(cursors.getOrDefault(kind, lastName.get()))
                    .thenAcceptAsync(
                        next -> cursors.compute(kind, (_, _) -> next.orElse(null)), loop);
              },
              loop);
    }

    /** Reads pages until it resumes no job of one. Returns the last name that it read, if any. */
    private CompletableFuture<Optional<String>> searchPages(@Nullable String beforeName) {
      return source
          .listUnfinishedJobs(database, beforeName, PAGE_SIZE)
          .thenComposeAsync(
              names -> {
                if (names.isEmpty()) {
                  return completedFuture(Optional.empty());
                }
                Optional<String> lastName = Optional.of(names.getLast());
                return resumeAbandonedJobs(new LinkedHashSet<>(names))
                    .thenCompose(
                        resumedCount ->
                            resumedCount == 0
                                ? completedFuture(lastName)
                                : searchPages(lastName.get())
                                    .thenApply(next -> next.or(() -> lastName)));
              },
              loop);
    }

    private CompletableFuture<Long> resumeAbandonedJobs(Set<String> names) {
      return removeRunningJobs(names, (nodeId, name) -> source.getLikelyOwnerId(name) == nodeId)
          .thenCompose(_ -> removeRunningJobs(names, (_, _) -> true))
          .thenApplyAsync(
              _ -> names.stream().filter(name -> source.resumeJob(database, name)).count(),
              task -> loop.execute(WorkClass.QUERY, task));
    }

    private CompletableFuture<Void> removeRunningJobs(
        Set<String> names, BiPredicate<Integer, String> isAsked) {
      List<CompletableFuture<?>> calls = new ArrayList<>();
      for (int nodeId : listNodeIds()) {
        List<String> askedNames =
            names.stream().filter(name -> isAsked.test(nodeId, name)).toList();
        if (!askedNames.isEmpty() && worker.rpc().isReachable(nodeId)) {
          JobList jobs = new JobList(kind, database.id(), askedNames);
          calls.add(
              worker
                  .call(nodeId, FIND_RUNNING_JOBS, jobs, CALL_TIMEOUT_NANOS)
                  .thenAccept(running -> running.names.forEach(names::remove))
                  .exceptionally(_ -> null));
        }
      }
      return Futures.awaitAll(calls);
    }
  }
}
