package io.purgedb.cluster.raft;

import io.microraft.Ordered;
import io.microraft.QueryPolicy;
import io.microraft.RaftEndpoint;
import io.microraft.RaftRole;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.statemachine.NoOp;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.transport.Transport;
import io.purgedb.model.DatabaseException;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.Futures;
import io.purgedb.runtime.SingleFlight;
import io.purgedb.transport.Rpc;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One node's part in a Raft group. On a node that is no voter, it only refuses calls. A voter whose
 * disk is not provably current takes no part in Raft until its {@link VoterRecovery} completes.
 *
 * <p>A marker cannot know that its node has since run on another machine. So the messages of a
 * superseded incarnation are dropped, and their sender recovers.
 */
public final class RaftVoter {
  private static final Logger LOGGER = LoggerFactory.getLogger(RaftVoter.class);
  private static final long DELIVER_TIMEOUT_NANOS = Duration.ofSeconds(1).toNanos();
  private static final int MAX_UNCOMMITTED_ENTRY_COUNT = 128;

  /** Its counter is 0, so that every recovery, on any machine, supersedes it. */
  private static final long FIRST_INCARNATION = 1;

  private final EventLoop loop;
  private final Rpc rpc;
  private final ReplicatedState state;
  private final RaftMembership membership;
  private final VoterStore store;
  private final long epoch;

  /** Whether this node needs no recovery; see {@link MachineToken#permitsFirstStart}. */
  private final boolean isFirstStart;

  private final RaftMessageGuard guard = new RaftMessageGuard();
  private final SingleFlight<RaftNodeImpl, Ordered<Object>> leadershipChecks = new SingleFlight<>();
  private final SlowLeaderDetector slowLeaderDetector;
  private @Nullable RaftNodeImpl node;
  private @Nullable VoterRecovery recovery;
  private volatile boolean isVoting;
  private int pendingOperationCount;
  private boolean isPaddingLog;
  private boolean isStopped;

  RaftVoter(
      EventLoop loop,
      Rpc rpc,
      VoterStore store,
      long epoch,
      boolean isFirstStart,
      ReplicatedState state,
      RaftMembership membership) {
    this.membership = membership;
    this.loop = loop;
    this.rpc = rpc;
    this.store = store;
    this.epoch = epoch;
    this.isFirstStart = isFirstStart;
    this.state = state;
    slowLeaderDetector = new SlowLeaderDetector(rpc::isDown, loop.getNanos());
  }

  /** Leaves the group for good. */
  void stop() {
    isStopped = true;
    isVoting = false;
    if (node != null) {
      node.terminate();
      node = null;
    }
  }

  /** Leaves the group, and runs {@code task} after the last write. Does nothing if stopped. */
  public void stopAndRun(Runnable task) {
    if (!isStopped) {
      stop();
      store.runWhenDurable(task);
    }
  }

  /** Joins the group if this node is a voter. */
  void start() {
    if (isStopped) {
      return;
    }
    if (store.wasProvenAtOpen()) {
      startNode();
    } else if (isFirstStart && isVoter()) {
      store.recordIncarnation(rpc.getLocalNodeId(), FIRST_INCARNATION);
      store.adoptImage(store.getImage(), FIRST_INCARNATION);
      store.runWhenDurable(this::startNode);
    } else if (isVoter()) {
      recovery =
          new VoterRecovery(loop, rpc, epoch, () -> isStopped, store, membership, this::startNode);
      recovery.fetchImages();
    }
  }

  /** Returns whether this node takes part in Raft. Thread-safe. */
  public boolean isVoting() {
    return isVoting;
  }

  /** Stops waiting for {@code nodeId}, and returns whether a recovery did wait for it. */
  public boolean declareLost(int nodeId) {
    return recovery != null && recovery.declareLost(nodeId);
  }

  /**
   * Commits and applies {@code operation}, and then returns the result of {@code query}. Fails with
   * status 503, and an unknown outcome, unless this node is the leader.
   */
  public <T> CompletableFuture<T> replicate(byte[] operation, Supplier<T> query) {
    if (pendingOperationCount >= MAX_UNCOMMITTED_ENTRY_COUNT) {
      return CompletableFuture.failedFuture(createUnavailableError());
    }
    pendingOperationCount++;
    return queryAfter(leader -> leader.replicate(operation), query)
        .whenComplete((_, _) -> pendingOperationCount--);
  }

  /**
   * Returns the result of {@code query} on a state that includes every operation committed before
   * this call. Fails with status 503 unless this node is the leader.
   */
  public <T> CompletableFuture<T> read(Supplier<T> query) {
    return queryAfter(
        leader -> leadershipChecks.joinNextOperation(leader, () -> confirmLeadership(leader)),
        query);
  }

  /**
   * MicroRaft adds a query to the round in flight, whose responses may be older than the query. So
   * a call must wait for the result of the previous one, whatever its callers' timeouts.
   */
  private CompletableFuture<Ordered<Object>> confirmLeadership(RaftNodeImpl leader) {
    return leader
        .query(NoOp.INSTANCE, QueryPolicy.LINEARIZABLE, Optional.empty(), Optional.empty())
        // The next round must start after MicroRaft's handler has closed this one.
        .whenCompleteAsync((_, _) -> {}, loop);
  }

