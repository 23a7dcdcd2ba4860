package io.purgedb.coordinator.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.cluster.ClusterMetadata;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.MetadataCommand;
import io.purgedb.cluster.MetadataService;
import io.purgedb.cluster.NodeInfo;
import io.purgedb.cluster.RestoreRules;
import io.purgedb.cluster.ServerUuid;
import io.purgedb.coordinator.document.DocumentCoordinator;
import io.purgedb.coordinator.suppression.BackupNumbers;
import io.purgedb.coordinator.suppression.ErasedIds;
import io.purgedb.coordinator.suppression.HistoryGap;
import io.purgedb.coordinator.suppression.RestoreFilter;
import io.purgedb.model.Chunks;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.HiddenIds;
import io.purgedb.model.Leaf;
import io.purgedb.model.RestoreMerge;
import io.purgedb.model.Revision;
import io.purgedb.model.ShardId;
import io.purgedb.replication.Replication;
import io.purgedb.replication.copy.QuorumContext;
import io.purgedb.replication.quorum.RestoreProtocol;
import io.purgedb.replication.quorum.RestoreProtocol.MergeInput;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.Futures;
import io.purgedb.selector.JsonTrees;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/**
 * Reads attachment chunks for a backup, and fills and publishes the staging database of a restore.
 */
public final class BackupService {
  private static final Set<String> CHECKPOINT_MEMBERS = Set.of("session_id", "history");

  private final List<Replication> workers;
  private final DocumentCoordinator coordinator;
  private final MetadataService metadata;

  /** {@code workers} is ordered by worker index. */
  public BackupService(
      List<Replication> workers, DocumentCoordinator coordinator, MetadataService metadata) {
    this.workers = List.copyOf(workers);
    this.coordinator = coordinator;
    this.metadata = metadata;
  }

  /** The caller compares the bytes with their checksum. */
  public CompletableFuture<byte[]> readChunk(DatabaseInfo database, DocumentKey owner, long id) {
    return coordinator.readChunk(database, owner, id, _ -> true);
  }

  /** Numbers a backup of {@code database}. Call it before the backup's first read. */
  public CompletableFuture<Integer> allocateBackupNumber(DatabaseInfo database) {
    return BackupNumbers.allocateNumber(getLoop(), coordinator, database);
  }

  /** Merges the states of a backup, without the content that later selector orders erased. */
  public CompletableFuture<?> restoreDocuments(
      DatabaseInfo staging, int backupNumber, List<Document> documents, boolean dropsAmbiguous) {
    return purgeMatches(
            staging,
            backupNumber,
            documents.stream().filter(each -> !isReplicationCheckpoint(each)).toList())
        .thenCompose(
            states ->
                dropsAmbiguous
                    ? completedFuture(states)
                    : new ErasedIds(getLoop(), coordinator, staging)
                        .checkRecreatedStates(states, backupNumber)
                        .thenApply(_ -> states))
        .thenCompose(states -> storeDocuments(staging, states, dropsAmbiguous));
  }

  /** Applies the suppression entries that reached {@code staging} after {@code documents} did. */
  public CompletableFuture<?> recheckDocuments(
      DatabaseInfo staging, int backupNumber, List<Document> documents) {
    return purgeMatches(
            staging,
            backupNumber,
            documents.stream().filter(each -> !each.leaves().isEmpty()).toList())
        .thenCompose(
            states ->
                purgeLoadedLeaves(
                    staging,
                    states.stream()
                        .filter(each -> each.leaves().isEmpty())
                        .map(Document::key)
                        .toList()));
  }

  /**
   * Stores those of {@code entries} whose ids are in {@link ErasedIds} since the end of their
   * backup. A purge during the backup may have preceded the re-creation, so it must leave no cover.
   */
  public CompletableFuture<?> coverErasedIds(
      DatabaseInfo staging, int endNumber, List<Document> entries) {
    return new ErasedIds(getLoop(), coordinator, staging)
        .findErasedKeys(entries.stream().map(Document::key).toList(), endNumber)
        .thenCompose(
            keys ->
                storeDocuments(
                    staging,
                    entries.stream().filter(entry -> keys.contains(entry.key())).toList()));
  }

  private CompletableFuture<?> purgeLoadedLeaves(DatabaseInfo staging, List<DocumentKey> keys) {
    return Futures.collectAll(
            keys.stream()
                .map(
                    key ->
                        readState(staging, key)
                            .thenApply(state -> RestoreMerge.suppressLeaves(state, _ -> true)))
                .toList())
        .thenCompose(
            states ->
                storeDocuments(
                    staging, states.stream().filter(state -> !state.covers().isEmpty()).toList()));
  }

  private CompletableFuture<Document> readState(DatabaseInfo database, DocumentKey key) {
    return coordinator.runOnWorker(
        database.getShard(key),
        (worker, replicaSet) -> worker.read(replicaSet, key, new byte[0], true));
  }

