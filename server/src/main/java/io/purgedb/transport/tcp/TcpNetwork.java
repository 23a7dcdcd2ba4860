package io.purgedb.transport.tcp;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.purgedb.runtime.linux.EpollEventLoop;
import io.purgedb.transport.Network;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One channel of a node. It makes one system call per peer for all messages of a loop iteration.
 */
final class TcpNetwork implements Network {
  private static final long FLUSH_INTERVAL_NANOS_PER_PEER = TimeUnit.MICROSECONDS.toNanos(150);
  private static final long MIN_FLUSH_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
  private static final long MAX_FLUSH_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(8);

  private final TcpTransport transport;
  private final int channelIndex;
  private final EpollEventLoop loop;
  private final Int2ObjectMap<Peer> peers = new Int2ObjectOpenHashMap<>();
  private final Queue<Peer> unflushedPeers = new ArrayDeque<>();
  private @Nullable Listener listener;

  /** The least time between two flushes of one peer. */
  private long flushIntervalNanos;

  TcpNetwork(TcpTransport transport, int channelIndex, EpollEventLoop loop) {
    this.transport = transport;
    this.channelIndex = channelIndex;
    this.loop = loop;
  }

  @Override
  public int getLocalNodeId() {
    return transport.getNodeId();
  }

  @Override
  public void setListener(Listener listener) {
    if (this.listener == null) {
      loop.scheduleRepeatedly(
          Connection.PROGRESS_CHECK_PERIOD_NANOS,
          () -> List.copyOf(peers.values()).forEach(Peer::checkProgress));
    }
    this.listener = listener;
  }

  @Override
  public boolean send(int targetNodeId, Consumer<ByteBuf> encoder) {
    Peer peer = peers.get(targetNodeId);
    if (peer == null) {
      if (transport.findAddress(targetNodeId) == null) {
        return false;
      }
      peer = getOrCreatePeer(targetNodeId);
    }
    return peer.send(encoder);
  }

  /** Takes over {@code socket}, which {@code nodeId} opened and which has passed its handshake. */
  void acceptConnection(int nodeId, Channel socket) {
    getOrCreatePeer(nodeId).attachAcceptedSocket(socket);
  }

  @Override
  public void observeRoundTrip(long roundTripNanos, int peerCount) {
    flushIntervalNanos = computeFlushIntervalNanos(roundTripNanos, peerCount);
  }

  /**
   * With many peers nearly every message is a packet of its own, and a congested network is limited
   * by packets. Waiting for part of the round trip then shortens it. See journal/transport.md.
   */
  static long computeFlushIntervalNanos(long roundTripNanos, int peerCount) {
    long intervalNanos =
        Math.min(
            roundTripNanos / 3,
            Math.min(peerCount * FLUSH_INTERVAL_NANOS_PER_PEER, MAX_FLUSH_INTERVAL_NANOS));
    return intervalNanos < MIN_FLUSH_INTERVAL_NANOS ? 0 : intervalNanos;
  }

  void requestFlush(Peer peer) {
    if (flushIntervalNanos > 0) {
      long nowNanos = loop.getNanos();
      long delayNanos = Math.max(0, peer.lastFlushNanos + flushIntervalNanos - nowNanos);
      peer.lastFlushNanos = nowNanos + delayNanos;
      if (delayNanos > 0) {
        loop.schedule(delayNanos, peer::flush);
        return;
      }
    }
    if (unflushedPeers.isEmpty()) {
      loop.executeAfterIteration(this::flushPeers);
    }
    unflushedPeers.add(peer);
  }

  boolean hasListener() {
    return listener != null;
  }

  Listener getListener() {
    return Objects.requireNonNull(listener, "setListener must precede send");
  }

  TcpTransport getTransport() {
    return transport;
  }

  int getChannelIndex() {
    return channelIndex;
  }

  EpollEventLoop getLoop() {
    return loop;
  }

  private Peer getOrCreatePeer(int nodeId) {
    return peers.computeIfAbsent(nodeId, _ -> new Peer(this, nodeId));
  }

  private void flushPeers() {
    while (!unflushedPeers.isEmpty()) {
      unflushedPeers.remove().flush();
    }
  }
}