  /**
   * Returns {@code value} once this voter's log is durable, or fails with status 503 if the disk
   * has a backlog. Anything derived from the {@link ReplicatedState} must pass through here,
   * because the only voter of a group applies an operation before its write finishes.
   */
  public <T> CompletableFuture<T> completeWhenDurable(T value) {
    if (store.isBacklogged()) {
      return CompletableFuture.failedFuture(createUnavailableError());
    }
    CompletableFuture<T> result = new CompletableFuture<>();
    store.runWhenDurable(() -> result.complete(value));
    return result;
  }

  private <T> CompletableFuture<T> queryAfter(
      Function<RaftNodeImpl, CompletableFuture<?>> action, Supplier<T> query) {
    if (node == null || store.isBacklogged()) {
      return CompletableFuture.failedFuture(createUnavailableError());
    }
    // Asynchronous, so that no continuation calls MicroRaft from inside one of its handlers.
    return action
        .apply(node)
        .handleAsync((_, failure) -> failure == null, loop)
        .whenComplete((_, _) -> padLogIfNeeded())
        .thenCompose(
            isSuccessful ->
                isSuccessful
                    ? completeWhenDurable(query.get())
                    : CompletableFuture.failedFuture(createUnavailableError()));
  }

  /**
   * Makes every voter take a snapshot, by appending one snapshot interval of entries. MicroRaft's
   * {@code takeSnapshot} is unsafe; see journal/metadata-raft.md.
   */
  private void padLogIfNeeded() {
    RaftNodeImpl leader = node;
    if (leader == null
        || leader.state().role() != RaftRole.LEADER
        || isPaddingLog
        || !state.needsSnapshot()) {
      return;
    }
    isPaddingLog = true;
    Futures.collectAll(
            Stream.generate(() -> leader.replicate(state.createNoOperation()))
                .limit(RaftNodeFactory.SNAPSHOT_INTERVAL_ENTRY_COUNT)
                .toList())
        .whenComplete((_, _) -> isPaddingLog = false);
  }

  private boolean isVoter() {
    return store.getImage().getVoterIds().contains(rpc.getLocalNodeId());
  }

  private void startNode() {
    if (isStopped || !isVoter()) {
      return;
    }
    LOGGER.info("Voting in the metadata group of the nodes {}", store.getImage().getVoterIds());
    Transport transport =
        new Transport() {
          @Override
          public void send(RaftEndpoint target, RaftMessage message) {
            RaftMessage corrected = guard.correctOutgoing(message);
            store.runWhenDurable(() -> sendMessage(VoterEndpoint.getNodeId(target), corrected));
          }

          @Override
          public boolean isReachable(RaftEndpoint endpoint) {
            return rpc.isResponsive(VoterEndpoint.getNodeId(endpoint));
          }
        };
    node = RaftNodeFactory.createNode(loop, rpc.getLocalNodeId(), store, transport, state);
    node.start().join();
    isVoting = true;
  }

  private void sendMessage(int voterId, RaftMessage message) {
    VoterHost.Envelope envelope = new VoterHost.Envelope(epoch, store.getIncarnation(), message);
    // A delay that the voter has on all its links is no reason for this leader to step down.
    long timeoutNanos = DELIVER_TIMEOUT_NANOS + membership.getMinRoundTripNanos(voterId);
    rpc.call(voterId, VoterHost.DELIVER, envelope, timeoutNanos)
        .whenCompleteAsync(
            (newestIncarnation, failure) -> {
              if (failure == null) {
                slowLeaderDetector.recordSuccess(voterId);
                recoverIfSuperseded(newestIncarnation);
              } else {
                slowLeaderDetector.recordFailure(voterId, loop.getNanos());
                stepDownIfSlow();
              }
            },
            loop);
  }

  private void stepDownIfSlow() {
    int voterCount = store.getImage().getVoterIds().size();
    if (node != null
        && node.state().role() == RaftRole.LEADER
        && slowLeaderDetector.shouldStepDown(voterCount, loop.getNanos())) {
      LOGGER.warn(
          "Stepping down as metadata leader: the calls to a majority of the voters time out");
      slowLeaderDetector.recordStepDown(loop.getNanos());
      node.toFollower(node.getTerm().getTerm());
    }
  }

  private void recoverIfSuperseded(long newestIncarnation) {
    if (!isStopped && newestIncarnation > store.getIncarnation()) {
      LOGGER.warn("Recovering because this node has since voted from another data directory");
      stop();
      store.invalidateProof();
      store.runWhenDurable(() -> membership.restartVoter(epoch));
    }
  }

  CompletableFuture<VoterHost.ImageResponse> readDurableImage(int callerId, long incarnation) {
    if (isStopped || store.isBacklogged()) {
      throw createUnavailableError();
    }
    store.recordIncarnation(callerId, incarnation);
    return completeWhenDurable(
        new VoterHost.ImageResponse(store.getImage(), store.getKnownIncarnations()));
  }

  CompletableFuture<Long> receiveMessage(int senderId, VoterHost.Envelope envelope) {
    if (node == null || store.isBacklogged()) {
      return CompletableFuture.completedFuture(0L);
    }
    long newestIncarnation = store.recordIncarnation(senderId, envelope.incarnation());
    boolean isIgnoredPreVote =
        envelope.message() instanceof PreVoteResponse
            && !slowLeaderDetector.canBecomeCandidate(loop.getNanos());
    if (envelope.incarnation() == newestIncarnation && !isIgnoredPreVote) {
      guard.deliver(node, envelope.message());
      padLogIfNeeded();
    }
    return CompletableFuture.completedFuture(newestIncarnation);
  }

  private static DatabaseException createUnavailableError() {
    return DatabaseException.createUnavailable("This node does not lead the metadata group.");
  }
}
