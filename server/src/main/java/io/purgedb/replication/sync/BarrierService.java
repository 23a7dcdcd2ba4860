package io.purgedb.replication.sync;

import io.purgedb.model.ShardId;
import io.purgedb.replication.copy.LocalCopies;
import io.purgedb.replication.copy.PeerLink;
import io.purgedb.replication.copy.QuorumContext;
import io.purgedb.replication.copy.ShardCopy;
import io.purgedb.runtime.scheduler.WorkClass;
import io.purgedb.transport.HedgePolicy;
import io.purgedb.transport.PeerHealth;
import io.purgedb.transport.Rpc;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Implements a {@link Barrier} as a complete anti-entropy round with one serving peer of each
 * shard, or as its commit notice. A saved change is on two copies, so it is on the local one or on
 * that peer.
 */
public final class BarrierService implements Barrier {
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long ROUND_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final QuorumContext context;
  private final LocalCopies copies;
  private final SyncTarget target;
  private final AntiEntropy antiEntropy;
  private final NoticePoller notices;
  private final PeerHealth health;
  private @Nullable Waiter lastWaiter;

  public BarrierService(
      QuorumContext context,
      LocalCopies copies,
      SyncTarget target,
      AntiEntropy antiEntropy,
      NoticePoller notices) {
    this.context = context;
    this.copies = copies;
    this.target = target;
    this.antiEntropy = antiEntropy;
    this.notices = notices;
    health = notices.health;
  }

  @Override
  public CompletableFuture<List<ShardId>> await(List<ShardId> shards) {
    return startWaiter(shards, false);
  }

  /** As {@link #await}, but cheaper, and it may leave the purge cursors behind the peer's log. */
  public CompletableFuture<List<ShardId>> awaitNotices(List<ShardId> shards) {
    return startWaiter(shards, true);
  }

  private CompletableFuture<List<ShardId>> startWaiter(
      List<ShardId> shards, boolean acceptsNotices) {
    // No call has started since that waiter, so the calls that pass it also follow this one.
    if (lastWaiter != null
        && lastWaiter.logicalTime == target.getLogicalTime()
        && !lastWaiter.isFinished()
        && lastWaiter.acceptsNotices == acceptsNotices
        && lastWaiter.workClass == context.loop().getWorkClass()
        && lastWaiter.shards.equals(shards)) {
      return lastWaiter.result;
    }
    lastWaiter = new Waiter(shards, acceptsNotices);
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
    boolean hasPassed = link.rounds.hasRoundAfter(logicalTime);
    if (hasPassed
        || !link.copy.isServing()
        || !context.rpc().isReachable(link.getNodeId())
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
            link.rounds.hasRoundAfter(logicalTime)
                ? CompletableFuture.completedFuture(true)
                : context
                    .loop()
                    .delay(ROUND_RETRY_NANOS)
                    .thenCompose(_ -> awaitRound(link, logicalTime, deadlineNanos)));
  }

  /** What one barrier has asked of one node. */
  private static final class NodeCalls {
    final int nodeId;
    final boolean wasReachable;
    final long cost;

    /** The links for the next call. */
    final List<PeerLink> links = new ArrayList<>();

    boolean wasPolled;
    boolean awaitsPoll;
    boolean awaitsRound;

    NodeCalls(int nodeId, boolean wasReachable, long cost) {
      this.nodeId = nodeId;
      this.wasReachable = wasReachable;
      this.cost = cost;
    }
  }

  /** One barrier, and the equal ones that follow before the next poll or round starts. */
  private final class Waiter implements PeerHealth.Watcher {
    private final long logicalTime = target.incrementLogicalClock();
    private final long startNanos = context.loop().getNanos();
    private final WorkClass workClass = context.loop().getWorkClass();
    private final List<ShardId> shards;
    private final boolean acceptsNotices;
    private final List<ShardCopy> candidates;
    private final List<NodeCalls> nodes = new ArrayList<>(2);
    private final CompletableFuture<List<ShardId>> result = new CompletableFuture<>();
    private long nextCheckAgeNanos;
    private int queuedResultCount;

    /** A hedge would then cost a round with a copy that catches up, or is out of service. */
    private boolean hasUnsuitableLink;

    Waiter(List<ShardId> shards, boolean acceptsNotices) {
      this.shards = shards;
      this.acceptsNotices = acceptsNotices;
      candidates = new ArrayList<>(shards.size());
      for (ShardId shard : shards) {
        ShardCopy copy = copies.findCopy(shard);
        if (copy != null) {
          candidates.add(copy);
        }
      }
    }

