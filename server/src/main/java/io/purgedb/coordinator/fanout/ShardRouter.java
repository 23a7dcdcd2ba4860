package io.purgedb.coordinator.fanout;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.load.ClusterLoad;
import io.purgedb.model.DatabaseException;
import io.purgedb.runtime.Backoff;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.Futures;
import io.purgedb.runtime.scheduler.WorkClass;
import io.purgedb.shard.ShardMethod.CopyAffinity;
import io.purgedb.shard.ShardMethod.Request;
import io.purgedb.shard.ShardMethod.Response;
import io.purgedb.shard.ShardQuery;
import io.purgedb.shard.ShardQuery.Answer;
import io.purgedb.transport.HedgePolicy;
import io.purgedb.transport.PeerHealth;
import io.purgedb.transport.Rpc;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Obtains exactly one answer for each shard of a query, with one message for each node. Shards that
 * a node declines, fails or is slow on go to their other copies.
 *
 * <p>One refusal would waste the work of all other nodes. So a request that needs a backlogged copy
 * is refused before its first message, and the calls of a query that has ended are cancelled.
 */
public final class ShardRouter {
  /** How often a pending call checks whether it is late, or its node has become unresponsive. */
  private static final Duration CHECK_PERIOD = Duration.ofMillis(8);

  /** A call is late after this multiple of the latency of other copies, plus the margin. */
  private static final int LATE_FACTOR = 3;

  private static final long LATE_MARGIN_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /**
   * Other copies defer their indexing, so a hedge costs them a catch-up. A call to a preferred copy
   * gets an early hedge only if its node has given no timely answer for this long.
   */
  private static final long PREFERRED_COPY_GRACE_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

