package io.purgedb.transport.tcp;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.purgedb.runtime.linux.EpollEventLoop;
import io.purgedb.runtime.scheduler.WorkClass;
import io.purgedb.transport.Network;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The listening port, peer addresses and channels of one node. Closing the event loops closes its
 * sockets.
 */
public final class TcpTransport {

  static final int METADATA_CHANNEL = 255;
  static final int LANE_COUNT = 3;
  private static final int METADATA_LANE = 0;
  private static final int REQUEST_LANE = 1;
  private static final int BACKGROUND_LANE = 2;

  private final int nodeId;
  private final String secret;
  private final ClusterFence clusterFence = new ClusterFence();
  private final @Nullable MutualTls tls;
  private final EpollEventLoop metadataLoop;

  private final TcpNetwork metadataNetwork;
  private final List<TcpNetwork> networks = new ArrayList<>();

  private final List<Lane> lanes;

  private volatile Map<Integer, InetSocketAddress> addresses = Map.of();

  public TcpTransport(
      int nodeId,
      String secret,
      @Nullable MutualTls tls,
      List<EpollEventLoop> workerLoops,
      EpollEventLoop metadataLoop,
      EpollEventLoop requestLoop,
      EpollEventLoop backgroundLoop) {
    this.nodeId = nodeId;
    this.secret = secret;
    this.tls = tls;
    this.metadataLoop = metadataLoop;
    for (EpollEventLoop loop : workerLoops) {
      networks.add(new TcpNetwork(this, networks.size(), loop));
    }
    metadataNetwork = new TcpNetwork(this, METADATA_CHANNEL, metadataLoop);
    lanes =
        List.of(
            new Lane(this, METADATA_LANE, metadataLoop),
            new Lane(this, REQUEST_LANE, requestLoop),
            new Lane(this, BACKGROUND_LANE, backgroundLoop));
  }

  public Network getWorkerNetwork(int workerIndex) {
    return networks.get(workerIndex);
  }

  public ClusterFence getClusterFence() {
    return clusterFence;
  }

  public Network getMetadataNetwork() {
    return metadataNetwork;
  }

  /**
   * Replaces the peer addresses, by node id. Host names are resolved for each connection attempt. A
   * node without an address can still connect to this one and receive replies.
   */
  public void setAddresses(Map<Integer, InetSocketAddress> addresses) {
    this.addresses = Map.copyOf(addresses);
  }

  /**
   * Binds {@code address} and accepts connections. Blocks, so call it outside the event loops. A
   * channel refuses connections until it has a listener.
   *
   * @return the bound address
   */
  public InetSocketAddress listen(InetSocketAddress address) throws IOException {
    ChannelFuture binding =
        new ServerBootstrap()
            .group(metadataLoop.getNettyLoop())
            .channel(EpollServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childHandler(
                new ChannelInitializer<Channel>() {
                  @Override
                  protected void initChannel(Channel socket) {
                    configureSocket(socket);
                    if (tls != null) {
                      tls.addServerHandler(socket);
                    }
                    socket.pipeline().addLast(new ServerHandshake(TcpTransport.this));
                  }
                })
            .bind(address)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new IOException(
          "cannot listen for other nodes on " + address + ": " + binding.cause().getMessage(),
          binding.cause());
    }
    return (InetSocketAddress) binding.channel().localAddress();
  }

  static void configureSocket(Channel socket) {
    socket.config().setOption(ChannelOption.TCP_NODELAY, true);
    // Closing discards unsent bytes, instead of delivering them when a partition heals.
    socket.config().setOption(ChannelOption.SO_LINGER, 0);
    socket
        .config()
        .setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator(32 << 10, 32 << 10, 1 << 20))
        .setWriteBufferWaterMark(
            new WriteBufferWaterMark(Peer.MAX_QUEUED_BYTES, Peer.MAX_QUEUED_BYTES));
  }

  int getNodeId() {
    return nodeId;
  }

  String getSecret() {
    return secret;
  }

  @Nullable MutualTls findTls() {
    return tls;
  }

  Lane getLane(int laneIndex) {
    return lanes.get(laneIndex);
  }

  /** Returns the channels that send on {@code lane}. */
  List<TcpNetwork> listNetworks(Lane lane) {
    return lane.index == METADATA_LANE ? List.of(metadataNetwork) : networks;
  }

  Lane selectLane(int channelIndex, WorkClass workClass) {
    if (channelIndex == METADATA_CHANNEL) {
      return lanes.get(METADATA_LANE);
    }
    boolean isBackground = workClass == WorkClass.CATCH_UP || workClass == WorkClass.MAINTENANCE;
    return lanes.get(isBackground ? BACKGROUND_LANE : REQUEST_LANE);
  }

  long countSocketWrites() {
    return lanes.stream().mapToLong(Lane::countSocketWrites).sum();
  }

  /** Returns the receiver of the frames of a remote channel. */
  TcpNetwork getNetwork(int channelIndex) {
    return channelIndex == METADATA_CHANNEL
        ? metadataNetwork
        : networks.get(channelIndex % networks.size());
  }

  @Nullable InetSocketAddress findAddress(int peerNodeId) {
    return addresses.get(peerNodeId);
  }
}