    CompletableFuture<List<ShardId>> start() {
      askPreferredPeers(candidates);
      completeIfSettled();
      health.watch(this, startNanos);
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
      if (ageNanos >= nextCheckAgeNanos && queuedResultCount == 0 && shouldAskAllPeers(ageNanos)) {
        nextCheckAgeNanos = Math.min(ageNanos + ageNanos / 4, TIMEOUT_NANOS);
        for (ShardCopy copy : listOpenCopies()) {
          copy.links.stream()
              .filter(this::isReachable)
              .forEach(link -> getNode(link).links.add(link));
        }
        startCalls(ageNanos >= HedgePolicy.ADAPTIVE_STALL_DELAY.toNanos());
        completeIfSettled();
      }
      health.watch(this, nowNanos);
    }

    private boolean shouldAskAllPeers(long ageNanos) {
      for (NodeCalls node : nodes) {
        if ((node.awaitsPoll || node.awaitsRound) && context.rpc().isResponsive(node.nodeId)) {
          return health.shouldHedge(node.nodeId, ageNanos, !hasUnsuitableLink);
        }
      }
      return true;
    }

    private List<ShardCopy> listOpenCopies() {
      return candidates.stream().filter(this::isOpen).toList();
    }

    private void askPreferredPeers(List<ShardCopy> openCopies) {
      for (ShardCopy copy : openCopies) {
        PeerLink best = null;
        long bestCost = Long.MAX_VALUE;
        for (PeerLink link : copy.links) {
          NodeCalls node = getNode(link);
          boolean isSuitable = link.isPeerCurrent() && !link.needsCatchUp();
          hasUnsuitableLink |= !isSuitable;
          long cost = node.cost + (isSuitable ? 0 : PeerHealth.UNSUITABLE_COST);
          if (cost < bestCost && node.wasReachable && !link.isReseeding()) {
            best = link;
            bestCost = cost;
          }
        }
        if (best != null) {
          getNode(best).links.add(best);
        }
      }
      startCalls(false);
    }

    private NodeCalls getNode(PeerLink link) {
      for (NodeCalls node : nodes) {
        if (node.nodeId == link.getNodeId()) {
          return node;
        }
      }
      Rpc rpc = context.rpc();
      nodes.add(
          new NodeCalls(
              link.getNodeId(),
              rpc.isReachable(link.getNodeId()),
              health.computeCost(link.getNodeId(), startNanos)));
      return nodes.getLast();
    }

    /** Asks each node for a notice once, and for rounds after that. */
    private void startCalls(boolean isStalled) {
      for (NodeCalls node : nodes) {
        List<PeerLink> links = List.copyOf(node.links);
        node.links.clear();
        if (links.isEmpty()) {
          continue;
        }
        if (acceptsNotices && !node.wasPolled) {
          startPoll(node, links);
        } else if (isStalled || !node.awaitsPoll) {
          requestRound(node, links);
        }
      }
    }

    private void startPoll(NodeCalls node, List<PeerLink> links) {
      node.wasPolled = true;
      node.awaitsPoll = true;
      Runnable finishPoll =
          () -> {
            queuedResultCount--;
            node.awaitsPoll = false;
            completeIfSettled();
            if (!isFinished()) {
              askPreferredPeers(listOpenCopies());
            }
          };
      notices.awaitPoll(
          node.nodeId,
          links,
          () -> {
            queuedResultCount++;
            context.loop().execute(workClass, finishPoll);
          });
    }

    private void requestRound(NodeCalls node, List<PeerLink> links) {
      PeerSession session = antiEntropy.getSession(links.getFirst());
      links.forEach(session::addAwaitedLink);
      if (!node.awaitsRound) {
        node.awaitsRound = true;
        session.awaitRound(
            () -> {
              node.awaitsRound = false;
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
        if (link.rounds.hasRoundAfter(logicalTime)
            || (acceptsNotices && link.rounds.hasNoticeAfter(logicalTime))) {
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

    private boolean isPeerCurrent(PeerLink link) {
      return link.isPeerCurrent() && context.rpc().isResponsive(link.getNodeId());
    }

    private boolean isReachable(PeerLink link) {
      return !link.isReseeding() && context.rpc().isReachable(link.getNodeId());
    }
  }
}