  /** Returns the leaves of {@code key} in the database that {@code staging} replaces, if any. */
  private CompletableFuture<List<Revision>> readLiveRevisions(
      DatabaseInfo staging, DocumentKey key) {
    DatabaseInfo survivor = RestoreRules.findSurvivor(metadata.getCurrent(), staging.hashKey());
    return survivor == null
        ? completedFuture(List.of())
        : readState(survivor, key)
            .thenApply(state -> state.leaves().stream().map(Leaf::revision).toList());
  }

  private CompletableFuture<List<Document>> purgeMatches(
      DatabaseInfo staging, int backupNumber, List<Document> documents) {
    documents.forEach(BackupService::checkDocument);
    return new RestoreFilter(getLoop(), coordinator, staging, backupNumber).purgeMatches(documents);
  }

  /** Call it once {@code staging} is complete. Without a backup, {@code backupNumber} is 0. */
  public CompletableFuture<?> recordHistoryGap(DatabaseInfo staging, int backupNumber) {
    return HistoryGap.createStates(getLoop(), coordinator, staging, backupNumber)
        .thenCompose(states -> storeDocuments(staging, states));
  }

  /**
   * A replicator that finds its session in both checkpoints resumes from the source's sequence, and
   * would never resend what the restore discarded.
   */
  private static boolean isReplicationCheckpoint(Document document) {
    Leaf winner = document.getWinner();
    return winner != null
        && document.isLocal()
        && !HiddenIds.isHidden(document.id())
        && JsonTrees.parseMembers(winner.content().body(), CHECKPOINT_MEMBERS::contains).size()
            == CHECKPOINT_MEMBERS.size();
  }

  private EventLoop getLoop() {
    return workers.getFirst().getContext().loop();
  }

  /** Merges {@code documents} into {@code staging}, after their chunks have been stored. */
  public CompletableFuture<?> storeDocuments(DatabaseInfo staging, List<Document> documents) {
    return storeDocuments(staging, documents, false);
  }

  private CompletableFuture<?> storeDocuments(
      DatabaseInfo staging, List<Document> documents, boolean dropsAmbiguous) {
    Map<ShardId, List<Document>> documentsByShard = new LinkedHashMap<>();
    for (Document document : documents) {
      checkDocument(document);
      documentsByShard
          .computeIfAbsent(staging.getShard(document.key()), _ -> new ArrayList<>())
          .add(document);
    }
    List<CompletableFuture<Void>> batches = new ArrayList<>();
    documentsByShard.forEach(
        (shard, batch) -> batches.add(storeBatch(staging, shard, batch, dropsAmbiguous)));
    return Futures.collectAll(batches);
  }

  /** Reads the replaced database only if the registry alone leaves a merge ambiguous. */
  private CompletableFuture<Void> storeBatch(
      DatabaseInfo staging, ShardId shard, List<Document> batch, boolean dropsAmbiguous) {
    return storeInputs(
            shard, batch.stream().map(state -> new MergeInput(state, List.of())).toList(), false)
        .exceptionallyCompose(
            failure -> {
              if (!(DatabaseException.unwrap(failure) instanceof DatabaseException error)
                  || !error.getError().equals(RestoreMerge.AMBIGUITY_ERROR)) {
                return CompletableFuture.failedFuture(failure);
              }
              return Futures.collectAll(
                      batch.stream()
                          .map(
                              state ->
                                  readLiveRevisions(staging, state.key())
                                      .thenApply(live -> new MergeInput(state, live)))
                          .toList())
                  .thenCompose(inputs -> storeInputs(shard, inputs, dropsAmbiguous));
            });
  }

  private CompletableFuture<Void> storeInputs(
      ShardId shard, List<MergeInput> inputs, boolean dropsAmbiguous) {
    return coordinator.runOnWorker(
        shard,
        (worker, replicaSet) ->
            worker.getRestoreProtocol().storeDocuments(replicaSet, inputs, dropsAmbiguous));
  }

  /**
   * Returns the chunks of those leaves of {@code owner} that the merged registry does not cover.
   */
  public CompletableFuture<long[]> findNeededChunks(
      DatabaseInfo staging, int backupNumber, Document owner) {
    CompletableFuture<Document> storedRead = readState(staging, owner.key());
    return purgeMatches(staging, backupNumber, List.of(owner))
        .thenCompose(
            states ->
                storedRead.thenCompose(stored -> previewMerge(staging, stored, states.getFirst())))
        .thenApply(merge -> Chunks.collectIds(merge.state()).toLongArray());
  }

  private CompletableFuture<RestoreMerge> previewMerge(
      DatabaseInfo staging, Document stored, Document state) {
    RestoreMerge merge = RestoreMerge.mergeStates(stored, state, List.of());
    return merge.isAmbiguous()
        ? readLiveRevisions(staging, state.key())
            .thenApply(live -> RestoreMerge.mergeStates(stored, state, live))
        : completedFuture(merge);
  }

