package io.purgedb.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.document.DocumentCoordinator;
import io.purgedb.model.Chunks;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.RegistryRecords;
import io.purgedb.model.RuleId;
import io.purgedb.model.ShardId;
import io.purgedb.replication.quorum.HandoverFacts;
import io.purgedb.replication.quorum.RestoreInput;
import io.purgedb.replication.quorum.RestoreProtocol;
import io.purgedb.replication.quorum.UnresolvedDocument;
import io.purgedb.runtime.Futures;
import io.purgedb.shard.ShardPosition;
import io.purgedb.transfer.RuleBatch;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Stores states, rules and chunks in a staging database, standby or retained registry. Thread-safe.
 */
public final class StateWriter {
  private final DocumentCoordinator coordinator;

  StateWriter(DocumentCoordinator coordinator) {
    this.coordinator = coordinator;
  }

  /** Returns the state of {@code key} with its full history. */
  public CompletableFuture<Document> readState(DatabaseInfo database, DocumentKey key) {
    return coordinator.runOnWorker(
        database.getShard(key),
        (worker, replicaSet) -> worker.read(replicaSet, key, new byte[0], true));
  }

  /** {@code promotion} is the position of the shard before {@code database} served. */
  public CompletableFuture<HandoverFacts> readHandoverFacts(
      DatabaseInfo database,
      int shardIndex,
      List<Document> states,
      List<RuleId> ruleIds,
      ShardPosition promotion) {
    return coordinator.runOnWorker(
        new ShardId(database.id(), shardIndex),
        (worker, replicaSet) ->
            worker
                .getRestoreProtocol()
                .readHandoverFacts(replicaSet, states, ruleIds, promotion::getSequence));
  }

  /** Merges {@code states}, and drops the leaves that are unresolved. */
  CompletableFuture<List<UnresolvedDocument>> storeStates(
      DatabaseInfo target, List<Document> states) {
    return storeStates(target, states, RestoreProtocol.Mode.STORE_ALL);
  }

  public CompletableFuture<List<UnresolvedDocument>> storeStates(
      DatabaseInfo target, List<Document> states, RestoreProtocol.Mode mode) {
    return mergeInputs(
        target, states.stream().map(state -> new RestoreInput(state, null, false)).toList(), mode);
  }

  /**
   * Merges {@code inputs}, whose chunks must be stored. It reads a document of {@code replaced}
   * only if the registry alone leaves its merge ambiguous.
   */
  CompletableFuture<List<UnresolvedDocument>> storeInputs(
      DatabaseInfo staging,
      @Nullable DatabaseInfo replaced,
      List<RestoreInput> inputs,
      RestoreProtocol.Mode mode) {
    if (replaced == null) {
      return mergeInputs(staging, inputs, mode);
    }
    return mergeInputs(staging, inputs, RestoreProtocol.Mode.STORE_RESOLVED)
        .thenCompose(
            unresolved -> {
              Set<DocumentKey> keys =
                  unresolved.stream()
                      .map(each -> staging.computeKey(each.id().getBytes(UTF_8)))
                      .collect(Collectors.toSet());
              return Futures.collectAll(
                  inputs.stream()
                      .filter(input -> keys.contains(input.state().key()))
                      .map(input -> addLiveState(replaced, input))
                      .toList());
            })
        .thenCompose(remaining -> mergeInputs(staging, remaining, mode));
  }

  /** Returns the chunks of the leaves that {@link #storeInputs} would store. */
  CompletableFuture<long[]> findNeededChunks(
      DatabaseInfo staging, @Nullable DatabaseInfo replaced, RestoreInput input) {
    return callCopies(
            staging.getShard(input.state().key()), List.of(input), RestoreProtocol.Mode.DRY_RUN)
        .thenCompose(
            result ->
                replaced == null || result.unresolved().isEmpty()
                    ? completedFuture(result.chunkIds())
                    : addLiveState(replaced, input)
                        .thenCompose(next -> findNeededChunks(staging, null, next)));
  }

  CompletableFuture<Void> storeChunk(DatabaseInfo staging, DocumentKey owner, byte[] bytes) {
    return coordinator
        .runOnWorker(
            staging.getShard(owner),
            (worker, replicaSet) -> worker.read(replicaSet, owner, new byte[0], false))
        .thenCompose(stored -> storeChunk(staging, stored, bytes));
  }

  /** Fails with status 503 if a purge has followed the state {@code owner}. */
  public CompletableFuture<Void> storeChunk(DatabaseInfo target, Document owner, byte[] bytes) {
    long chunkId = Chunks.computeHash(owner.key(), bytes).id();
    return coordinator.runOnWorker(
        target.getShard(owner.key()),
        (worker, replicaSet) ->
            worker.getChunkClient().storeChunk(replicaSet, owner, chunkId, bytes));
  }

  /** Stores the rules in their own shard only. */
  public CompletableFuture<?> storeShardRules(
      DatabaseInfo target, RuleBatch batch, RestoreProtocol.Mode mode) {
    return coordinator.runOnWorker(
        new ShardId(target.id(), batch.shardIndex()),
        (worker, replicaSet) ->
            worker.getRestoreProtocol().storeRules(replicaSet, batch.rules(), mode));
  }

  private CompletableFuture<RestoreInput> addLiveState(DatabaseInfo replaced, RestoreInput input) {
    return readState(replaced, input.state().key())
        .thenApply(live -> new RestoreInput(input.state(), live, input.isKept()));
  }

  /** Merges {@code inputs} on a quorum of each shard. */
  public CompletableFuture<List<UnresolvedDocument>> mergeInputs(
      DatabaseInfo target, List<RestoreInput> inputs, RestoreProtocol.Mode mode) {
    Map<ShardId, List<RestoreInput>> inputsByShard =
        inputs.stream()
            .map(input -> isRestore(mode) ? retainDivergedReceipts(input) : input)
            .collect(
                Collectors.groupingBy(
                    input -> target.getShard(input.state().key()),
                    LinkedHashMap::new,
                    Collectors.toList()));
    return Futures.concatenateAll(
        inputsByShard.entrySet().stream()
            .map(
                batch ->
                    callCopies(batch.getKey(), batch.getValue(), mode)
                        .thenApply(RestoreProtocol.MergeResult::unresolved))
            .toList());
  }

  private static boolean isRestore(RestoreProtocol.Mode mode) {
    return switch (mode) {
      case DRY_RUN, STORE_RESOLVED, STORE_UNAMBIGUOUS, STORE_ALL -> true;
      case STREAM, PROMOTION, HANDOVER -> false;
    };
  }

  /**
   * The versions of two databases are not comparable, so no stem version may drop the leaf of a
   * receipt. Its value is the merge of all leaves, to which a stemmed ancestor adds nothing.
   */
  private static RestoreInput retainDivergedReceipts(RestoreInput input) {
    Document state = input.state();
    return RegistryRecords.isReceipt(state)
        ? new RestoreInput(
            new Document(
                state.key(), state.id(), state.leaves(), state.covers(), state.version(), 0),
            input.live(),
            input.isKept())
        : input;
  }

  private CompletableFuture<RestoreProtocol.MergeResult> callCopies(
      ShardId shard, List<RestoreInput> inputs, RestoreProtocol.Mode mode) {
    return coordinator.runOnWorker(
        shard,
        (worker, replicaSet) -> worker.getRestoreProtocol().mergeStates(replicaSet, inputs, mode));
  }
}
