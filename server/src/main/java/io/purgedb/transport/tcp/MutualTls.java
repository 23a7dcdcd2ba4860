package io.purgedb.transport.tcp;

import io.netty.channel.Channel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.net.InetSocketAddress;
import java.util.function.Supplier;
import org.apache.hc.client5.http.ssl.DefaultHostnameVerifier;

/** Encrypts the connections between nodes. The {@link Handshake} then runs inside TLS. */
public record MutualTls(Supplier<SslContext> serverContext, Supplier<SslContext> clientContext) {
  /** A connection is closed because its peer is silent, so closing must not wait for that peer. */
  private static final long CLOSE_NOTIFY_TIMEOUT_MILLIS = 1;

  void addServerHandler(Channel socket) {
    addHandler(socket, serverContext.get().newHandler(socket.alloc()));
  }

  /** The peer's certificate must name the host of {@code address}. */
  void addClientHandler(Channel socket, InetSocketAddress address) {
    addHandler(
        socket,
        clientContext.get().newHandler(socket.alloc(), address.getHostString(), address.getPort()));
  }

  /**
   * Returns whether the peer's certificate names {@code host}. TLS itself checks that only for a
   * server.
   */
  static boolean matchesPeerHost(Channel socket, String host) {
    // A closed socket has no handlers.
    SslHandler handler = socket.pipeline().get(SslHandler.class);
    return handler != null
        && new DefaultHostnameVerifier().verify(host, handler.engine().getSession());
  }

  private static void addHandler(Channel socket, SslHandler handler) {
    handler.setCloseNotifyFlushTimeoutMillis(CLOSE_NOTIFY_TIMEOUT_MILLIS);
    // The handshake by the cluster secret has a timeout that includes this one.
    handler.setHandshakeTimeoutMillis(0);
    socket.pipeline().addFirst(handler);
  }
}
