package io.purgedb.coordinator.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.cluster.ClusterMetadata;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.DeletionRules;
import io.purgedb.cluster.MetadataCommand;
import io.purgedb.cluster.MetadataService;
import io.purgedb.coordinator.query.QueryService;
import io.purgedb.coordinator.suppression.BackupNumbers;
import io.purgedb.coordinator.suppression.FormerDocuments;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.RegistryRecords;
import io.purgedb.model.ShardId;
import io.purgedb.replication.Replication;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.Futures;
import io.purgedb.runtime.TaskLimiter;
import io.purgedb.shard.ShardQuery;
import io.purgedb.shard.StateScan;
import io.purgedb.transport.Rpc;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Copies the purge registry out of a database that is being deleted, and into the restore of its
 * backup; see {@link DeletionRules}. Every step is idempotent, so any node can resume a deletion.
 * Thread-safe.
 */
public final class RegistryRetention {
  /** Receives a page of states, and returns whether the scan continues. */
  @FunctionalInterface
  private interface PageVisitor {
    CompletableFuture<Boolean> visitPage(List<Document> states);
  }

  private record Source(DatabaseInfo database, int shardIndex, int copyIndex) {}

  private static final long CHECK_PERIOD_NANOS = Duration.ofSeconds(3).toNanos();
  private static final int MAX_CONCURRENT_SCAN_COUNT = 8;

  private final List<Replication> workers;
  private final EventLoop loop;
  private final Rpc rpc;
  private final BackupService backups;
  private final QueryService queries;
  private final MetadataService metadata;
  private final Map<Long, CompletableFuture<?>> runsByDatabaseId = new HashMap<>();

  /** Starts to resume interrupted deletions. {@code workers} is ordered by worker index. */
  public RegistryRetention(
      List<Replication> workers,
      BackupService backups,
      QueryService queries,
      MetadataService metadata) {
    this.workers = List.copyOf(workers);
    this.loop = workers.getFirst().getContext().loop();
    this.rpc = workers.getFirst().getContext().rpc();
    this.backups = backups;
    this.queries = queries;
    this.metadata = metadata;
    loop.execute(() -> loop.scheduleRepeatedly(CHECK_PERIOD_NANOS, this::resumeDeletions));
  }

  /** Retains the purges of {@code deleting}, if it has any, and drops it. */
  public CompletableFuture<?> finishDeletion(DatabaseInfo deleting) {
    return completedFuture(deleting).thenComposeAsync(this::getOrStartRun, loop);
  }

  /**
   * Keeps a new database from inheriting the registry of the deleted or deleting {@code hidden}.
   */
  public CompletableFuture<?> markRegistryIncomplete(DatabaseInfo hidden) {
    CompletableFuture<DatabaseInfo> registry =
        DeletionRules.isDeleting(hidden)
            ? metadata
                .submit(new MetadataCommand.RetainRegistry(hidden.id()))
                .thenApply(state -> getRetained(state, hidden))
            : completedFuture(hidden);
    return registry.thenCompose(
        retained ->
            metadata.submit(
                new MetadataCommand.SetDatabaseProperty(
                    retained.id(), DeletionRules.INCOMPLETE_PROPERTY, "true")));
  }

  /** Merges the retained registries with the hash key of {@code staging} into it. */
  public CompletableFuture<?> mergeRetainedRegistries(ClusterMetadata state, DatabaseInfo staging) {
    List<Source> sources = new ArrayList<>();
    for (DatabaseInfo retained : DeletionRules.listRetained(state, staging.hashKey())) {
      for (int shardIndex = 0; shardIndex < retained.getShardCount(); shardIndex++) {
        sources.add(new Source(retained, shardIndex, ShardQuery.ANY_COPY));
      }
    }
    return completedFuture(sources).thenComposeAsync(_ -> copyStates(sources, staging), loop);
  }

  /**
   * Call it once a staging database or retained registry is complete, and before it serves. Without
   * a backup, {@code backupNumber} is 0.
   */
  public CompletableFuture<?> prepareDatabase(DatabaseInfo database, int backupNumber) {
    return backups.recordHistoryGap(database, backupNumber);
  }

  private void resumeDeletions() {
    ClusterMetadata state = metadata.getCurrent();
    for (DatabaseInfo database : state.databases().values()) {
      if (DeletionRules.isDeleting(database)
          && database.placement().getFirst().stream()
                  .filter(rpc::isReachable)
                  .findFirst()
                  .orElse(-1)
              == rpc.getLocalNodeId()) {
        getOrStartRun(database);
      }
    }
  }

  private CompletableFuture<?> getOrStartRun(DatabaseInfo deleting) {
    CompletableFuture<?> run = runsByDatabaseId.get(deleting.id());
    if (run == null) {
      run =
          freezeCopies(deleting)
              .thenComposeAsync(sources -> retainPurges(deleting, sources), loop)
              .thenCompose(_ -> metadata.submit(new MetadataCommand.TrackDatabase(deleting.id())))
              .thenCompose(_ -> metadata.submit(new MetadataCommand.FinishDeletion(deleting.id())));
      runsByDatabaseId.put(deleting.id(), run);
      run.whenCompleteAsync((_, _) -> runsByDatabaseId.remove(deleting.id()), loop);
    }
    return run;
  }

