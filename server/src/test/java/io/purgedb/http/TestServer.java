package io.purgedb.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.purgedb.cluster.MetadataService;
import io.purgedb.http.auth.Authenticator;
import io.purgedb.http.auth.PasswordHash;
import io.purgedb.runtime.linux.EpollEventLoop;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;

/** An {@link HttpServer} with one loop on a free loopback port. It closes its clients too. */
public final class TestServer implements AutoCloseable {
  static final String AUTHORIZATION =
      "Basic " + Base64.getEncoder().encodeToString("admin:secret".getBytes(UTF_8));

  private final EpollEventLoop loop = new EpollEventLoop("http-test", Throwable::printStackTrace);
  private final List<TestConnection> connections = new ArrayList<>();
  private final HttpServer server;

  public TestServer(RouteTable routes, MetadataService metadata, HttpLimits limits)
      throws IOException {
    server =
        HttpServer.start(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            List.of(loop.getNettyLoop()),
            routes,
            metadata,
            new Authenticator("admin", PasswordHash.create("secret", 1)),
            limits);
  }

  public TestConnection connect() throws IOException {
    TestConnection connection = new TestConnection(server.getAddress());
    connections.add(connection);
    return connection;
  }

  @Override
  public void close() throws IOException {
    for (TestConnection connection : connections) {
      connection.close();
    }
    server.close();
    loop.close();
  }
}
