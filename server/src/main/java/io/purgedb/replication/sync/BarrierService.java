package io.purgedb.replication.sync;

import io.purgedb.model.ShardId;
import io.purgedb.replication.copy.HedgeTimer;
import io.purgedb.replication.copy.LocalCopies;
import io.purgedb.replication.copy.PeerLink;
import io.purgedb.replication.copy.QuorumContext;
import io.purgedb.replication.copy.ShardCopy;
import io.purgedb.runtime.scheduler.WorkClass;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Implements a {@link Barrier} as a complete anti-entropy round with one serving peer of each
 * shard. A saved change is on two copies, so it is on the local one or on that peer.
 */
public final class BarrierService implements Barrier {
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** Longer than two rounds and the interval between them on a saturated node. */
  static final long MAX_HEDGE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(120);

  private static final long MIN_HEDGE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** A barrier usually takes up to three average durations of a round. */
  private static final int HEDGE_DELAY_FACTOR = 6;

  /** A peer is slow if its rounds take longer than twice those of the other by this much. */
  private static final long SLOW_MARGIN_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  private final QuorumContext context;
  private final LocalCopies copies;
  private final SyncTarget target;
  private final AntiEntropy antiEntropy;
  private @Nullable Waiter lastWaiter;

  public BarrierService(
      QuorumContext context, LocalCopies copies, SyncTarget target, AntiEntropy antiEntropy) {
    this.context = context;
    this.copies = copies;
    this.target = target;
    this.antiEntropy = antiEntropy;
  }

  @Override
  public CompletableFuture<List<ShardId>> await(List<ShardId> shards) {
    // No round has started since that waiter, so the rounds that pass it also follow this call.
    if (lastWaiter != null
        && lastWaiter.logicalTime == target.getLogicalTime()
        && !lastWaiter.isFinished()
        && lastWaiter.workClass == context.loop().getWorkClass()
        && lastWaiter.shards.equals(shards)) {
      lastWaiter.awaitedSessions.forEach(PeerSession::markContended);
      return lastWaiter.result;
    }
    lastWaiter = new Waiter(shards);
    return lastWaiter.start();
  }

  /**
   * Returns whether a round with the serving peer of {@code link}, begun after this call, completed
   * within the timeout of a barrier. Never fails.
   */
  public CompletableFuture<Boolean> awaitRound(PeerLink link) {
    return awaitRound(
        link, target.incrementLogicalClock(), context.loop().getNanos() + TIMEOUT_NANOS);
  }

  private CompletableFuture<Boolean> awaitRound(
      PeerLink link, long logicalTime, long deadlineNanos) {
    boolean hasPassed = link.barrierLogicalTime > logicalTime;
    if (hasPassed
        || !link.copy.isServing()
        || !context.rpc().isReachable(link.nodeId)
        || context.loop().getNanos() - deadlineNanos >= 0) {
      return CompletableFuture.completedFuture(hasPassed);
    }
    WorkClass workClass = context.loop().getWorkClass();
    CompletableFuture<Void> round = new CompletableFuture<>();
    PeerSession session = antiEntropy.getSession(link);
    session.addAwaitedLink(link);
    session.awaitRound(() -> context.loop().runAs(workClass, () -> round.complete(null)));
    return round.thenCompose(
        _ ->
            link.barrierLogicalTime > logicalTime
                ? CompletableFuture.completedFuture(true)
                : context
                    .loop()
                    .delay(MIN_HEDGE_DELAY_NANOS)
                    .thenCompose(_ -> awaitRound(link, logicalTime, deadlineNanos)));
  }

  /** One call of {@link #await}, and the equal ones that follow before the next round starts. */
  private final class Waiter implements HedgeTimer.Operation {
    private final long logicalTime = target.incrementLogicalClock();
    private final long startNanos = context.loop().getNanos();
    private final WorkClass workClass = context.loop().getWorkClass();
    private final List<ShardId> shards;
    private final List<ShardCopy> candidates;
    private final List<PeerSession> awaitedSessions = new ArrayList<>(2);
    private final CompletableFuture<List<ShardId>> result = new CompletableFuture<>();

    private long nextCheckAgeNanos;
    private long hedgeDelayNanos = MIN_HEDGE_DELAY_NANOS;

    Waiter(List<ShardId> shards) {
      this.shards = shards;
      candidates = new ArrayList<>(shards.size());
      for (ShardId shard : shards) {
        ShardCopy copy = copies.findCopy(shard);
        if (copy != null) {
          candidates.add(copy);
        }
      }
    }

    CompletableFuture<List<ShardId>> start() {
      List<PeerSession> sessions = new ArrayList<>(2);
      for (ShardCopy copy : candidates) {
        PeerLink link = findPreferredLink(copy);
        if (link != null) {
          addSession(sessions, link);
        }
      }
      for (PeerSession session : sessions) {
        hedgeDelayNanos =
            Math.clamp(
                HEDGE_DELAY_FACTOR * session.getAverageDurationNanos(),
                hedgeDelayNanos,
                MAX_HEDGE_DELAY_NANOS);
      }
      awaitRounds(sessions);
      completeIfSettled();
      context.hedgeTimer().watch(this, startNanos);
      return result;
    }

