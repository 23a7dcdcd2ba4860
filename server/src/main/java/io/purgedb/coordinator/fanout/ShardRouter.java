package io.purgedb.coordinator.fanout;

import io.purgedb.model.DatabaseException;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.Futures;
import io.purgedb.shard.ShardMethod.Request;
import io.purgedb.shard.ShardMethod.Response;
import io.purgedb.shard.ShardQuery;
import io.purgedb.shard.ShardQuery.Answer;
import io.purgedb.transport.Rpc;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Obtains exactly one answer for each shard that one worker owns. Shards that a node declines,
 * fails or is slow on go to their other copies.
 */
public final class ShardRouter {
  /** How often a pending call checks whether its node has become unresponsive. */
  private static final long CHECK_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** A query may have to wait for the first build of an index. */
  private static final long CALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);

  /** A call to a node that stays unresponsive this long has failed. */
  private static final long SILENCE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** Copies decline until their node learns of a new database or index, so refusals are retried. */
  private static final long RETRY_WINDOW_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final long FIRST_RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final EventLoop loop;
  private final Rpc rpc;
  private final CopySelector selector;
  private final List<Call<?, ?>> watchedCalls = new ArrayList<>();
  private boolean isCheckScheduled;

  public ShardRouter(EventLoop loop, Rpc rpc) {
    this.loop = loop;
    this.rpc = rpc;
    this.selector = new CopySelector(rpc.getLocalNodeId(), rpc::isResponsive);
  }

  /** Returns answers whose shards partition {@code shards}, or fails with status 503. */
  public <Q, R> CompletableFuture<List<Answer<R>>> route(ShardQuery<Q, R> query, BitSet shards) {
    return routeWithRetries(
        query, shards, loop.getNanos() + RETRY_WINDOW_NANOS, FIRST_RETRY_DELAY_NANOS);
  }

  private <Q, R> CompletableFuture<List<Answer<R>>> routeWithRetries(
      ShardQuery<Q, R> query, BitSet shards, long deadlineNanos, long delayNanos) {
    return callNodes(query, shards, new BitSet())
        .exceptionallyCompose(
            failure ->
                DatabaseException.hasStatus(failure, 503)
                        && deadlineNanos - loop.getNanos() > delayNanos
                    ? loop.delay(delayNanos)
                        .thenCompose(
                            _ -> routeWithRetries(query, shards, deadlineNanos, 2 * delayNanos))
                    : CompletableFuture.failedFuture(failure));
  }

  private <Q, R> CompletableFuture<List<Answer<R>>> callNodes(
      ShardQuery<Q, R> query, BitSet shards, BitSet excludedNodes) {
    Int2ObjectMap<BitSet> assignment =
        selector.assignShards(
            query.database().placement(), shards, query.getPreferredCopy(), excludedNodes);
    if (assignment == null) {
      return CompletableFuture.failedFuture(createUnavailableError());
    }
    List<CompletableFuture<List<Answer<R>>>> futures = new ArrayList<>(assignment.size());
    assignment.forEach(
        (nodeId, nodeShards) ->
            futures.add(new Call<>(query, nodeId, nodeShards, excludedNodes).start()));
    return Futures.concatenateAll(futures);
  }

  private void scheduleCheck() {
    if (!isCheckScheduled && !watchedCalls.isEmpty()) {
      isCheckScheduled = true;
      loop.schedule(CHECK_PERIOD_NANOS, this::checkCalls);
    }
  }

  private void checkCalls() {
    isCheckScheduled = false;
    long nowNanos = loop.getNanos();
    List<Call<?, ?>> calls = List.copyOf(watchedCalls);
    watchedCalls.clear();
    for (Call<?, ?> call : calls) {
      if (call.isPending()) {
        watchedCalls.add(call);
        call.checkProgress(nowNanos);
      }
    }
    scheduleCheck();
  }

  private static DatabaseException createUnavailableError() {
    return DatabaseException.createUnavailable(
        "At least one shard has no copy that can answer: it lacks a quorum, or its index is building.");
  }

  /**
   * One message to one node, and the fallback that asks other copies for the same shards. A result
   * cannot be split by shard, so the first of the two that covers every shard wins.
   */
  private final class Call<Q, R> {
    private final ShardQuery<Q, R> query;
    private final int nodeId;
    private final BitSet shards;
    private final BitSet excludedNodes;
    private final long startNanos = loop.getNanos();
    private final CompletableFuture<List<Answer<R>>> result = new CompletableFuture<>();
    private long lastResponsiveNanos = startNanos;
    private boolean hasResponse;
    private boolean hasFallback;
    private int pendingBranchCount = 1;

    Call(ShardQuery<Q, R> query, int nodeId, BitSet shards, BitSet excludedNodes) {
      this.query = query;
      this.nodeId = nodeId;
      this.shards = shards;
      this.excludedNodes = excludedNodes;
    }

    CompletableFuture<List<Answer<R>>> start() {
      Request<Q> request =
          new Request<>(
              query.database().name(),
              query.database().id(),
              shards,
              query.createParameters().apply(shards));
      rpc.call(nodeId, query.method().method(), request, CALL_TIMEOUT_NANOS)
          .whenComplete(this::receiveResponse);
      if (isPending()) {
        watchedCalls.add(this);
        scheduleCheck();
      }
      return result;
    }

    private void receiveResponse(@Nullable Response<R> response, @Nullable Throwable failure) {
      if (!isPending()) {
        return;
      }
      hasResponse = true;
      if (failure != null && !DatabaseException.hasStatus(failure, 503)) {
        result.completeExceptionally(failure);
        return;
      }
      R value = response == null ? null : response.result();
      BitSet declinedShards = (BitSet) shards.clone();
      List<Answer<R>> answers = new ArrayList<>(1);
      if (response != null && value != null) {
        declinedShards.andNot(response.shards());
        answers.add(new Answer<>(response.shards(), value));
      }
      if (declinedShards.isEmpty()) {
        result.complete(answers);
      } else if (hasFallback && answers.isEmpty()) {
        finishBranch(CompletableFuture.failedFuture(createUnavailableError()));
      } else {
        finishBranch(
            Futures.concatenateAll(
                List.of(
                    CompletableFuture.completedFuture(answers), callOtherNodes(declinedShards))));
      }
    }

    boolean isPending() {
      return !hasResponse && !result.isDone();
    }

    void checkProgress(long nowNanos) {
      boolean isResponsive = rpc.isResponsive(nodeId);
      lastResponsiveNanos = isResponsive ? nowNanos : lastResponsiveNanos;
      if (!hasFallback
          && (!isResponsive || nowNanos - startNanos >= query.method().hedgeDelayNanos())) {
        hasFallback = true;
        pendingBranchCount++;
        finishBranch(callOtherNodes(shards));
      } else if (nowNanos - lastResponsiveNanos >= SILENCE_TIMEOUT_NANOS
          || nowNanos - startNanos >= CALL_TIMEOUT_NANOS) {
        receiveResponse(null, createUnavailableError());
      }
    }

    private CompletableFuture<List<Answer<R>>> callOtherNodes(BitSet remainingShards) {
      BitSet triedNodes = (BitSet) excludedNodes.clone();
      triedNodes.set(nodeId);
      return callNodes(query, remainingShards, triedNodes);
    }

    private void finishBranch(CompletableFuture<List<Answer<R>>> branch) {
      branch.whenComplete(
          (answers, failure) -> {
            if (failure == null) {
              result.complete(answers);
            } else if (--pendingBranchCount == 0) {
              result.completeExceptionally(failure);
            }
          });
    }
  }
}
