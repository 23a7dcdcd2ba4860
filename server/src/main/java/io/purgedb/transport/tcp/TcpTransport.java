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
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The listening port, peer addresses and channels of one node. Closing the event loops closes its
 * sockets.
 */
public final class TcpTransport {

  static final int METADATA_CHANNEL = 255;
  private static final int METADATA_LANE = 0;
  private static final int REQUEST_LANE = 1;
  private static final int BACKGROUND_LANE = 2;
  private static final int FIRST_WORKER_LANE = 3;
  static final int LANE_COUNT = FIRST_WORKER_LANE + METADATA_CHANNEL;

  /**
   * Up to this cluster size, one worker has enough messages for each peer to batch them, so it uses
   * its own connections and saves two thread handoffs. See journal/transport.md.
   */
  static final int MAX_UNSHARED_NODE_COUNT = 4;

  private final int nodeId;
  private final List<String> secrets;
  private final ClusterFence clusterFence = new ClusterFence();
  private final @Nullable MutualTls tls;
  private final EpollEventLoop metadataLoop;

  private final TcpNetwork metadataNetwork;
  private final List<TcpNetwork> networks = new ArrayList<>();

  private final Map<Integer, Lane> lanesByIndex = new ConcurrentHashMap<>();

  private final PeerAddresses peerAddresses = new PeerAddresses();
  private volatile boolean isLargeCluster;
  private volatile boolean sharesConnections = true;

  public TcpTransport(
      int nodeId,
      List<String> secrets,
      @Nullable MutualTls tls,
      List<EpollEventLoop> workerLoops,
      EpollEventLoop metadataLoop,
      EpollEventLoop requestLoop,
      EpollEventLoop backgroundLoop) {
    this.nodeId = nodeId;
    this.secrets = secrets;
    this.tls = tls;
    this.metadataLoop = metadataLoop;
    for (EpollEventLoop loop : workerLoops) {
      networks.add(new TcpNetwork(this, networks.size(), loop));
    }
    metadataNetwork = new TcpNetwork(this, METADATA_CHANNEL, metadataLoop);
    lanesByIndex.put(METADATA_LANE, new Lane(this, METADATA_LANE, metadataLoop));
    lanesByIndex.put(REQUEST_LANE, new Lane(this, REQUEST_LANE, requestLoop));
    lanesByIndex.put(BACKGROUND_LANE, new Lane(this, BACKGROUND_LANE, backgroundLoop));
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
   * Replaces the peer addresses, by node id. Host names are resolved for each connection attempt.
   * Without TLS, a node without an address can still connect to this one and receive replies.
   */
  public void setAddresses(Map<Integer, InetSocketAddress> addresses) {
    peerAddresses.setAddresses(addresses);
    isLargeCluster = addresses.size() > MAX_UNSHARED_NODE_COUNT;
  }

  /** Sets whether the workers of a large cluster send on shared lanes. All lanes still receive. */
  public void setSharesConnections(boolean sharesConnections) {
    this.sharesConnections = sharesConnections;
  }

  /**
   * Lets removed nodes connect with TLS, so that they learn of their removal and erase their
   * copies.
   */
  public void setRemovedHosts(Map<Integer, String> hostsByNodeId) {
    peerAddresses.setRemovedHosts(hostsByNodeId);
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

  /** Returns the secret that this node proves, and then those that it only accepts. */
  List<String> getSecrets() {
    return secrets;
  }

  @Nullable MutualTls findTls() {
    return tls;
  }

  /** A worker's lane is created on first use, which may be by a peer with more workers. */
  Lane getLane(int laneIndex) {
    return lanesByIndex.computeIfAbsent(
        laneIndex, _ -> new Lane(this, laneIndex, getNetwork(laneIndex - FIRST_WORKER_LANE).loop));
  }

  /** A node without an address gets the workers' replies on any lane that its workers opened. */
  @Nullable Peer findPeer(int laneIndex, int peerNodeId) {
    Peer peer = getLane(laneIndex).findPeer(peerNodeId);
    for (Lane lane : lanesByIndex.values()) {
      if (peer == null && laneIndex != METADATA_LANE && lane.index != METADATA_LANE) {
        peer = lane.findPeer(peerNodeId);
      }
    }
    return peer;
  }

  /** Returns the channels that send on {@code lane}. */
  List<TcpNetwork> listNetworks(Lane lane) {
    return lane.index == METADATA_LANE ? List.of(metadataNetwork) : networks;
  }

  int selectLaneIndex(int channelIndex, WorkClass workClass, boolean isLarge) {
    if (channelIndex == METADATA_CHANNEL) {
      return METADATA_LANE;
    }
    if (isLarge || workClass == WorkClass.CATCH_UP || workClass == WorkClass.MAINTENANCE) {
      return BACKGROUND_LANE;
    }
    return isLargeCluster && sharesConnections ? REQUEST_LANE : FIRST_WORKER_LANE + channelIndex;
  }

  long countSocketWrites() {
    return lanesByIndex.values().stream().mapToLong(Lane::countSocketWrites).sum();
  }

  /** Returns the receiver of the frames of a remote channel. */
  TcpNetwork getNetwork(int channelIndex) {
    return channelIndex == METADATA_CHANNEL
        ? metadataNetwork
        : networks.get(channelIndex % networks.size());
  }

  @Nullable InetSocketAddress findAddress(int peerNodeId) {
    return peerAddresses.findAddress(peerNodeId);
  }

  PeerAddresses getPeerAddresses() {
    return peerAddresses;
  }
}
