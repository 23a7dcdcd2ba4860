package io.purgedb.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.purgedb.cluster.MetadataService;
import io.purgedb.cluster.load.ClusterLoad;
import io.purgedb.http.auth.Authenticator;
import io.purgedb.http.auth.HashQueue;
import io.purgedb.http.auth.SessionCookies;
import io.purgedb.http.auth.UserDirectory;
import io.purgedb.http.document.InMemoryDocumentService;
import io.purgedb.runtime.linux.EpollEventLoop;
import io.purgedb.runtime.memory.MemoryBudget;
import io.purgedb.runtime.scheduler.CpuBudget;
import io.purgedb.runtime.scheduler.RunningQueries;
import io.purgedb.users.Account;
import io.purgedb.users.PasswordHash;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/** An {@link HttpServer} with one loop on a free loopback port. It closes its clients too. */
public final class TestServer implements AutoCloseable {
  static final String AUTHORIZATION =
      "Basic " + Base64.getEncoder().encodeToString("admin:secret".getBytes(UTF_8));

  public final MemoryBudget memoryBudget = new MemoryBudget(256 << 20);
  public final CpuBudget cpuBudget = CpuBudget.createForProcess();
  private final EpollEventLoop loop =
      new EpollEventLoop("http-test", Throwable::printStackTrace, memoryBudget, cpuBudget);
  private final List<TestConnection> connections = new ArrayList<>();
  private final HttpServer server;

  /** The clock of {@link #runningQueries}, which only the test advances. */
  final AtomicLong queryNanos = new AtomicLong();

  final AtomicBoolean needsHeadroom = new AtomicBoolean();
  final RunningQueries runningQueries = new RunningQueries(queryNanos::get, 0);

  public TestServer(RouteTable routes, MetadataService metadata, HttpLimits limits)
      throws IOException {
    Authenticator authenticator =
        new Authenticator(
            List.of(Account.createServerAdmin("admin", PasswordHash.create("secret", 1))),
            null,
            new UserDirectory(metadata, new InMemoryDocumentService(), System::nanoTime),
            new SessionCookies(List.of("secret"), false, false, InstantSource.system()),
            new HashQueue(CpuBudget.createForProcess()));
    server =
        HttpServer.start(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            List.of(HttpLoops.create(loop, true, needsHeadroom::get)),
            new Authorizer(routes, authenticator, metadata, Set.of()),
            null,
            limits,
            runningQueries);
  }

  public TestConnection connect() throws IOException {
    TestConnection connection = new TestConnection(server.getAddress());
    connections.add(connection);
    return connection;
  }

  void applyLoad(ClusterLoad load) {
    server.applyLoad(load);
  }

  int getPort() {
    return server.getAddress().getPort();
  }

  /** Stops the server while its clients stay connected. */
  void stopServer() {
    server.close();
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
