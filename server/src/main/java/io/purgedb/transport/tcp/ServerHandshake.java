package io.purgedb.transport.tcp;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the server's side of the {@link Handshake} on the accepting loop, and moves the socket to
 * its channel's loop. The server's proof is sent after the move, so no frame can arrive during it.
 */
final class ServerHandshake extends Handshake {
  private static final Logger LOGGER = LoggerFactory.getLogger(ServerHandshake.class);

  private final TcpTransport transport;

  ServerHandshake(TcpTransport transport) {
    super(transport.getSecret(), false);
    this.transport = transport;
  }

  @Override
  Greeting handleGreeting(Channel socket, Greeting remote) {
    // Also sent to an incompatible client, which then logs the difference.
    Greeting local =
        Greeting.create(
            transport, Math.clamp(remote.channelIndex(), 0, transport.getWorkerCount()));
    socket.writeAndFlush(local.encode());
    transport.getClusterFence().admitSocket(socket, remote.clusterHash());
    return local;
  }

  @Override
  void handleSuccess(Channel socket, Greeting remote, byte[] localProof) {
    TcpNetwork network = transport.getNetwork(remote.channelIndex());
    // Netty deregisters in a later task, after the current read has finished.
    socket
        .deregister()
        .addListener(
            _ ->
                network
                    .getLoop()
                    .getNettyLoop()
                    .register(socket)
                    .addListener(_ -> attachSocket(network, socket, remote, localProof)));
  }

  @Override
  void handleFailure(Channel socket, String reason) {
    // The client logs the reason once; here every retry would add a line.
    LOGGER.debug("refused a connection from {}: {}", socket.remoteAddress(), reason);
  }

  private static void attachSocket(
      TcpNetwork network, Channel socket, Greeting remote, byte[] localProof) {
    if (!socket.isActive() || !network.hasListener()) {
      socket.close();
      return;
    }
    socket.write(Unpooled.wrappedBuffer(localProof));
    network.acceptConnection(remote.nodeId(), socket);
    socket.flush();
  }
}
