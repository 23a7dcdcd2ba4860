package io.purgedb.transport.tcp;

import io.netty.channel.Channel;
import io.netty.handler.codec.DecoderException;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The addresses of the other nodes, which their client certificates must name. Thread-safe. */
final class PeerAddresses {
  /** The accepted TLS sockets of nodes that have no address yet. */
  private final Map<Channel, Integer> nodeIdsByUnverifiedSocket = new ConcurrentHashMap<>();

  private volatile Map<Integer, InetSocketAddress> addresses = Map.of();

  @Nullable InetSocketAddress findAddress(int nodeId) {
    return addresses.get(nodeId);
  }

  /** Closes each unverified socket whose certificate does not name its node's new address. */
  synchronized void setAddresses(Map<Integer, InetSocketAddress> newAddresses) {
    addresses = Map.copyOf(newAddresses);
    nodeIdsByUnverifiedSocket.forEach(
        (socket, nodeId) -> {
          InetSocketAddress address = findAddress(nodeId);
          if (address != null) {
            nodeIdsByUnverifiedSocket.remove(socket);
            if (!MutualTls.matchesPeerHost(socket, address)) {
              socket.close();
            }
          }
        });
  }

  /** Throws if the certificate of {@code socket} does not name the host of {@code nodeId}. */
  synchronized void verifyCertificate(Channel socket, int nodeId) {
    InetSocketAddress address = findAddress(nodeId);
    if (address == null) {
      nodeIdsByUnverifiedSocket.put(socket, nodeId);
      socket.closeFuture().addListener(_ -> nodeIdsByUnverifiedSocket.remove(socket));
    } else if (!MutualTls.matchesPeerHost(socket, address)) {
      throw new DecoderException(
          "the certificate of node %d does not name %s".formatted(nodeId, address.getHostString()));
    }
  }
}
