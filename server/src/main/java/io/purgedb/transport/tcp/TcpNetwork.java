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
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One channel of a node. It makes one system call per peer for all messages of a loop iteration.
 */
final class TcpNetwork implements Network {
  private final TcpTransport transport;
  private final int channelIndex;
  private final EpollEventLoop loop;
  private final Int2ObjectMap<Peer> peers = new Int2ObjectOpenHashMap<>();
  private final Queue<Peer> unflushedPeers = new ArrayDeque<>();
  private @Nullable Listener listener;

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

  void requestFlush(Peer peer) {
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
