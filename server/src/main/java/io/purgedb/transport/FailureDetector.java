package io.purgedb.transport;

import java.util.Collection;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;

/** Marks each {@link PeerState} as unresponsive, unreachable or down, by pinging it. */
final class FailureDetector {
  /** A silent node is pinged after this time, and is unresponsive if it stays silent as long. */
  private static final long SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private static final long UNREACHABLE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /**
   * A node that returns first serves its queued requests, and does not yet know that it is stale.
   */
  private static final long RETURN_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final IntConsumer pingSender;

  FailureDetector(IntConsumer pingSender) {

    this.pingSender = pingSender;
  }

  void recordCall(PeerState peer, long nowNanos) {
    expectMessage(peer, nowNanos);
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

  static boolean wasRecentlyDown(PeerState peer, long nowNanos) {
    return peer.wasDown && nowNanos - peer.lastDownNanos < RETURN_NANOS;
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
        if (peer.isDown) {
          peer.wasDown = true;
          peer.lastDownNanos = nowNanos;
        }
        peer.isUnreachable |= peer.isUnresponsive && silenceNanos >= UNREACHABLE_NANOS;
        peer.isUnresponsive |= peer.lastPingNanos != peer.awaitingSinceNanos;
        peer.lastPingNanos = nowNanos;
        pingSender.accept(peer.nodeId);
      }
    }

    return hasSilentPeer;
  }

  private static void expectMessage(PeerState peer, long nowNanos) {
    if (!peer.isAwaitingMessage) {
      peer.isAwaitingMessage = true;
      peer.awaitingSinceNanos = nowNanos;
      peer.lastPingNanos = nowNanos;
    }
  }
}
