package io.purgedb.transport.tcp;

import io.netty.channel.Channel;
import io.netty.handler.codec.DecoderException;
import java.net.InetSocketAddress;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The addresses of the other nodes, which their client certificates must name. Thread-safe. */
final class PeerAddresses {
  private volatile Map<Integer, InetSocketAddress> addresses = Map.of();
  private volatile Map<Integer, String> removedHosts = Map.of();

  @Nullable InetSocketAddress findAddress(int nodeId) {
    return addresses.get(nodeId);
  }

  void setAddresses(Map<Integer, InetSocketAddress> newAddresses) {
    addresses = Map.copyOf(newAddresses);
  }

  void setRemovedHosts(Map<Integer, String> hostsByNodeId) {
    removedHosts = Map.copyOf(hostsByNodeId);
  }

  /**
   * Throws unless the host of {@code nodeId} is known and the certificate of {@code socket} names
   * it.
   */
  void verifyCertificate(Channel socket, int nodeId) {
    InetSocketAddress address = findAddress(nodeId);
    String host = address != null ? address.getHostString() : removedHosts.get(nodeId);
    if (host == null) {
      throw new DecoderException("the host of node " + nodeId + " is unknown");
    }
    if (!MutualTls.matchesPeerHost(socket, host)) {
      throw new DecoderException(
          "the certificate of node %d does not name %s".formatted(nodeId, host));
    }
  }
}
