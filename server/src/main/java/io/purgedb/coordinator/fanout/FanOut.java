package io.purgedb.coordinator.fanout;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.model.ShardId;
import io.purgedb.runtime.EventLoop;
import io.purgedb.shard.ShardQuery;
import io.purgedb.shard.ShardQuery.Answer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;

/** Sends the queries of one node, through its workers in turn. Thread-safe. */
public final class FanOut {
  private final List<QueryWorker> workers;

  private final AtomicInteger queryCount;
  private final QueryContext context;

  public FanOut(List<QueryWorker> workers) {
    this(workers, new AtomicInteger(), QueryContext.INTERNAL);
    QueryWorker.connectWorkers(workers);
  }

  private FanOut(List<QueryWorker> workers, AtomicInteger queryCount, QueryContext context) {
    this.workers = workers;
    this.queryCount = queryCount;
    this.context = context;
  }

  /** Returns the instance for the queries of one request. */
  public FanOut withContext(QueryContext requestContext) {
    return new FanOut(workers, queryCount, requestContext);
  }

  /** Returns answers whose shards partition those of {@code query}, or fails with status 503. */
  public <Q, R> CompletableFuture<List<Answer<R>>> run(ShardQuery<Q, R> query) {
    AnswerMemory memory = new AnswerMemory();
    return run(query, memory).whenComplete((_, _) -> memory.releaseReservation());
  }

  /** As the other overload, for a caller that retains the answers, and releases {@code memory}. */
  public <Q, R> CompletableFuture<List<Answer<R>>> run(
      ShardQuery<Q, R> query, AnswerMemory memory) {
    return workers
        .get(Math.floorMod(queryCount.getAndIncrement(), workers.size()))
        .route(query, context, memory);
  }

  /** Runs a long {@code task} off the event loops. */
  public <T> CompletableFuture<T> offloadTask(Callable<T> task) {
    EventLoop loop = workers.getFirst().getLoop();
    return completedFuture(task).thenComposeAsync(loop::offload, loop);
  }

  /**
   * Applies {@code action} to each worker that owns some of {@code shards}, and to those shards.
   */
  public <T> List<T> mapWorkers(
      DatabaseInfo database, BitSet shards, BiFunction<QueryWorker, BitSet, T> action) {
    BitSet[] shardsByWorker = new BitSet[workers.size()];
    for (int shard = shards.nextSetBit(0); shard >= 0; shard = shards.nextSetBit(shard + 1)) {
      int workerIndex = new ShardId(database.id(), shard).getWorkerIndex(workers.size());
      if (shardsByWorker[workerIndex] == null) {
        shardsByWorker[workerIndex] = new BitSet(shards.length());
      }
      shardsByWorker[workerIndex].set(shard);
    }
    List<T> results = new ArrayList<>(workers.size());
    for (int workerIndex = 0; workerIndex < workers.size(); workerIndex++) {
      if (shardsByWorker[workerIndex] != null) {
        results.add(action.apply(workers.get(workerIndex), shardsByWorker[workerIndex]));
      }
    }
    return results;
  }
}