  /** A query may have to wait for the first build of an index. */
  private static final long CALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);

  /** The router's timeout expires first, because only that cancels the call. */
  private static final long RPC_TIMEOUT_NANOS = CALL_TIMEOUT_NANOS + TimeUnit.SECONDS.toNanos(2);

  private static final String OVERLOAD_REASON = "The copies of at least one shard are overloaded.";
  private static final String TIMEOUT_REASON =
      "At least one shard did not answer within %d s: the query is too expensive, or its index is building."
          .formatted(TimeUnit.NANOSECONDS.toSeconds(CALL_TIMEOUT_NANOS));

  /** A call to a node that stays unresponsive this long has failed. */
  private static final long SILENCE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** Copies decline until their node learns of a new database or index, so refusals are retried. */
  private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(2);

  private static final Backoff BACKOFF = new Backoff(Duration.ofMillis(10), Duration.ofMillis(500));

  private final EventLoop loop;
  private final Rpc rpc;
  private final IntPredicate isInLocalZone;
  private final UnaryOperator<DatabaseInfo> refreshDatabase;

  /** Queries differ in cost, so the latency of a call that is not late counts as 0. */
  private final PeerHealth health;

  /** By node id; see {@link #PREFERRED_COPY_GRACE_NANOS}. */
  private final Map<Integer, Long> graceEndNanos = new HashMap<>();

  private volatile ClusterLoad load = ClusterLoad.UNKNOWN;

  /** {@code refreshDatabase} returns the current state of a database, for each attempt. */
  public ShardRouter(
      EventLoop loop,
      Rpc rpc,
      IntPredicate isInLocalZone,
      UnaryOperator<DatabaseInfo> refreshDatabase) {
    this.refreshDatabase = refreshDatabase;
    this.loop = loop;
    this.rpc = rpc;
    this.isInLocalZone = isInLocalZone;
    health = new PeerHealth(rpc, HedgePolicy.createFixed(CHECK_PERIOD));
  }

  /** Sets the reports by which new requests select their copies. Thread-safe. */
  public void setLoad(ClusterLoad load) {
    this.load = load;
  }

  /** Returns answers whose shards partition those of {@code query}, or fails with status 503. */
  public <Q, R> CompletableFuture<List<Answer<R>>> route(ShardQuery<Q, R> query) {
    return route(query, QueryContext.INTERNAL);
  }

  /** As the other overload. It also fails once {@code context} is cancelled, with that error. */
  public <Q, R> CompletableFuture<List<Answer<R>>> route(
      ShardQuery<Q, R> query, QueryContext context) {
    AnswerMemory memory = new AnswerMemory();
    return route(query, context, memory).whenComplete((_, _) -> memory.releaseReservation());
  }

  /** As the other overloads. The caller releases {@code memory}. */
  <Q, R> CompletableFuture<List<Answer<R>>> route(
      ShardQuery<Q, R> query, QueryContext context, AnswerMemory memory) {
    Execution<Q, R> execution = new Execution<>(query, context, memory);
    return execution
        .startCalls()
        .whenComplete(
            (_, failure) -> {
              if (failure == null) {
                memory.retainAnswers();
              }
            })
        .exceptionallyCompose(
            failure ->
                execution.missingBytes == 0
                    ? CompletableFuture.failedFuture(failure)
                    : memory
                        .awaitReservation(loop, execution.missingBytes)
                        .thenCompose(_ -> route(query, context, memory)));
  }

  /** Returns whether a query failed for a lack of capacity, which a costlier one would worsen. */
  public static boolean isOverloadError(Throwable failure) {
    return DatabaseException.unwrap(failure) instanceof DatabaseException error
        && error.getReason().equals(OVERLOAD_REASON);
  }

  private static long computeLateDelay(long referenceLatencyNanos) {
    return LATE_FACTOR * referenceLatencyNanos + LATE_MARGIN_NANOS;
  }

  /** The state of one query across its attempts. */
  private final class Execution<Q, R> {
    final ShardQuery<Q, R> query;
    final QueryContext context;
    final CompletableFuture<List<Answer<R>>> result = new CompletableFuture<>();
    boolean isShed;
    boolean isTimedOut;

    /** If positive, the query has discarded its answers, and needs a reservation of this size. */
    long missingBytes;

    private final AnswerMemory memory;
    private long receivedBytes;
    private int receivedShardCount;

    Execution(ShardQuery<Q, R> query, QueryContext context, AnswerMemory memory) {
      this.memory = memory;
      this.query = query;
      this.context = context;
    }

    CompletableFuture<List<Answer<R>>> startCalls() {
      if (checkCompletion()) {
        return result;
      }
      BitSet admittedAvoidedNodes = context.avoidedNodes;
      ClusterLoad currentLoad = load;
      if (admittedAvoidedNodes == null && !currentLoad.reports().isEmpty()) {
        context.balance = new LoadBalance(currentLoad, loop.getRandom().nextLong());
      }
      BitSet avoidedNodes =
          admittedAvoidedNodes != null
              ? admittedAvoidedNodes
              : rpc.getBackloggedNodes(query.method().method());
      // Without any notice there is no overload, and a stall may concern only another index.
      if (admittedAvoidedNodes == null && !avoidedNodes.isEmpty()) {
        context.balance.addStalledNodes(avoidedNodes);
      }
      Attempt<Q, R> attempt = new Attempt<>(this, query.shards(), avoidedNodes);
      Int2ObjectMap<BitSet> assignment = attempt.assignAllShards();
      if (admittedAvoidedNodes == null) {
        if (attempt.needsAvoidedNode(assignment)) {
          if (context.isSheddable.getAsBoolean()) {
            return CompletableFuture.failedFuture(
                DatabaseException.createUnavailable(OVERLOAD_REASON));
          }
          attempt = new Attempt<>(this, query.shards(), new BitSet());
          assignment = attempt.assignAllShards();
        }
        context.avoidedNodes = attempt.avoidedNodes;
      }
      List<CompletableFuture<List<Answer<R>>>> parts = new ArrayList<>(assignment.size());
      for (Int2ObjectMap.Entry<BitSet> entry : assignment.int2ObjectEntrySet()) {
        if (!result.isDone()) {
          parts.add(callWithRetries(attempt, entry.getIntKey(), entry.getValue()));
          parts.getLast().exceptionally(this::failQuery);
        }
      }
      Futures.concatenateAll(parts).thenAccept(result::complete);
      return result;
    }

    /** A retry repeats only {@code shards}, so the other nodes do their work once. */
    private CompletableFuture<List<Answer<R>>> callWithRetries(
        Attempt<Q, R> firstAttempt, int nodeId, BitSet shards) {
      AtomicBoolean isRetry = new AtomicBoolean();
      return BACKOFF.callWithRetries(
          loop,
          RETRY_TIMEOUT,
          failure -> DatabaseException.hasStatus(failure, 503) && !isShed && !result.isDone(),
          () ->
              isRetry.getAndSet(true)
                  ? new Attempt<>(this, shards, firstAttempt.avoidedNodes)
                      .callNodes(shards, new BitSet(), result)
                  : new Call<>(firstAttempt, nodeId, shards, new BitSet())
                      .start(result, load.hasPeerReports()));
    }

    /** Fails the query if the node has no memory for {@code answers} and those to come. */
    void reserveAnswers(List<Answer<R>> answers) {
      for (Answer<R> answer : answers) {
        receivedBytes += query.method().estimateResultBytes().applyAsLong(answer.result());
        receivedShardCount += answer.shards().cardinality();
      }
      long expectedBytes =
          Math.max(
              receivedBytes,
              receivedBytes * query.shards().cardinality() / Math.max(1, receivedShardCount));
      if (!memory.tryReserve(loop, receivedBytes, expectedBytes)) {
        missingBytes = expectedBytes;
        failQuery(DatabaseException.createUnavailable(OVERLOAD_REASON));
      }
    }

    private List<Answer<R>> failQuery(Throwable failure) {
      result.completeExceptionally(failure);
      return List.of();
    }

    /** Fails the query if its request is cancelled, and returns whether the query has ended. */
    boolean checkCompletion() {
      try {
        context.checkNotCancelled.run();
      } catch (DatabaseException cancellation) {
        failQuery(cancellation);
      }
      return result.isDone();
    }

    DatabaseException createUnavailableError() {
      return DatabaseException.createUnavailable(
          isShed
              ? OVERLOAD_REASON
              : isTimedOut
                  ? TIMEOUT_REASON
                  : "At least one shard has no copy that can answer: it lacks a quorum, its index is building, or an erasure order is undecided.");
    }
  }

  /**
   * One attempt to answer shards of a query. Its calls do similar work, so their latencies are
   * comparable.
   */
  private final class Attempt<Q, R> {
    final Execution<Q, R> execution;
    final ShardQuery<Q, R> query;
    final CopyAffinity affinity;
    final WorkClass workClass = loop.getWorkClass();
    final int shardCount;

    /** Other copies are preferred to these nodes, unless the query has preferred copies. */
    final BitSet avoidedNodes;

    /** The age from which a call is late. It is known once half of the shards have an answer. */
    long lateDelayNanos = Long.MAX_VALUE;

    private final long startNanos = loop.getNanos();
    private final List<List<Integer>> placement;

    /** Includes the holds that were saved since a long query started. */
    private final long holdVersion;

    private final CopySelector selector;
    private int answeredShardCount;

    Attempt(Execution<Q, R> execution, BitSet shards, BitSet avoidedNodes) {
      this.execution = execution;
      this.query = execution.query;
      this.avoidedNodes = avoidedNodes;
      DatabaseInfo current = refreshDatabase.apply(query.database());
      placement = current.placement();
      holdVersion =
          Math.max(query.database().getHolds().getVersion(), current.getHolds().getVersion());
      affinity = query.method().affinity();
      shardCount = shards.cardinality();
      boolean avoidsNodes =
          !avoidedNodes.isEmpty()
              && shards.stream()
                  .allMatch(
                      shard -> query.getPreferredCopy().applyAsInt(shard) == ShardQuery.ANY_COPY);
      selector =
          new CopySelector(
              rpc.getLocalNodeId(),
              nodeId ->
                  rpc.isResponsive(nodeId)
                      && !(avoidsNodes && avoidedNodes.get(nodeId))
                      && (affinity == CopyAffinity.STRONG
                          || !rpc.hasJustReturned(nodeId, startNanos))
                      && !(isSlow(nodeId) && health.isAvoided(nodeId, startNanos)),
              isInLocalZone,
              affinity == CopyAffinity.NONE ? execution.context.balance : LoadBalance.NONE);
    }

    boolean isSlow(int nodeId) {
      return affinity != CopyAffinity.STRONG && health.isSlow(nodeId);
    }

    Int2ObjectMap<BitSet> assignAllShards() {
      return Objects.requireNonNull(
          selector.assignShards(placement, query.shards(), query.getPreferredCopy(), new BitSet()));
    }

    /** The shards of a silent node would go to their other copies. */
    boolean needsAvoidedNode(Int2ObjectMap<BitSet> assignment) {
      return !avoidedNodes.isEmpty()
          && assignment.int2ObjectEntrySet().stream()
              .anyMatch(
                  entry ->
                      rpc.isResponsive(entry.getIntKey())
                          ? avoidedNodes.get(entry.getIntKey())
                          : placement.get(entry.getValue().nextSetBit(0)).stream()
                              .anyMatch(avoidedNodes::get));
    }

    /** The calls are cancelled once {@code parent} completes. */
    CompletableFuture<List<Answer<R>>> callNodes(
        BitSet shards, BitSet excludedNodes, CompletableFuture<?> parent) {
      Int2ObjectMap<BitSet> assignment =
          selector.assignShards(placement, shards, query.getPreferredCopy(), excludedNodes);
      if (assignment == null || parent.isDone()) {
        return CompletableFuture.failedFuture(execution.createUnavailableError());
      }
      List<CompletableFuture<List<Answer<R>>>> futures = new ArrayList<>(assignment.size());
      assignment.forEach(
          (nodeId, nodeShards) ->
              futures.add(
                  new Call<>(this, nodeId, nodeShards, excludedNodes).start(parent, false)));
      return Futures.concatenateAll(futures);
    }

    void countAnswer(Answer<R> answer) {
      answeredShardCount += answer.shards().cardinality();
      if (lateDelayNanos == Long.MAX_VALUE && 2 * answeredShardCount >= shardCount) {
        lateDelayNanos = computeLateDelay(loop.getNanos() - startNanos);
      }
    }
  }

  /**
   * One message to one node, and the fallback that asks other copies for the same shards. A result
   * cannot be split by shard, so the first of the two that covers every shard wins.
   */
  private final class Call<Q, R> implements PeerHealth.Watcher {
    private final Attempt<Q, R> attempt;
    private final Execution<Q, R> execution;
    private final ShardQuery<Q, R> query;
    private final int nodeId;
    private final BitSet shards;
    private final BitSet excludedNodes;
    private final long startNanos = loop.getNanos();
    private final CompletableFuture<List<Answer<R>>> result = new CompletableFuture<>();
    private @Nullable CompletableFuture<Response<R>> rpcResponse;
    private long lastResponsiveNanos = startNanos;
    private boolean hasResponse;
    private boolean hasFallback;
    private boolean isLatencyRecorded;
    private int pendingBranchCount = 1;

    Call(Attempt<Q, R> attempt, int nodeId, BitSet shards, BitSet excludedNodes) {
      this.attempt = attempt;
      this.execution = attempt.execution;
      this.query = attempt.query;
      this.nodeId = nodeId;
      this.shards = shards;
      this.excludedNodes = excludedNodes;
    }

    /** See {@link Request#isFirstChoice}. */
    CompletableFuture<List<Answer<R>>> start(CompletableFuture<?> parent, boolean isFirstChoice) {
      Request<Q> request =
          new Request<>(
              query.database().name(),
              query.database().id(),
              attempt.holdVersion,
              shards,
              query.shards().cardinality(),
              execution.context.tenantId,
              isFirstChoice,
              query.createParameters().apply(shards));
      boolean isProbe = attempt.isSlow(nodeId) && !health.isAvoided(nodeId, startNanos);
      health.recordRequest(nodeId, startNanos);
      rpcResponse = rpc.call(nodeId, query.method().method(), request, RPC_TIMEOUT_NANOS);
      rpcResponse.whenComplete(this::receiveResponse);
      parent.whenComplete((_, _) -> cancelCall());
      if (!isFinished()) {
        loop.runAs(WorkClass.QUERY, () -> health.watch(this, startNanos));
        // The period of probes bounds their hedges.
        if (isProbe && !isClusterBacklogged()) {
          startHedge();
        }
      }
      return result;
    }

    private void cancelCall() {
      if (!result.isDone()) {
        result.completeExceptionally(execution.createUnavailableError());
        cancelRequest();
      }
    }

    private void cancelRequest() {
      Rpc.cancelCall(Objects.requireNonNull(rpcResponse));
    }

    private boolean isClusterBacklogged() {
      return rpc.hasBackloggedNode(query.method().method());
    }

    private void receiveResponse(@Nullable Response<R> response, @Nullable Throwable failure) {
      if (response != null && !response.answers().isEmpty() && !isLatencyRecorded) {
        isLatencyRecorded = true;
        if (loop.getNanos() - startNanos < attempt.lateDelayNanos) {
          health.recordResponse(nodeId, 0, loop.getNanos());
          graceEndNanos.put(nodeId, loop.getNanos() + PREFERRED_COPY_GRACE_NANOS);
        }
      }
      if (response != null && !response.answers().isEmpty()) {
        health.recordBacklog(
            nodeId, loop.getNanos() - startNanos, query.method().hedgeDelayNanos());
      }
      if (isFinished()) {
        return;
      }
      hasResponse = true;
      if (failure != null && !DatabaseException.hasStatus(failure, 503)) {
        result.completeExceptionally(failure);
        return;
      }
      if (failure != null
          && DatabaseException.unwrap(failure) instanceof DatabaseException error
          && Rpc.isShed(error)) {
        execution.isShed = true;
      }
      List<Answer<R>> answers = response == null ? List.of() : response.answers();
      execution.reserveAnswers(answers);
      BitSet deferredShards = response == null ? new BitSet() : response.deferredShards();
      BitSet declinedShards = (BitSet) shards.clone();
      for (Answer<R> answer : answers) {
        declinedShards.andNot(answer.shards());
        attempt.countAnswer(answer);
      }
      if (declinedShards.isEmpty()) {
        result.complete(answers);
      } else if (hasFallback && answers.isEmpty()) {
        finishBranch(CompletableFuture.failedFuture(execution.createUnavailableError()));
      } else {
        declinedShards.andNot(deferredShards);
        finishBranch(
            Futures.concatenateAll(
                List.of(
                    CompletableFuture.completedFuture(answers),
                    attempt.callNodes(deferredShards, excludedNodes, result),
                    callOtherNodes(declinedShards))));
      }
    }

    @Override
    public boolean isFinished() {
      return hasResponse || result.isDone();
    }

    @Override
    public void onHedgeDelay() {
      long nowNanos = loop.getNanos();
      health.watch(this, nowNanos);
      boolean isResponsive = rpc.isResponsive(nodeId);
      lastResponsiveNanos = isResponsive ? nowNanos : lastResponsiveNanos;
      loop.runAs(attempt.workClass, () -> checkProgress(nowNanos));
    }

    private void checkProgress(long nowNanos) {
      if (execution.checkCompletion()) {
        return;
      }
      if (!hasFallback && shouldHedge(nowNanos)) {
        startHedge();
      } else if (nowNanos - startNanos >= CALL_TIMEOUT_NANOS) {
        execution.isTimedOut = true;
        cancelRequest();
      } else if (nowNanos - lastResponsiveNanos >= SILENCE_TIMEOUT_NANOS) {
        cancelRequest();
      }
    }

    private boolean shouldHedge(long nowNanos) {
      long ageNanos = nowNanos - startNanos;
      boolean isLate =
          attempt.affinity == CopyAffinity.NONE
              && ageNanos >= attempt.lateDelayNanos
              && (query.getPreferredCopy().applyAsInt(shards.nextSetBit(0)) == ShardQuery.ANY_COPY
                  || nowNanos - graceEndNanos.getOrDefault(nodeId, nowNanos) >= 0);
      long stallDelayNanos = query.method().hedgeDelayNanos();
      // In an overload, nodes are late or briefly silent only because they are busy.
      if (isClusterBacklogged() && rpc.isReachable(nodeId)) {
        return (ageNanos >= stallDelayNanos || !rpc.isResponsive(nodeId))
            && health.tryAcquireHedge();
      }
      return health.shouldHedge(
          nodeId, ageNanos, isLate || attempt.isSlow(nodeId), stallDelayNanos);
    }

    /**
     * The call loses, and is cancelled, if it is pending when the hedge's latency makes it late.
     */
    private void startHedge() {
      hasFallback = true;
      pendingBranchCount++;
      long hedgeStartNanos = loop.getNanos();
      CompletableFuture<List<Answer<R>>> hedge = callOtherNodes(shards);
      hedge.thenRun(
          () -> {
            long nowNanos = loop.getNanos();
            long lateDelayNanos =
                Math.min(attempt.lateDelayNanos, computeLateDelay(nowNanos - hedgeStartNanos));
            loop.schedule(Math.max(0, startNanos + lateDelayNanos - nowNanos), this::recordLoss);
          });
      finishBranch(hedge);
    }

    private void recordLoss() {
      if (!isLatencyRecorded && rpc.isResponsive(nodeId)) {
        isLatencyRecorded = true;
        health.recordResponse(nodeId, loop.getNanos() - startNanos, loop.getNanos());
      }
      cancelRequest();
    }

    private CompletableFuture<List<Answer<R>>> callOtherNodes(BitSet remainingShards) {
      BitSet triedNodes = (BitSet) excludedNodes.clone();
      triedNodes.set(nodeId);
      return attempt.callNodes(remainingShards, triedNodes, result);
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
