package io.purgedb.coordinator.rule;

import io.purgedb.admin.WorkerParts;
import io.purgedb.model.ShardId;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Passes each call to the worker that owns its shard, because a worker calls only its own peers.
 */
public final class NodeRulePreparer implements RulePreparer {
  private final List<ShardRulePreparer> preparers;

  /** {@code workers} is ordered by worker index. */
  public NodeRulePreparer(List<WorkerParts> workers) {
    preparers = workers.stream().map(ShardRulePreparer::new).toList();
  }

  @Override
  public CompletableFuture<Scan> scanShard(ShardId shard, List<RulePreparer.Candidate> candidates) {
    return getPreparer(shard).scanShard(shard, candidates);
  }

  @Override
  public CompletableFuture<RulePreparer.Result> countMatches(
      ShardId shard, List<RulePreparer.Candidate> candidates) {
    return getPreparer(shard).countMatches(shard, candidates);
  }

  private RulePreparer getPreparer(ShardId shard) {
    return preparers.get(shard.getWorkerIndex(preparers.size()));
  }
}
