package io.purgedb.replication.sync;

import io.purgedb.replication.copy.CopyRole;
import io.purgedb.replication.copy.CopyUpdate;
import io.purgedb.replication.copy.LocalCopies;
import io.purgedb.replication.copy.PeerLink;
import io.purgedb.replication.copy.QuorumContext;
import io.purgedb.replication.copy.ShardCopy;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.scheduler.WorkClass;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Schedules the rounds of one worker: a regular one with each peer node every period, and catch-up
 * steps for the links whose backlog is too large for that.
 */
public final class AntiEntropy {
  /** How often advanced cursors are stored. A crash repeats the checks of this long. */
  private static final long SAVE_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final int MAX_CONCURRENT_STEPS = 4;

  /** Copies that refuse service get more steps, so that the loop has work during each commit. */
  private static final int MAX_CONCURRENT_RECOVERY_STEPS = 8;

  private final EventLoop loop;
  private final QuorumContext context;
  private final LocalCopies copies;
  private final SyncTarget target;
  private final SyncDelayMonitor syncDelay;
  private final Map<Integer, PeerSession> sessions = new TreeMap<>();

  /** The copies with a link that needs catch-up, as of the last round or period. */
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
      SyncDelayMonitor syncDelay,
      long periodNanos) {
    this.loop = context.loop();
    this.context = context;
    this.copies = copies;
    this.target = target;
    this.syncDelay = syncDelay;
    target.setRoundScheduler(this::requestRound);
    loop.runAs(WorkClass.QUERY, () -> loop.scheduleRepeatedly(periodNanos, this::startPeriod));
    loop.runAs(
        WorkClass.MAINTENANCE, () -> loop.scheduleRepeatedly(SAVE_PERIOD_NANOS, this::saveCursors));
  }

  /** Regroups the links by node after a change of the placement. */
  public void updateLinks(CopyUpdate update) {
    if (update.isComplete()) {
      sessions.values().forEach(session -> session.links.clear());
    }
    for (ShardCopy copy : update.droppedCopies()) {
      sessions.values().forEach(session -> session.links.remove(copy.getShard()));
    }
    for (ShardCopy copy : update.copies()) {
      for (PeerLink link : copy.role.getPulledLinks()) {
        getSession(link).links.put(copy.getShard(), link);
      }
    }
  }

  /** Returns whether every peer node was reachable in the last period. */
  public boolean hasReachedAllPeers() {
    return sessions.values().stream()
        .allMatch(session -> session.links.isEmpty() || session.isReachable());
  }

  PeerSession getSession(PeerLink link) {
    return sessions.computeIfAbsent(
        link.getNodeId(), nodeId -> new PeerSession(nodeId, loop, target, this::startCatchUp));
  }

  /** Starts rounds for the links that are not idle. */
  void requestRounds() {
    for (PeerSession session : sessions.values()) {
      session.setReachable(context.rpc().isReachable(session.nodeId));
    }
    for (ShardCopy copy : copies.activity.listBusyCopies()) {
      for (PeerLink link : copy.role.getPulledLinks()) {
        if (!context.rpc().isReachable(link.getNodeId())) {
          link.markUnreachable();
        } else if (link.getState() != PeerLink.State.IDLE) {
          getSession(link).addDueLink(link);
        }
      }
    }
    listReachableSessions().forEach(PeerSession::requestRound);
  }

  /** Starts a regular round for {@code link} before the next period. */
  void requestRound(PeerLink link) {
    link.resumeRounds();
    if (!link.needsCatchUp() && context.rpc().isReachable(link.getNodeId())) {
      getSession(link).addDueLink(link);
      getSession(link).requestRound();
    }
  }

  void requestRoundsForAllLinks() {
    sessions.values().forEach(PeerSession::resumeAllLinks);
    requestRounds();
  }

  boolean hasSilentPeer() {
    return sessions.values().stream()
        .anyMatch(
            session -> !session.links.isEmpty() && !context.rpc().isResponsive(session.nodeId));
  }

  private List<PeerSession> listReachableSessions() {
    return sessions.values().stream()
        .filter(session -> !session.links.isEmpty() && context.rpc().isReachable(session.nodeId))
        .toList();
  }

  private void startPeriod() {
    syncDelay.takeSample(
        listReachableSessions().stream()
            .mapToLong(PeerSession::getPeerSyncDelayNanos)
            .summaryStatistics());
    requestRounds();
    startCatchUp();
  }

  private void saveCursors() {
    copies.activity.listBusyCopies().forEach(ShardCopy::saveIfDirty);
    copies.activity.removeSettledCopies();
  }

  private void startCatchUp() {
    copyList =
        copies.activity.listBusyCopies().stream()
            .filter(copy -> copy.role.getPulledLinks().stream().anyMatch(PeerLink::needsCatchUp))
            .toList();
    startSteps();
  }

  /**
   * Queries wait for a copy that passes no barrier, unless they can turn to a current peer. A
   * holder that refuses service gets no proposals, so its steps must outpace the writes, and its
   * shard has no spare copy until they do.
   */
  private static WorkClass selectWorkClass(ShardCopy copy) {
    if (refusesService(copy)) {
      return WorkClass.QUERY;
    }
    boolean blocksQueries =
        copy.isServing()
            && copy.links.stream().noneMatch(PeerLink::isCurrentWithServingPeer)
            && !(copy.isCatchingUp() && copy.links.stream().anyMatch(PeerLink::isPeerCurrent));
    return blocksQueries ? WorkClass.QUERY : WorkClass.CATCH_UP;
  }

  private static boolean refusesService(ShardCopy copy) {
    return !copy.isServing() && copy.role.getKind() == CopyRole.Kind.HOLDER;
  }

  private static int getMaxStepCount(ShardCopy copy) {
    return refusesService(copy) ? MAX_CONCURRENT_RECOVERY_STEPS : MAX_CONCURRENT_STEPS;
  }

  /** Starts steps for the copies in turn. The links of one copy take turns too. */
  private void startSteps() {
    for (int count = 0;
        count < copyList.size() && steppingCopies.size() < MAX_CONCURRENT_RECOVERY_STEPS;
        count++) {
      nextCopyIndex = (nextCopyIndex + 1) % copyList.size();
      ShardCopy copy = copyList.get(nextCopyIndex);
      tryStartStep(copy);
    }
  }

  private boolean tryStartStep(ShardCopy copy) {
    if (steppingCopies.size() >= getMaxStepCount(copy)
        || findLinkToStep(copy) == null
        || !steppingCopies.add(copy)) {
      return false;
    }
    loop.execute(selectWorkClass(copy), () -> runStep(copy));
    return true;
  }

  private @Nullable PeerLink findLinkToStep(ShardCopy copy) {
    PeerLink chosen = null;
    for (PeerLink link : copy.role.getPulledLinks()) {
      if (link.needsCatchUp()
          && copy.canPull()
          && context.rpc().isResponsive(link.getNodeId())
          && link.rounds.canStartStep(loop.getNanos())
          && (chosen == null || precedesLink(link, chosen))) {
        chosen = link;
      }
    }
    return chosen;
  }

  /**
   * The first link supplies most documents, so a random choice divides the load among the peers.
   */
  private boolean precedesLink(PeerLink link, PeerLink other) {
    long difference = link.rounds.getStepLogicalTime() - other.rounds.getStepLogicalTime();
    return difference == 0 ? loop.getRandom().nextBoolean() : difference < 0;
  }

  private void runStep(ShardCopy copy) {
    PeerLink link = findLinkToStep(copy);
    if (link == null) {
      finishStep(copy);
    } else {
      link.rounds.recordStep(target.incrementLogicalClock());
      target.runStep(getSession(link), link, () -> finishStep(copy));
    }
  }

  private void finishStep(ShardCopy copy) {
    steppingCopies.remove(copy);
    continuingCopies.remove(copy);
    if (continuingCopies.size() < getMaxStepCount(copy) - 1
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
