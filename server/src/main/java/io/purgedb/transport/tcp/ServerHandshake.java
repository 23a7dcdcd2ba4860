package io.purgedb.transport.tcp;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.util.AttributeKey;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the server's side of the {@link Handshake} on the accepting loop, and moves the socket to
 * its lane's loop. The server's proof is sent after the move, so no frame can arrive during it.
 */
final class ServerHandshake extends Handshake {
  private static final Logger LOGGER = LoggerFactory.getLogger(ServerHandshake.class);

  /** Bounds the file descriptors and buffers of connections that have not proven the secret. */
  private static final int MAX_PENDING_COUNT = 256;

  /** An attribute of the listening channel, whose loop runs all handshakes. */
  private static final AttributeKey<SequencedSet<Channel>> PENDING_SOCKETS =
      AttributeKey.valueOf(ServerHandshake.class, "pendingSockets");

  private final TcpTransport transport;

  ServerHandshake(TcpTransport transport) {
    super(transport.getSecrets(), false);
    this.transport = transport;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    super.handlerAdded(context);
    SequencedSet<Channel> pendingSockets = getPendingSockets(context.channel().parent());
    pendingSockets.add(context.channel());
    if (pendingSockets.size() > MAX_PENDING_COUNT) {
      pendingSockets.removeFirst().close();
    }
  }

  @Override
  protected void handlerRemoved0(ChannelHandlerContext context) {
    super.handlerRemoved0(context);
    getPendingSockets(context.channel().parent()).remove(context.channel());
  }

  private static SequencedSet<Channel> getPendingSockets(Channel listener) {
    listener.attr(PENDING_SOCKETS).setIfAbsent(new LinkedHashSet<>());
    return listener.attr(PENDING_SOCKETS).get();
  }

  @Override
  HandshakeMessage handleMessage(Channel socket, HandshakeMessage remote) {
    if (transport.findTls() != null) {
      transport.getPeerAddresses().verifyCertificate(socket, remote.nodeId());
    }
    // Also sent to an incompatible client, which then logs the difference.
    HandshakeMessage local =
        HandshakeMessage.create(
            transport, Math.clamp(remote.laneIndex(), 0, TcpTransport.LANE_COUNT - 1));
    socket.writeAndFlush(local.encode());
    transport.getClusterFence().admitSocket(socket, remote);
    return local;
  }

  @Override
  void handleSuccess(Channel socket, HandshakeMessage remote, byte[] localProof) {
    Lane lane = transport.getLane(remote.laneIndex());
    // Netty deregisters in a later task, after the current read has finished.
    socket
        .deregister()
        .addListener(
            _ -> {
              // A stopping node closes the loops of its lanes before the accepting loop.
              if (lane.loop.getNettyLoop().isShuttingDown()) {
                socket.close();
              } else {
                lane.loop
                    .getNettyLoop()
                    .register(socket)
                    .addListener(_ -> attachSocket(lane, socket, remote, localProof));
              }
            });
  }

  @Override
  void handleFailure(Channel socket, String reason) {
    // The client logs the reason once; here every retry would add a line.
    LOGGER.debug("refused a connection from {}: {}", socket.remoteAddress(), reason);
  }

  private static void attachSocket(
      Lane lane, Channel socket, HandshakeMessage remote, byte[] localProof) {
    if (!socket.isActive()
        || !lane.transport.listNetworks(lane).stream().allMatch(TcpNetwork::hasListener)) {
      socket.close();
      return;
    }
    socket.write(Unpooled.wrappedBuffer(localProof));
    lane.getOrCreatePeer(remote.nodeId()).attachAcceptedSocket(socket);
    socket.flush();
  }
}
