package io.purgedb.transport.tcp;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/** Opens a connection to another node, and runs the client's side of the {@link Handshake}. */
final class ClientHandshake extends Handshake {
  /**
   * Ends the kernel's exponential SYN backoff, which would delay reconnection after a partition.
   */
  private static final int CONNECT_TIMEOUT_MILLIS = 1500;

  private final Peer peer;
  private final ClusterFence clusterFence;
  private final int peerNodeId;
  private final HandshakeMessage localMessage;
  private final InetSocketAddress address;
  private final @Nullable MutualTls tls;

  private ClientHandshake(Lane lane, Peer peer, int peerNodeId, InetSocketAddress address) {
    super(lane.transport.getSecrets(), true);
    this.peer = peer;
    this.peerNodeId = peerNodeId;
    this.address = address;
    clusterFence = lane.transport.getClusterFence();
    tls = lane.transport.findTls();
    localMessage = HandshakeMessage.create(lane.transport, lane.index);
  }

  /** Starts one attempt, and reports its result to {@code peer} after this call has returned. */
  static void connect(Lane lane, Peer peer, int peerNodeId, InetSocketAddress address) {
    ClientHandshake handshake = new ClientHandshake(lane, peer, peerNodeId, address);
    lane.loop
        .offload(() -> InetAddress.getAllByName(address.getHostString())[0])
        .thenAccept(
            host ->
                new Bootstrap()
                    .group(lane.loop.getNettyLoop())
                    .channel(EpollSocketChannel.class)
                    .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
                    .handler(new ChannelInboundHandlerAdapter())
                    .connect(host, address.getPort())
                    .addListener((ChannelFutureListener) handshake::start))
        .exceptionally(
            failure -> {
              peer.handleConnectFailure(String.valueOf(failure.getMessage()));
              return null;
            });
  }

  private void start(ChannelFuture connection) {
    if (!connection.isSuccess()) {
      peer.handleConnectFailure(String.valueOf(connection.cause().getMessage()));
      return;
    }
    Channel socket = connection.channel();
    TcpTransport.configureSocket(socket);
    socket.pipeline().addLast(this);
    if (tls != null) {
      tls.addClientHandler(socket, address);
    }
    socket.writeAndFlush(localMessage.encode());
  }

  @Override
  HandshakeMessage handleMessage(Channel socket, HandshakeMessage remote) {
    HandshakeMessage.checkEqual("node_id", remote.nodeId(), peerNodeId);
    clusterFence.admitSocket(socket, remote);
    return localMessage;
  }

  @Override
  void handleSuccess(Channel socket, HandshakeMessage remote, byte[] localProof) {
    peer.attachOpenedSocket(socket);
  }

  @Override
  void handleFailure(Channel socket, String reason) {
    peer.handleConnectFailure(reason);
  }
}
