package io.purgedb.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.MetadataCommand;
import io.purgedb.cluster.MetadataService;
import io.purgedb.cluster.RestoreRules;
import io.purgedb.cluster.lifecycle.DatabaseState;
import io.purgedb.cluster.lifecycle.DatabaseState.Staging;
import io.purgedb.cluster.lifecycle.RestorePhase;
import io.purgedb.migration.LegacyPurges;
import io.purgedb.migration.suppression.LegacyRestoreFilter;
import io.purgedb.model.Chunks;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.FeatureLevels;
import io.purgedb.model.HiddenIds;
import io.purgedb.model.RuleRecords;
import io.purgedb.replication.quorum.RestoreInput;
import io.purgedb.replication.quorum.RestoreProtocol;
import io.purgedb.replication.quorum.UnresolvedDocument;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.Futures;
import io.purgedb.transfer.RuleBatch;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * The requests of a restore's client. Each is idempotent, and fails with status 409 outside its
 * {@link RestorePhase}, so no order of requests publishes a purged document. Thread-safe.
 */
public final class RestoreService {
  /**
   * What the client must report about one batch.
   *
   * @param unresolved the documents that were neither restored nor kept
   * @param indexErrors by design document id, why the metadata refuses its indexes
   */
  public record UploadResult(
      List<UnresolvedDocument> unresolved, List<String> keptIds, Map<String, String> indexErrors) {}

  private static final long HEARTBEAT_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(15);

  private final BackupContext context;
  private final MetadataService metadata;
  private final StateWriter writer;
  private final DatabaseJobs jobs;
  private final Set<Long> idsWithScheduledHeartbeat = ConcurrentHashMap.newKeySet();

  RestoreService(BackupContext context, DatabaseJobs jobs) {
    this.context = context;
    this.metadata = context.metadata();
    this.writer = context.writer();
    this.jobs = jobs;
  }

  /**
   * Returns the new staging database.
   *
   * @param sourceId the id of the backup's database, whose files a node may still hold
   * @param holds the backup's {@link LegalHoldRules#selectHolds}; a replaced database keeps its own
   */
  public CompletableFuture<DatabaseInfo> beginRestore(
      MetadataCommand.BeginRestore command, long sourceId, Map<String, String> holds) {
    return (command.replacesDatabase()
            ? context.freezes().checkMembers()
            : RestoreRules.trackDatabase(metadata, sourceId, command.shardCount()))
        .thenCompose(_ -> metadata.submit(command))
        .thenApply(
            state -> {
              DatabaseInfo staging = RestoreRules.getStagingDatabase(state, command.name());
              jobs.runJob(staging);
              return staging;
            })
        .thenCompose(
            staging ->
                command.replacesDatabase() ? completedFuture(staging) : placeHolds(staging, holds));
  }

  /** Returns the staging database of a job that gives {@code source} more shards by itself. */
  public CompletableFuture<DatabaseInfo> beginReshard(
      DatabaseInfo source, int shardCount, String instanceId) {

    return beginRestore(
        new MetadataCommand.BeginRestore(
            source.name(),
            shardCount,
            source.hashKey(),
            source.revsLimit(),
            RestoreRules.selectInitialProperties(source.properties(), true),
            true,
            instanceId,
            new Staging(RestorePhase.RESHARDING, 0, false, 0)),
        source.id(),
        Map.of());
  }

  /**
   * They may exceed the size of one command. A repeated request continues where the last one ended.
   */
  private CompletableFuture<DatabaseInfo> placeHolds(
      DatabaseInfo staging, Map<String, String> holds) {
    CompletableFuture<?> last = completedFuture(null);
    for (Map.Entry<String, String> hold : holds.entrySet()) {
      if (!staging.properties().containsKey(hold.getKey())) {
        last =
            last.thenCompose(
                _ ->
                    metadata.submit(
                        new MetadataCommand.SetDatabaseProperty(
                            staging.id(), hold.getKey(), hold.getValue())));
      }
    }
    return last.thenApply(_ -> staging);
  }

  /**
   * Returns the latest state of the database of a restore, and records that its client is alive.
   */
  public CompletableFuture<DatabaseInfo> readDatabase(long id) {
    return metadata
        .readLatest()
        .thenApply(
            state -> {
              DatabaseInfo database =
                  state
                      .findDatabase(id)
                      .orElseThrow(() -> RestoreRules.createUnknownRestoreError(id));
              scheduleHeartbeat(id);
              return database;
            });
  }

  private void scheduleHeartbeat(long id) {
    if (idsWithScheduledHeartbeat.add(id)) {
      EventLoop loop = context.loop();
      loop.execute(() -> loop.schedule(HEARTBEAT_PERIOD_NANOS, () -> storeHeartbeat(id)));
    }
  }