  public CompletableFuture<Void> storeChunk(DatabaseInfo staging, DocumentKey owner, byte[] bytes) {
    long chunkId = Chunks.computeHash(owner, bytes).id();
    return coordinator.runOnWorker(
        staging.getShard(owner),
        (worker, replicaSet) ->
            worker
                .read(replicaSet, owner, new byte[0], false)
                .thenCompose(
                    stored ->
                        worker.getChunkClient().storeChunk(replicaSet, stored, chunkId, bytes)));
  }

  /** Fails with status 409 if a member is down, because {@link #freezeSurvivor} needs them all. */
  public CompletableFuture<Void> checkMembers() {
    QuorumContext context = workers.getFirst().getContext();
    return CompletableFuture.runAsync(
        () -> {
          for (int nodeId : listMemberIds(metadata.getCurrent())) {
            if (!context.rpc().isReachable(nodeId)) {
              throw DatabaseException.createConflict(
                  "--replace needs every node, but node " + nodeId + " is down.");
            }
          }
        },
        context.loop());
  }

  /**
   * Completes when the survivor's registry is final. Every member confirms that, because one with
   * older metadata could otherwise save a purge that the restore never reads.
   */
  public CompletableFuture<?> freezeSurvivor(DatabaseInfo staging) {

    return checkMembers()
        .thenCompose(_ -> metadata.submit(RestoreRules.createFreezeCommand(staging.id())))
        .thenCompose(
            state ->
                callMembers(
                    state, (protocol, nodeId) -> protocol.awaitFrozen(nodeId, staging.id())));
  }

  /** Fails with status 503 unless every member has applied the rename of {@code stagingId}. */
  public CompletableFuture<?> confirmRestore(long stagingId) {
    return callMembers(
            metadata.getCurrent(),
            (protocol, nodeId) -> protocol.confirmPublished(nodeId, stagingId))
        .thenCompose(_ -> metadata.readLatest())
        .thenCompose(this::changeUuid);
  }

  private CompletableFuture<ClusterMetadata> changeUuid(ClusterMetadata state) {
    return metadata.submit(ServerUuid.createChangeCommand(state));
  }

  /** Applies {@code call} to each member's node id on the loop of each worker. */
  private CompletableFuture<?> callMembers(
      ClusterMetadata state,
      BiFunction<RestoreProtocol, Integer, CompletableFuture<Boolean>> call) {
    List<CompletableFuture<Boolean>> calls = new ArrayList<>();
    for (Replication worker : workers) {
      for (int nodeId : listMemberIds(state)) {
        calls.add(
            completedFuture(worker.getRestoreProtocol())
                .thenComposeAsync(
                    protocol -> call.apply(protocol, nodeId), worker.getContext().loop()));
      }
    }
    return Futures.collectAll(calls);
  }

  /** Gives {@code staging} its target name, and drops the survivor that had it. */
  public CompletableFuture<?> finishRestore(DatabaseInfo staging) {
    DatabaseInfo survivor = RestoreRules.findSurvivor(metadata.getCurrent(), staging.hashKey());
    CompletableFuture<?> preparation =
        survivor == null
            ? completedFuture(null)
            : RestoreRules.trackDatabase(metadata, survivor.id(), survivor.getShardCount())
                .thenCompose(_ -> metadata.readLatest())
                .thenCompose(state -> RestoreRules.copySecurity(metadata, state, survivor.id()));
    return preparation
        .thenCompose(_ -> metadata.submit(new MetadataCommand.FinishRestore(staging.id())))
        .thenCompose(this::changeUuid);
  }

  public CompletableFuture<?> abortRestore(DatabaseInfo staging) {
    return RestoreRules.trackDatabase(metadata, staging.id(), staging.getShardCount())
        .thenCompose(
            _ ->
                metadata.submit(
                    new MetadataCommand.Conditional(
                        staging.id(), new MetadataCommand.DeleteDatabase(staging.name()))));
  }

  private static List<Integer> listMemberIds(ClusterMetadata state) {
    return state.nodes().values().stream()
        .filter(node -> node.isActive() || node.state() == NodeInfo.State.LEAVING)
        .map(NodeInfo::id)
        .toList();
  }

  private static void checkDocument(Document document) {
    if (!document.hasFullHistory()
        || document.leaves().isEmpty() != (document.id().length == 0)
        || Chunks.isChunkDocumentId(document.id())) {
      throw DatabaseException.createBadRequest("A state lacks its history, or has an invalid id.");
    }
    try {
      Chunks.collectIds(document);
    } catch (IndexOutOfBoundsException | IllegalArgumentException malformed) {
      throw DatabaseException.createBadRequest("A state has malformed attachments.");
    }
  }
}
