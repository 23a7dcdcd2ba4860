package io.purgedb.node;

import io.purgedb.cluster.MetadataService;
import io.purgedb.coordinator.DocumentCoordinator;
import io.purgedb.coordinator.admin.AdminService;
import io.purgedb.coordinator.query.QueryService;
import io.purgedb.http.HttpLimits;
import io.purgedb.http.HttpServer;
import io.purgedb.http.RouteTable;
import io.purgedb.http.ServerRoutes;
import io.purgedb.http.admin.AdminRoutes;
import io.purgedb.http.auth.Authenticator;
import io.purgedb.http.auth.PasswordHash;
import io.purgedb.http.document.DocumentRoutes;
import io.purgedb.http.query.CompatibilityRoutes;
import io.purgedb.http.query.QueryRoutes;
import io.purgedb.runtime.linux.EpollEventLoop;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Wires the coordinators and the HTTP routes on top of a node's workers. */
final class HttpApi {
  private HttpApi() {}

  static HttpServer start(
      InetSocketAddress address,
      NodeConfig config,
      MetadataService metadata,
      List<EpollEventLoop> loops,
      List<Worker> workers)
      throws IOException {
    DocumentCoordinator documents =
        new DocumentCoordinator(
            workers.stream().map(Worker::getReplication).toList(), config.tuning().writeRouting());
    QueryService queries =
        new QueryService(
            workers.stream().map(Worker::getQueryWorker).toList(), documents, metadata);
    RouteTable routes = new RouteTable();
    new ServerRoutes(metadata, () -> findUnavailabilityReason(workers)).addTo(routes);
    new DocumentRoutes(queries.getDocumentService()).addTo(routes);
    new CompatibilityRoutes(metadata, queries).addTo(routes);
    new QueryRoutes(queries).addTo(routes);
    AdminService admin =
        new AdminService(workers.stream().map(Worker::getAdminWorker).toList(), metadata);
    new AdminRoutes(admin).addTo(routes);
    return HttpServer.start(
        address,
        loops.stream().map(EpollEventLoop::getNettyLoop).toList(),
        routes,
        metadata,
        new Authenticator(config.admin().user(), PasswordHash.parse(config.admin().passwordHash())),
        HttpLimits.DEFAULT);
  }

  private static CompletableFuture<Optional<String>> findUnavailabilityReason(
      List<Worker> workers) {
    CompletableFuture<Optional<String>> reason =
        CompletableFuture.completedFuture(Optional.empty());
    for (Worker worker : workers) {
      reason =
          reason.thenApplyAsync(
              found -> found.or(worker::findUnavailabilityReason), worker.getLoop());
    }
    return reason;
  }
}