  /** Stores the same state again, which restarts the timeout of the {@link RestoreJob}. */
  private void storeHeartbeat(long id) {
    idsWithScheduledHeartbeat.remove(id);
    metadata
        .getCurrent()
        .findDatabase(id)
        .map(DatabaseInfo::getState)
        .filter(Staging.class::isInstance)
        .ifPresent(state -> metadata.submit(new MetadataCommand.SetDatabaseState(id, state)));
  }

  /** Merges covers and hidden documents. */
  public CompletableFuture<?> uploadRegistry(DatabaseInfo staging, List<Document> entries) {
    checkPhase(staging, RestorePhase.RECEIVING_REGISTRY::equals);
    entries.forEach(RestoreService::checkDocument);
    if (entries.stream()
        .anyMatch(entry -> !entry.leaves().isEmpty() && !HiddenIds.isHidden(entry.id()))) {
      throw DatabaseException.createBadRequest("A registry entry holds a document.");
    }
    return writer
        .storeStates(staging, entries)
        .thenCompose(
            _ ->
                writer.storeStates(
                    staging, LegacyRestoreFilter.createUnfinishedOrderStates(staging, entries)));
  }

  public CompletableFuture<?> uploadRules(DatabaseInfo staging, RuleBatch uploaded) {
    RuleBatch batch =
        metadata.getCurrent().hasFeatureLevel(FeatureLevels.LEVEL_7)
            ? uploaded
            : uploaded.withoutHeldLeaves();
    checkPhase(staging, RestorePhase.RECEIVING_REGISTRY::equals);
    if (batch.shardIndex() < 0
        || batch.shardIndex() >= staging.getShardCount()
        || !batch.rules().stream().allMatch(RuleBatch::isTransferable)) {
      throw DatabaseException.createBadRequest("A rule has an invalid shard index or phase.");
    }

    return writer.storeShardRules(staging, batch, RestoreProtocol.Mode.STORE_ALL);
  }

  public CompletableFuture<?> finishRegistryUpload(DatabaseInfo staging) {
    Staging state = checkPhase(staging, phase -> phase != RestorePhase.MERGING_REGISTRY);
    return state.phase() != RestorePhase.RECEIVING_REGISTRY
        ? completedFuture(null)
        : new RuleGaps(context.reader(), writer)
            .fillGaps(staging)
            .thenCompose(
                _ ->
                    advancePhase(
                        staging,
                        RestorePhase.RECEIVING_REGISTRY,
                        RestorePhase.RECEIVING_DOCUMENTS));
  }

  /**
   * Merges documents of the backup, whose chunks must be stored.
   *
   * @param keepIds the documents to admit if they are unresolved
   */
  public CompletableFuture<UploadResult> uploadDocuments(
      DatabaseInfo staging, List<Document> documents, Set<String> keepIds) {
    Staging state = checkPhase(staging, RestorePhase::acceptsDocuments);
    DatabaseInfo replaced = RestoreRules.findReplacedDatabase(metadata.getCurrent(), staging);
    List<Document> included =
        documents.stream().filter(each -> !ReplicationCheckpoints.isCheckpoint(each)).toList();
    return createInputs(staging, state, included, keepIds)
        .thenCompose(
            inputs -> writer.storeInputs(staging, replaced, inputs, RestoreProtocol.Mode.STORE_ALL))
        .thenCompose(
            reported ->
                context
                    .transfer()
                    .endPurgedAccounts(staging, included)
                    .thenCompose(_ -> context.defineIndexes(staging, included))
                    .thenApply(indexErrors -> createResult(reported, keepIds, indexErrors)))
        .thenCompose(
            result ->
                result.unresolved().isEmpty() || state.dropsUnresolved()
                    ? completedFuture(result)
                    : advancePhase(
                            staging,
                            RestorePhase.RECEIVING_DOCUMENTS,
                            RestorePhase.LISTING_UNRESOLVED)
                        .thenApply(_ -> result));
  }

  private static UploadResult createResult(
      List<UnresolvedDocument> reported, Set<String> keepIds, Map<String, String> indexErrors) {
    Predicate<UnresolvedDocument> isKept =
        document ->
            keepIds.contains(document.id())
                && document.cause() != UnresolvedDocument.Cause.STANDING_ORDER;
    return new UploadResult(
        reported.stream().filter(isKept.negate()).toList(),
        reported.stream().filter(isKept).map(UnresolvedDocument::id).toList(),
        indexErrors);
  }

