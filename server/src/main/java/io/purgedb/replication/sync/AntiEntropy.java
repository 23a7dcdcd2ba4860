package io.purgedb.replication.sync;

import io.purgedb.replication.copy.LocalCopies;
import io.purgedb.replication.copy.PeerLink;
import io.purgedb.replication.copy.QuorumContext;
import io.purgedb.replication.copy.ShardCopy;
import io.purgedb.runtime.EventLoop;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Schedules the rounds of one worker: a regular one with each peer node every period, and
 * rate-limited catch-up steps for the links whose backlog is too large for that.
 */
public final class AntiEntropy {
  /** How often advanced cursors are stored. A crash repeats the checks of this long. */
  private static final long SAVE_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final int MAX_CONCURRENT_STEPS = 4;

  private final EventLoop loop;
  private final QuorumContext context;
  private final LocalCopies copies;
  private final SyncTarget target;
  private final CatchUpBudget budget;
  private final Map<Integer, PeerSession> sessions = new TreeMap<>();
  private List<ShardCopy> copyList = List.of();

  /** One step for each copy at a time, or it would fetch the same documents from both peers. */
  private final Set<ShardCopy> steppingCopies = new HashSet<>();

  /**
   * The copies that keep their turn until they are current, once the purges of all are applied.
   * Each one that finishes takes its share of the traffic off its peers.
   */
  private final Set<ShardCopy> continuingCopies = new HashSet<>();

  private int nextCopyIndex;

  public AntiEntropy(
      QuorumContext context,
      LocalCopies copies,
      SyncTarget target,
      CatchUpBudget budget,
      long periodNanos) {
    this.loop = context.loop();
    this.context = context;
    this.copies = copies;
    this.target = target;
    this.budget = budget;
    loop.scheduleRepeatedly(periodNanos, this::requestRounds);
    loop.scheduleRepeatedly(
        SAVE_PERIOD_NANOS, () -> copies.getCopies().forEach(ShardCopy::saveIfDirty));
  }

  /** Regroups the links by node after a change of the placement. */
  public void updateLinks() {
    copyList = List.copyOf(copies.getCopies());
    sessions.values().forEach(session -> session.links.clear());
    for (ShardCopy copy : copies.getCopies()) {
      for (PeerLink link : copy.role.getPulledLinks()) {
        getSession(link).links.add(link);
      }
    }
  }

  PeerSession getSession(PeerLink link) {
    return sessions.computeIfAbsent(
        link.nodeId, nodeId -> new PeerSession(nodeId, loop, target, this::startSteps));
  }

  void requestRounds() {
    for (Map.Entry<Integer, PeerSession> entry : sessions.entrySet()) {
      if (context.rpc().isReachable(entry.getKey())) {
        entry.getValue().requestRound();
      } else {
        for (PeerLink link : entry.getValue().links) {

          link.markUnreachable(loop.getNanos());
        }
      }
    }
  }

  /** Starts steps for the copies in turn. The links of one copy take turns too. */
  private void startSteps() {
    for (int count = 0;
        count < copyList.size() && steppingCopies.size() < MAX_CONCURRENT_STEPS;
        count++) {
      nextCopyIndex = (nextCopyIndex + 1) % copyList.size();
      ShardCopy copy = copyList.get(nextCopyIndex);
      tryStartStep(copy);
    }
  }

  private boolean tryStartStep(ShardCopy copy) {
    if (findLinkToStep(copy) == null || !steppingCopies.add(copy)) {
      return false;
    }
    context.handleOutcome(budget.acquire(), _ -> runStep(copy), _ -> finishStep(copy));
    return true;
  }

  private @Nullable PeerLink findLinkToStep(ShardCopy copy) {
    PeerLink chosen = null;
    for (PeerLink link : copy.role.getPulledLinks()) {
      if (link.needsCatchUp()
          && !link.isRoundInFlight
          && copy.canPull()
          && context.rpc().isResponsive(link.nodeId)
          && loop.getNanos() - link.retryAtNanos >= 0
          && (chosen == null || link.lastStepTicket < chosen.lastStepTicket)) {
        chosen = link;
      }
    }
    return chosen;
  }

  private void runStep(ShardCopy copy) {
    PeerLink link = findLinkToStep(copy);
    if (link == null) {
      finishStep(copy);
    } else {
      link.lastStepTicket = target.takeTicket();
      target.runRound(List.of(link), true, () -> finishStep(copy));
    }
  }

  private void finishStep(ShardCopy copy) {
    steppingCopies.remove(copy);
    continuingCopies.remove(copy);
    if (continuingCopies.size() < MAX_CONCURRENT_STEPS - 1
        && copy.isCatchingUp()
        && !hasPendingPurges()
        && tryStartStep(copy)) {
      continuingCopies.add(copy);
    }
    startSteps();
  }

  private boolean hasPendingPurges() {
    return copyList.stream()
        .flatMap(copy -> copy.links.stream())
        .anyMatch(PeerLink::hasPendingPurges);
  }
}
