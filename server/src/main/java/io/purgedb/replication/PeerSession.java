package io.purgedb.replication;

import java.util.ArrayList;
import java.util.List;

/**
 * The regular anti-entropy rounds with one node. One round is in flight at a time and covers every
 * shard that the two workers share, so concurrent barriers cost one message.
 */
final class PeerSession {
  final List<PeerLink> links = new ArrayList<>();

  private final SyncTarget target;
  private final Runnable afterRound;
  private List<Runnable> waiters = new ArrayList<>();
  private boolean isRoundInFlight;
  private boolean isRoundRequested;

  PeerSession(SyncTarget target, Runnable afterRound) {
    this.target = target;
    this.afterRound = afterRound;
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

  private void startRound() {
    List<Runnable> roundWaiters = waiters;
    waiters = new ArrayList<>();
    isRoundRequested = false;
    isRoundInFlight = true;
    List<PeerLink> roundLinks = new ArrayList<>(links.size());
    for (PeerLink link : links) {
      if (link.copy.isActive() && !link.isRoundInFlight && !link.needsCatchUp()) {
        roundLinks.add(link);
      }
    }
    if (roundLinks.isEmpty()) {
      finishRound(roundWaiters);
    } else {
      target.runRound(roundLinks, false, () -> finishRound(roundWaiters));
    }
  }

  private void finishRound(List<Runnable> roundWaiters) {
    roundWaiters.forEach(Runnable::run);
    afterRound.run();
    isRoundInFlight = false;
    if (isRoundRequested) {
      startRound();
    }
  }
}