    @Override
    public boolean isFinished() {
      return result.isDone();
    }

    @Override
    public void onHedgeDelay() {
      long nowNanos = context.loop().getNanos();
      long ageNanos = nowNanos - startNanos;
      // Hundreds of barriers may wait for a catch-up, and each check visits all of their shards.
      if (ageNanos >= nextCheckAgeNanos
          && (awaitedSessions.isEmpty()
              || ageNanos >= hedgeDelayNanos
              || !awaitedSessions.stream()
                  .allMatch(session -> context.rpc().isResponsive(session.nodeId)))) {
        nextCheckAgeNanos = Math.min(ageNanos + ageNanos / 4, TIMEOUT_NANOS);
        askAllPeers();
      }
      context.hedgeTimer().watch(this, nowNanos);
    }

    /** Turns to every peer of the shards that are still open. */
    private void askAllPeers() {
      List<PeerSession> sessions = new ArrayList<>(2);
      for (ShardCopy copy : candidates) {
        if (isOpen(copy)) {
          for (PeerLink link : copy.links) {
            if (isReachable(link)) {
              addSession(sessions, link);
            }
          }
        }
      }
      awaitRounds(sessions);
      completeIfSettled();
    }

    private void addSession(List<PeerSession> sessions, PeerLink link) {
      PeerSession session = antiEntropy.getSession(link);
      session.addAwaitedLink(link);
      if (!awaitedSessions.contains(session)) {
        awaitedSessions.add(session);
        sessions.add(session);
      }
    }

    private void awaitRounds(List<PeerSession> sessions) {
      for (PeerSession session : sessions) {
        session.awaitRound(
            () -> {
              awaitedSessions.remove(session);
              completeIfSettled();
            });
      }
    }

    private void completeIfSettled() {
      if (result.isDone()) {
        return;
      }
      boolean isTimedOut = context.loop().getNanos() - startNanos >= TIMEOUT_NANOS;
      List<ShardId> passedShards = new ArrayList<>(candidates.size());
      for (ShardCopy copy : candidates) {
        if (hasPassed(copy)) {
          passedShards.add(copy.getShard());
        } else if (!isTimedOut && isOpen(copy)) {
          return;
        }
      }
      context.loop().runAs(workClass, () -> result.complete(List.copyOf(passedShards)));
    }

    private boolean hasPassed(ShardCopy copy) {
      for (PeerLink link : copy.links) {
        if (link.barrierLogicalTime > logicalTime) {
          return copy.isServing();
        }
      }
      return copy.links.isEmpty() && copy.isServing();
    }

    /** Returns whether {@code copy} has not passed, but soon may, or no other copy could sooner. */
    private boolean isOpen(ShardCopy copy) {
      if (hasPassed(copy) || !copy.isServing()) {
        return false;
      }
      boolean isCatchingUp = copy.isCatchingUp();
      boolean hasReachablePeer = false;
      for (PeerLink link : copy.links) {
        if (isCatchingUp && isPeerCurrent(link)) {
          return false;
        }
        hasReachablePeer |= isReachable(link);
      }
      return hasReachablePeer;
    }

    /** Prefers the node that follows this one, so that one round usually serves all copies. */
    private @Nullable PeerLink findPreferredLink(ShardCopy copy) {
      PeerLink best = null;
      long bestCost = Long.MAX_VALUE;
      for (PeerLink link : copy.links) {
        boolean isSuitable = link.isPeerServing() && !link.needsCatchUp() && isFast(link);
        long cost =
            Integer.toUnsignedLong(link.nodeId - context.rpc().getLocalNodeId())
                + (isSuitable ? 0 : 1L << Integer.SIZE);
        if (cost < bestCost && isReachable(link)) {
          best = link;
          bestCost = cost;
        }
      }
      return best;
    }

    private boolean isFast(PeerLink link) {
      long durationNanos = antiEntropy.getSession(link).getAverageDurationNanos();
      for (PeerLink other : link.copy.links) {
        if (other.isCurrentWithServingPeer()
            && durationNanos
                > 2 * antiEntropy.getSession(other).getAverageDurationNanos() + SLOW_MARGIN_NANOS) {
          return false;
        }
      }
      return context.rpc().isResponsive(link.nodeId);
    }

    private boolean isPeerCurrent(PeerLink link) {
      return link.isPeerCurrent() && context.rpc().isResponsive(link.nodeId);
    }

    private boolean isReachable(PeerLink link) {
      return !link.isReseeding() && context.rpc().isReachable(link.nodeId);
    }
  }
}
