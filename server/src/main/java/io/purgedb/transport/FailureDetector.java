package io.purgedb.transport;

import java.util.Arrays;
import java.util.Collection;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;

/** Marks each {@link PeerState} as slow, unresponsive, unreachable or down, by pinging it. */
final class FailureDetector {
  /** A silent node is pinged after this time, and is unresponsive if it stays silent as long. */
  private static final long SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private static final long UNREACHABLE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A node is slow if its round trip exceeds twice the median by this much. */
  private static final long SLOW_MARGIN_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

  private final IntConsumer pingSender;
  private boolean probesRoundTrips = true;

  FailureDetector(IntConsumer pingSender) {

    this.pingSender = pingSender;
  }

  void disableRoundTripProbes() {
    probesRoundTrips = false;
  }

  void recordCall(PeerState peer, long nowNanos) {
    expectMessage(peer, nowNanos);
    probeIfDue(peer, nowNanos);
  }

  static void recordMessage(PeerState peer) {
    peer.isAwaitingMessage = false;
    peer.isUnresponsive = false;
    peer.isUnreachable = false;
    peer.isDown = false;
  }

  static void recordDisconnect(PeerState peer, long nowNanos) {
    peer.isUnresponsive = true;
    peer.isUnreachable = true;
    expectMessage(peer, nowNanos);
  }

  /** Updates the marks, and returns whether a message is expected from any of {@code peers}. */
  boolean checkPeers(Collection<PeerState> peers, long nowNanos) {
    boolean hasSilentPeer = false;
    for (PeerState peer : peers) {
      hasSilentPeer |= peer.isAwaitingMessage;

      if (peer.isAwaitingMessage && nowNanos - peer.lastPingNanos >= SILENCE_NANOS) {
        // An unanswered ping, not a slow call or a pause of this node, marks the peer.
        long silenceNanos = nowNanos - peer.awaitingSinceNanos;
        peer.isDown |= peer.isUnreachable && silenceNanos >= 2 * UNREACHABLE_NANOS;
        peer.isUnreachable |= peer.isUnresponsive && silenceNanos >= UNREACHABLE_NANOS;
        peer.isUnresponsive |= peer.lastPingNanos != peer.awaitingSinceNanos;
        peer.lastPingNanos = nowNanos;
        pingSender.accept(peer.nodeId);
      }
    }
    markSlowPeers(peers, nowNanos);
    return hasSilentPeer;
  }

  private static void expectMessage(PeerState peer, long nowNanos) {
    if (!peer.isAwaitingMessage) {
      peer.isAwaitingMessage = true;
      peer.awaitingSinceNanos = nowNanos;
      peer.lastPingNanos = nowNanos;
    }
  }

  private void probeIfDue(PeerState peer, long nowNanos) {
    if (probesRoundTrips && peer.probe.tryStartPing(nowNanos)) {
      pingSender.accept(peer.nodeId);
    }
  }

  /** Compares with the median, because a busy local loop lengthens every round trip. */
  private void markSlowPeers(Collection<PeerState> peers, long nowNanos) {
    long[] estimates = new long[peers.size()];
    int count = 0;
    for (PeerState peer : peers) {
      if (peer.isSlow) {
        // It may get no call that would carry a ping.
        probeIfDue(peer, nowNanos);
      }
      if (!peer.isUnreachable && peer.probe.isCurrent(nowNanos)) {
        estimates[count++] = peer.probe.estimateNanos(nowNanos);
      }
    }
    Arrays.sort(estimates, 0, count);
    long medianNanos = count == 0 ? 0 : estimates[(count - 1) / 2];

    long limitNanos = 2 * medianNanos + SLOW_MARGIN_NANOS;
    for (PeerState peer : peers) {
      peer.isSlow =
          !peer.isUnreachable
              && peer.probe.isCurrent(nowNanos)
              && peer.probe.estimateNanos(nowNanos)
                  > (peer.isSlow ? limitNanos - limitNanos / 4 : limitNanos);
    }
  }
}
