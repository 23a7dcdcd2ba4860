package io.purgedb.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.model.Document;
import io.purgedb.model.RulePhase;
import io.purgedb.model.RuleRecords;
import io.purgedb.rule.Rule;
import io.purgedb.rule.RuleCodec;
import io.purgedb.runtime.Futures;
import io.purgedb.shard.ShardPosition;
import io.purgedb.shard.ShardQuery;
import io.purgedb.shard.StateScan;
import io.purgedb.transfer.RuleBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Reads what has changed in a serving database, for a database that follows it. Thread-safe. */
public record ChangeStream(BackupContext context, DatabaseInfo database, Target target) {
  /** A call is repeated after status 503, and may get a state again or after a newer one. */
  public interface Target {
    CompletableFuture<?> storeStates(List<Document> states);

    /** Gets the decided rules of one shard, after their covers. */
    CompletableFuture<?> storeRules(RuleBatch batch);

    /** Receives the position through which the changes of a shard are stored. */
    CompletableFuture<?> finishShard(int shardIndex, ShardPosition position);
  }

  /** Each scan holds one page. A distant target needs many of them in flight. */
  private static final int MAX_CONCURRENT_SCAN_COUNT = 32;

  /** Sends every change after {@code positions} that was saved before the call. */
  public CompletableFuture<Void> runPass(List<ShardPosition> positions) {
    return context
        .reader()
        .readHeads(database, ShardQuery.ANY_COPY)
        .thenCompose(
            heads ->
                context
                    .reader()
                    .mapSources(
                        StateReader.listShards(database).stream()
                            .filter(
                                shard ->
                                    !positions
                                        .get(shard.shardIndex())
                                        .includes(heads.get(shard.shardIndex())))
                            .toList(),
                        MAX_CONCURRENT_SCAN_COUNT,
                        shard -> sendShard(shard, positions.get(shard.shardIndex()))))
        .thenRun(() -> {});
  }

  private CompletableFuture<Void> sendShard(StateReader.Source shard, ShardPosition since) {
    List<RuleBatch> batches = new ArrayList<>();
    return sendStates(shard, since, batches)
        .thenCompose(
            head ->
                // The scan may have passed a target before its order was applied.
                (batches.isEmpty()
                        ? completedFuture(head)
                        : sendStates(shard, head, new ArrayList<>()))
                    .thenCompose(_ -> Futures.runInSequence(batches, target::storeRules))
                    .thenCompose(_ -> target.finishShard(shard.shardIndex(), head)))
        .thenRun(() -> {});
  }

  /** Adds the rules that the scan finds to {@code batches}. */
  private CompletableFuture<ShardPosition> sendStates(
      StateReader.Source shard, ShardPosition since, List<RuleBatch> batches) {
    return context
        .reader()
        .scanChanges(
            shard,
            StateScan.Scope.ALL_AND_RULES,
            since,
            page -> {
              List<Rule> rules =
                  page.stream()
                      .filter(RuleRecords::isRule)
                      .map(RuleCodec::decodeRecord)
                      .filter(rule -> rule.phase() != RulePhase.BLOCKED)
                      .map(RuleBatch::erasePlainSelector)
                      .toList();
              if (!rules.isEmpty()) {
                batches.add(new RuleBatch(shard.shardIndex(), rules));
              }
              List<Document> states =
                  page.stream()
                      .filter(state -> !RuleRecords.isRule(state))
                      .map(ReplicationCheckpoints::deleteCheckpoint)
                      .toList();
              return states.isEmpty() ? completedFuture(null) : target.storeStates(states);
            });
  }
}
