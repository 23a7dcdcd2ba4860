package io.purgedb.transport.tcp;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.channel.Channel;
import io.netty.handler.codec.DecoderException;
import io.purgedb.model.FeatureLevels;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * Separates nodes that share a secret but whose data directories belong to different clusters.
 * Their database ids collide, so they would merge each other's documents. It also holds the feature
 * levels, of which a peer must support one. Thread-safe.
 */
public final class ClusterFence {
  /** The sockets that were admitted before this node knew its cluster. */
  private final Map<Channel, Long> remoteHashesBySocket = new ConcurrentHashMap<>();

  /** The sockets of nodes that cannot follow a raise to this release's highest level. */
  private final Map<Channel, FeatureLevels> earlierLevelsBySocket = new ConcurrentHashMap<>();

  private long clusterHash;

  private volatile Supplier<FeatureLevels> featureLevels = () -> FeatureLevels.SUPPORTED;

  ClusterFence() {}

  public void setFeatureLevels(Supplier<FeatureLevels> featureLevels) {
    this.featureLevels = featureLevels;
  }

  FeatureLevels getFeatureLevels() {
    return featureLevels.get();
  }

  /**
   * Closes the connections to nodes that support none of the current levels. A raise checks only
   * the members, and a joining node connects before it is one.
   */
  public void closeOutdatedSockets() {
    earlierLevelsBySocket.forEach(
        (socket, levels) -> {
          if (levels.max() < getFeatureLevels().min()) {
            socket.close();
          }
        });
  }

  /** Sets this node's cluster, and closes the connections to nodes of any other. */
  public synchronized void setClusterId(String clusterId) {
    clusterHash = UUID.nameUUIDFromBytes(clusterId.getBytes(UTF_8)).getMostSignificantBits();
    remoteHashesBySocket.forEach(
        (socket, remoteHash) -> {
          if (remoteHash != clusterHash) {
            socket.close();
          }
        });
    remoteHashesBySocket.clear();
  }

  synchronized long getClusterHash() {
    return clusterHash;
  }

  /** Throws if {@code remote} is from another cluster. */
  synchronized void admitSocket(Channel socket, HandshakeMessage remote) {
    if (remote.getLevels().max() < FeatureLevels.SUPPORTED.max()) {
      earlierLevelsBySocket.put(socket, remote.getLevels());
      socket.closeFuture().addListener(_ -> earlierLevelsBySocket.remove(socket));
    }
    long remoteHash = remote.clusterHash();
    if (remoteHash == 0 || remoteHash == clusterHash) {
      return;
    }
    if (clusterHash != 0) {
      throw new DecoderException(
          "the peer's data_directory belongs to another cluster than this node's");
    }
    remoteHashesBySocket.put(socket, remoteHash);
    socket.closeFuture().addListener(_ -> remoteHashesBySocket.remove(socket));
  }
}
