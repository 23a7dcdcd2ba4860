package io.purgedb.transport;

/** What one worker's {@link Rpc} knows about the responsiveness of another node. */
final class PeerState {
  final int nodeId;

  /** Whether a message was sent since the last one was received. */
  boolean isAwaitingMessage;

  /** When the first of those messages was sent. */
  long awaitingSinceNanos;

  long lastPingNanos;
  boolean isUnresponsive;

  PeerState(int nodeId) {
    this.nodeId = nodeId;
  }
}