  private CompletableFuture<List<Source>> freezeCopies(DatabaseInfo deleting) {
    List<CompletableFuture<List<Source>>> sources = new ArrayList<>();
    for (int index = 0; index < deleting.getShardCount(); index++) {
      int shardIndex = index;
      Replication worker =
          workers.get(new ShardId(deleting.id(), index).getWorkerIndex(workers.size()));
      List<CompletableFuture<Boolean>> confirmations =
          deleting.placement().get(index).stream()
              .map(
                  nodeId ->
                      completedFuture(worker.getRestoreProtocol())
                          .thenComposeAsync(
                              protocol ->
                                  worker.getContext().rpc().isReachable(nodeId)
                                      ? protocol.awaitFrozen(nodeId, deleting.id())
                                      : completedFuture(false),
                              worker.getContext().loop())
                          .exceptionally(_ -> false))
              .toList();
      sources.add(
          Futures.collectAll(confirmations)
              .thenApply(isFrozen -> selectSources(deleting, shardIndex, isFrozen)));
    }
    return Futures.concatenateAll(sources);
  }

  /**
   * A copy that is not frozen may yet complete a purge that one frozen copy holds, which a barrier
   * would miss. Each frozen copy is then scanned.
   */
  private static List<Source> selectSources(
      DatabaseInfo deleting, int shardIndex, List<Boolean> isFrozen) {
    List<Source> frozen =
        IntStream.range(0, isFrozen.size())
            .filter(isFrozen::get)
            .mapToObj(copyIndex -> new Source(deleting, shardIndex, copyIndex))
            .toList();
    if (frozen.size() <= isFrozen.size() / 2) {
      throw DatabaseException.createUnavailable("Shard " + shardIndex + " has no quorum.");
    }
    return frozen.size() < isFrozen.size()
        ? frozen
        : List.of(new Source(deleting, shardIndex, ShardQuery.ANY_COPY));
  }

  private CompletableFuture<Boolean> retainPurges(DatabaseInfo deleting, List<Source> sources) {
    return scanSources(
            sources,
            StateScan.Scope.REGISTRY_AND_HIDDEN,
            states ->
                completedFuture(
                    states.stream()
                        .noneMatch(
                            state ->
                                isPurgeRecord(state) && !BackupNumbers.isCounter(deleting, state))))
        .thenCompose(
            hasNoPurges ->
                hasNoPurges
                    ? completedFuture(true)
                    : metadata
                        .submit(new MetadataCommand.RetainRegistry(deleting.id()))
                        .thenComposeAsync(
                            state -> fillRetained(sources, getRetained(state, deleting)), loop));
  }

  private CompletableFuture<Boolean> fillRetained(List<Source> sources, DatabaseInfo retained) {
    return copyStates(sources, retained)
        .thenCompose(
            _ -> FormerDocuments.needsRecords(loop, queries.getDocumentService(), retained))
        .thenComposeAsync(
            needsRecords ->
                needsRecords ? recordFormerDocuments(sources, retained) : completedFuture(true),
            loop);
  }

  private CompletableFuture<Boolean> recordFormerDocuments(
      List<Source> sources, DatabaseInfo retained) {
    return scanSources(
            sources,
            StateScan.Scope.ALL,
            states ->
                backups
                    .storeDocuments(retained, FormerDocuments.createStates(retained, states))
                    .thenApply(_ -> true))
        .thenCompose(
            _ ->
                backups.storeDocuments(
                    retained, List.of(FormerDocuments.createCompletionState(retained))))
        .thenApply(_ -> true);
  }

  private static DatabaseInfo getRetained(ClusterMetadata state, DatabaseInfo deleting) {
    DatabaseInfo retained =
        DeletionRules.findRetained(
            state, DeletionRules.getFormerName(state.getCurrentState(deleting)));
    if (retained == null) {
      throw DatabaseException.createDatabaseNotFound();
    }
    return retained;
  }

  private static boolean isPurgeRecord(Document state) {
    return !state.covers().isEmpty() || RegistryRecords.isErasureRecord(state);
  }

  private CompletableFuture<Boolean> copyStates(List<Source> sources, DatabaseInfo target) {
    return scanSources(
        sources,
        StateScan.Scope.REGISTRY_AND_HIDDEN,
        states -> backups.storeDocuments(target, states).thenApply(_ -> true));
  }

  /** Returns whether {@code visitor} stopped no scan. */
  private CompletableFuture<Boolean> scanSources(
      List<Source> sources, StateScan.Scope scope, PageVisitor visitor) {
    TaskLimiter limiter = new TaskLimiter(MAX_CONCURRENT_SCAN_COUNT);
    List<CompletableFuture<Boolean>> scans = new ArrayList<>();
    for (Source source : sources) {
      scans.add(
          limiter.submitTask(
              () -> {
                CompletableFuture<Boolean> result = new CompletableFuture<>();
                scanPage(
                    source,
                    new StateScan.Request(scope, StateScan.Cursor.createStart(source.copyIndex())),
                    visitor,
                    result);
                return result;
              }));
    }
    return Futures.collectAll(scans).thenApply(isComplete -> !isComplete.contains(false));
  }

  private void scanPage(
      Source source,
      StateScan.Request request,
      PageVisitor visitor,
      CompletableFuture<Boolean> result) {

    CompletableFuture<StateScan.Page> read =
        queries.readStates(source.database(), source.shardIndex(), request);
    read.thenCompose(page -> visitor.visitPage(page.documents()))
        .whenCompleteAsync(
            (continuesScan, failure) -> {
              if (failure != null) {
                result.completeExceptionally(failure);
              } else if (continuesScan && !read.resultNow().cursor().isFinished()) {
                scanPage(
                    source,
                    new StateScan.Request(request.scope(), read.resultNow().cursor()),
                    visitor,
                    result);
              } else {
                result.complete(continuesScan);
              }
            },
            loop);
  }
}
