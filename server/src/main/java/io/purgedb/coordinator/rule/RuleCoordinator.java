package io.purgedb.coordinator.rule;

import io.purgedb.coordinator.document.DocumentCoordinator;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.RuleId;
import io.purgedb.model.ShardId;
import io.purgedb.replication.rule.RuleClient;
import io.purgedb.rule.Rule;
import io.purgedb.rule.RuleTarget;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Runs each operation on the worker that owns its shard, where its future also completes. */
public record RuleCoordinator(DocumentCoordinator documents) implements RuleStore {
  @Override
  public CompletableFuture<Void> applyRules(
      ShardId shard, List<RuleTarget> targets, List<Rule> rules) {
    return runOnWorker(shard, client -> client.applyRules(targets, rules));
  }

  @Override
  public CompletableFuture<List<Rule>> readRules(ShardId shard, List<RuleId> ruleIds) {
    return runOnWorker(shard, client -> client.readRules(ruleIds));
  }

  @Override
  public CompletableFuture<Document> readTarget(ShardId shard, DocumentKey key) {
    return documents.runOnWorker(
        shard, (worker, replicaSet) -> worker.read(replicaSet, key, new byte[0], false));
  }

  @Override
  public CompletableFuture<Void> enforceOnAllCopies(ShardId shard, List<RuleId> ruleIds) {
    return runOnWorker(shard, client -> client.enforceOnAllCopies(ruleIds));
  }

  private <T> CompletableFuture<T> runOnWorker(
      ShardId shard, Function<RuleClient, CompletableFuture<T>> operation) {
    return documents.runOnWorker(
        shard,
        (worker, replicaSet) -> operation.apply(new RuleClient(worker.getContext(), replicaSet)));
  }
}
