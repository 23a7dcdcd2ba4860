package io.purgedb.transport.tcp;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the server's side of the {@link Handshake} on the accepting loop, and moves the socket to
 * its lane's loop. The server's proof is sent after the move, so no frame can arrive during it.
 */
final class ServerHandshake extends Handshake {
  private static final Logger LOGGER = LoggerFactory.getLogger(ServerHandshake.class);

  private final TcpTransport transport;

  ServerHandshake(TcpTransport transport) {
    super(transport.getSecret(), false);
    this.transport = transport;
  }

  @Override
  HandshakeMessage handleMessage(Channel socket, HandshakeMessage remote) {
    // Also sent to an incompatible client, which then logs the difference.
    HandshakeMessage local =
        HandshakeMessage.create(
            transport, Math.clamp(remote.laneIndex(), 0, TcpTransport.LANE_COUNT - 1));
    socket.writeAndFlush(local.encode());
    transport.getClusterFence().admitSocket(socket, remote.clusterHash());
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
