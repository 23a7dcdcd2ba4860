package io.purgedb.replication.sync;

import io.purgedb.replication.copy.PeerLink;
import io.purgedb.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * The regular anti-entropy rounds with one node. One round is in flight at a time, so concurrent
 * barriers cost one message. A periodic round covers every shard that the two workers share. A
 * round for barriers covers their shards and, in turn, a few others, which keeps the periodic round
 * short.
 */
final class PeerSession {
  /**
   * Rounds that follow one another start this far apart, so that each serves many barriers. After
   * one with changes it is twice as long, because each index then runs a batch for every round.
   */
  private static final long ROUND_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(15);

  /** This many rounds for barriers cover every link. */
  private static final int ROTATION_ROUND_COUNT = 8;

  final int nodeId;
  final List<PeerLink> links = new ArrayList<>();

  private final EventLoop loop;
  private final SyncTarget target;
  private final Runnable afterRound;
  private List<Runnable> waiters = new ArrayList<>();
  private boolean isRoundInFlight;
  private boolean isRoundRequested;
  private boolean coversAllLinks;
  private boolean hasSharedWaiter;
  private int roundCount;
  private long roundStartNanos;

  PeerSession(int nodeId, EventLoop loop, SyncTarget target, Runnable afterRound) {
    this.nodeId = nodeId;
    this.loop = loop;
    this.target = target;
    this.afterRound = afterRound;
  }

  /**
   * Runs {@code onFinish} after a round that starts at or after this call, whatever its outcome.
   * The round covers the links with {@link PeerLink#isAwaited}.
   */
  void awaitRound(Runnable onFinish) {
    waiters.add(onFinish);
    startRoundIfIdle();
  }

  /** Records that several barriers share a waiter of the next round. */
  void markContended() {
    hasSharedWaiter = true;
  }

  void requestRound() {
    coversAllLinks = true;
    startRoundIfIdle();
  }

  private void startRoundIfIdle() {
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
    roundStartNanos = loop.getNanos();
    List<PeerLink> roundLinks = new ArrayList<>(links.size());
    roundCount++;
    for (int index = 0; index < links.size(); index++) {
      PeerLink link = links.get(index);
      boolean isDue =
          coversAllLinks || link.isAwaited || (roundCount + index) % ROTATION_ROUND_COUNT == 0;
      link.isAwaited = false;
      if (isDue && link.copy.canPull() && !link.isRoundInFlight && !link.needsCatchUp()) {
        roundLinks.add(link);
      }
    }
    coversAllLinks = false;
    if (roundLinks.isEmpty()) {
      finishRound(roundWaiters, false);
    } else {
      long cursorSum = sumCursors(roundLinks);
      target.runRound(
          roundLinks, false, () -> finishRound(roundWaiters, sumCursors(roundLinks) != cursorSum));
    }
  }

  private static long sumCursors(List<PeerLink> roundLinks) {
    long sum = 0;
    for (PeerLink link : roundLinks) {
      sum += link.updateCursor;
    }
    return sum;
  }

  private void finishRound(List<Runnable> roundWaiters, boolean hadChanges) {
    boolean isContended = hasSharedWaiter || !waiters.isEmpty() || roundWaiters.size() > 1;
    hasSharedWaiter = false;
    roundWaiters.forEach(Runnable::run);
    afterRound.run();
    long delayNanos =
        roundStartNanos + ROUND_INTERVAL_NANOS * (hadChanges ? 2 : 1) - loop.getNanos();
    if (isContended && delayNanos > 0) {
      loop.schedule(delayNanos, this::startRequestedRound);
    } else {
      startRequestedRound();
    }
  }

  private void startRequestedRound() {
    isRoundInFlight = false;
    if (isRoundRequested) {
      startRound();
    }
  }
}
