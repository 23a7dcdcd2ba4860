package io.purgedb.replication.sync;

import io.purgedb.model.ShardId;
import io.purgedb.replication.copy.PeerLink;
import io.purgedb.replication.copy.SyncProtocol;
import io.purgedb.runtime.EventLoop;
import it.unimi.dsi.fastutil.objects.ReferenceLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The regular anti-entropy rounds with one node. One round is in flight at a time, so concurrent
 * barriers cost one message. A round covers the links that barriers await and those that are due in
 * this period. Its response names the shards that changed, so idle links need no position in it.
 */
final class PeerSession {
  private static final int MAX_DUE_LINK_COUNT = 128;

  final int nodeId;
  final Map<ShardId, PeerLink> links = new LinkedHashMap<>();
  private final EventLoop loop;
  private final SyncTarget target;
  private final Runnable startCatchUp;
  private final Set<PeerLink> awaitedLinks = new ReferenceLinkedOpenHashSet<>();
  private final SequencedSet<PeerLink> dueLinks = new LinkedHashSet<>();
  private List<Runnable> waiters = new ArrayList<>();
  private boolean isReachable = true;
  private boolean isRoundInFlight;
  private boolean isRoundRequested;
  private long lastResponseNanos;
  private long changeVersion;
  private long peerSyncDelayNanos;

  PeerSession(int nodeId, EventLoop loop, SyncTarget target, Runnable startCatchUp) {
    this.nodeId = nodeId;
    this.loop = loop;
    this.target = target;
    this.startCatchUp = startCatchUp;
  }

  /** Includes {@code link} in the next round. */
  void addAwaitedLink(PeerLink link) {
    awaitedLinks.add(link);
  }

  /** Includes {@code link} in one of the rounds that follow {@link #requestRound}. */
  void addDueLink(PeerLink link) {
    dueLinks.add(link);
  }

  /**
   * Runs {@code onFinish} after a round that starts at or after this call, whatever its outcome.
   */
  void awaitRound(Runnable onFinish) {
    waiters.add(onFinish);
    requestRound();
  }

  void requestRound() {
    isRoundRequested = true;
    if (!isRoundInFlight) {
      startRound();
    }
  }

  long getChangeVersion() {
    return changeVersion;
  }

  long getPeerSyncDelayNanos() {
    return peerSyncDelayNanos;
  }

  /** Resumes the links whose shards changed. Call it before the results are applied. */
  void handleResponse(SyncProtocol.PullResponse response) {
    setReachable(true);
    List<ShardId> changedShards = response.changedShards();
    if (changedShards == null) {
      resumeAllLinks();
    } else {
      changedShards.forEach(shard -> resumeLink(links.get(shard)));
    }
    changeVersion = response.changeVersion();
    peerSyncDelayNanos = response.syncDelayNanos();
    lastResponseNanos = loop.getNanos();
  }

  /** Leaves all links to the next period. */
  void handleFailure() {
    dueLinks.clear();
    resumeAllLinks();
  }

  /** The links to an unreachable node need no periodic work, so only a change visits them. */
  void setReachable(boolean isNowReachable) {
    if (isReachable && !isNowReachable) {
      handleFailure();
    } else if (!isReachable && isNowReachable) {
      links.values().forEach(PeerLink::resumeRounds);
    }
    isReachable = isNowReachable;
  }

  boolean isReachable() {
    return isReachable;
  }

  void resumeAllLinks() {
    links.values().forEach(this::resumeLink);
  }

  private void resumeLink(@Nullable PeerLink link) {
    if (link != null && link.getState() == PeerLink.State.IDLE) {
      // Each response that did not name the shard was equivalent to a complete round.
      link.copy.lastCompleteRoundNanos +=
          Math.max(0, lastResponseNanos - link.copy.lastCompleteRoundNanos);
      link.resumeRounds();
    }
  }

  private void startRound() {
    List<Runnable> roundWaiters = waiters;
    waiters = new ArrayList<>();
    isRoundInFlight = true;
    for (int count = 0; count < MAX_DUE_LINK_COUNT && !dueLinks.isEmpty(); count++) {
      awaitedLinks.add(dueLinks.removeFirst());
    }
    isRoundRequested = !dueLinks.isEmpty();
    List<PeerLink> roundLinks = new ArrayList<>(awaitedLinks.size());
    for (PeerLink link : awaitedLinks) {
      // The placement may have changed since the link was added.
      if (link.equals(links.get(link.copy.getShard()))
          && link.copy.canPull()
          && !link.rounds.isInFlight()
          && !link.needsCatchUp()) {
        roundLinks.add(link);
      }
    }
    awaitedLinks.clear();
    target.runRound(this, roundLinks, () -> finishRound(roundLinks, roundWaiters));
  }

  private void finishRound(List<PeerLink> roundLinks, List<Runnable> roundWaiters) {
    roundWaiters.forEach(Runnable::run);
    if (roundLinks.stream().anyMatch(PeerLink::needsCatchUp)) {
      startCatchUp.run();
    }
    isRoundInFlight = false;
    if (isRoundRequested) {
      startRound();
    }
  }
}