  /** Returns the chunks of those leaves of {@code owner} that {@link #uploadDocuments} stores. */
  public CompletableFuture<long[]> findNeededChunks(
      DatabaseInfo staging, Document owner, Set<String> keepIds) {
    Staging state = checkPhase(staging, RestorePhase::acceptsDocuments);
    DatabaseInfo replaced = RestoreRules.findReplacedDatabase(metadata.getCurrent(), staging);
    return createInputs(staging, state, List.of(owner), keepIds)
        .thenCompose(inputs -> writer.findNeededChunks(staging, replaced, inputs.getFirst()));
  }

  public CompletableFuture<?> uploadChunk(DatabaseInfo staging, DocumentKey owner, byte[] bytes) {
    checkPhase(staging, RestorePhase::acceptsDocuments);
    return writer.storeChunk(staging, owner, bytes);
  }

  /**
   * Records which leaves of a later source the uploaded documents lack.
   *
   * @param entries in the form of {@link io.purgedb.shard.StateScan.Scope#LEAF_MARKERS}
   */
  public CompletableFuture<?> uploadLeafMarkers(DatabaseInfo staging, List<Document> entries) {
    checkPhase(staging, RestorePhase::acceptsDocuments);
    return context.transfer().markDiscardedLeaves(entries, staging);
  }

  /** Returns the ids of the orders whose receipts in {@code staging} are not final. */
  public CompletableFuture<List<String>> listUnfinishedOrders(DatabaseInfo staging) {
    return context.reader().listUnfinishedOrders(staging);
  }

  /** Lets the job complete and publish {@code database}, which no longer needs the client. */
  public CompletableFuture<?> finishUpload(DatabaseInfo database) {
    if (database.getState().isStaging()) {
      checkPhase(
          database,
          phase -> phase == RestorePhase.RECEIVING_DOCUMENTS || phase.freezesReplacedDatabase());
    }
    return advancePhase(database, RestorePhase.RECEIVING_DOCUMENTS, RestorePhase.FREEZING);
  }

  /** Fails with status 404 once {@code database} is published. */
  public CompletableFuture<?> abortRestore(DatabaseInfo database) {
    return RestoreRules.discardStagingDatabase(metadata, database);
  }

  /** Does nothing outside the phase {@code expected}, because the request may be a repetition. */
  private CompletableFuture<?> advancePhase(
      DatabaseInfo database, RestorePhase expected, RestorePhase next) {
    return database.getState() instanceof Staging state && state.phase() == expected
        ? metadata.submit(
            new MetadataCommand.SetDatabaseState(database.id(), state.withPhase(next)))
        : completedFuture(null);
  }

  private static Staging checkPhase(DatabaseInfo database, Predicate<RestorePhase> isExpected) {
    return switch (database.getState()) {
      case Staging state when isExpected.test(state.phase()) -> state;
      case Staging state ->
          throw DatabaseException.createConflict(
              "The restore is in the phase " + state.phase() + ".");
      case DatabaseState.RestoreFailed(String reason) ->
          throw DatabaseException.createConflict(reason);
      default -> throw RestoreRules.createUnknownRestoreError(database.id());
    };
  }

  private CompletableFuture<List<RestoreInput>> createInputs(
      DatabaseInfo staging, Staging state, List<Document> documents, Set<String> keepIds) {
    documents.forEach(RestoreService::checkDocument);
    return LegacyRestoreFilter.applyOrders(
            context.openLegacySuppression(staging), state.backupNumber(), documents)
        .thenCompose(
            states ->
                Futures.collectAll(
                    states.stream().map(each -> separateLegacyPurge(staging, each)).toList()))
        .thenApply(
            states ->
                states.stream()
                    .map(
                        each ->
                            new RestoreInput(
                                each,
                                null,
                                !keepIds.isEmpty()
                                    && keepIds.contains(new String(each.id(), UTF_8))))
                    .toList());
  }

  private CompletableFuture<Document> separateLegacyPurge(DatabaseInfo staging, Document backup) {
    return LegacyPurges.separatePurge(
        backup,
        key -> writer.readState(staging, key),
        entries -> writer.storeStates(staging, entries));
  }

  private static void checkDocument(Document document) {
    if (!document.hasFullHistory()
        || document.leaves().isEmpty() != (document.id().length == 0)
        || Chunks.isChunkDocumentId(document.id())
        || RuleRecords.isRule(document)) {
      throw DatabaseException.createBadRequest("A state lacks its history, or has an invalid id.");
    }
    try {
      Chunks.collectIds(document);
    } catch (IndexOutOfBoundsException | IllegalArgumentException malformed) {
      throw DatabaseException.createBadRequest("A state has malformed attachments.");
    }
  }
}
