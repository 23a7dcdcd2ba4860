package io.purgedb.node;

import io.netty.handler.ssl.SslContext;
import io.purgedb.accesslog.AccessLogSearch;
import io.purgedb.accesslog.AccessLogWriter;
import io.purgedb.admin.AdminService;
import io.purgedb.backup.BackupService;
import io.purgedb.cluster.MetadataService;
import io.purgedb.cluster.RaftMetadataService;
import io.purgedb.cluster.load.LoadMonitor;
import io.purgedb.coordinator.attachment.AttachmentService;
import io.purgedb.coordinator.document.DocumentCoordinator;
import io.purgedb.coordinator.document.DocumentService;
import io.purgedb.coordinator.fanout.FanOut;
import io.purgedb.coordinator.feed.PurgeFeed;
import io.purgedb.coordinator.proof.ReceiptKeys;
import io.purgedb.coordinator.query.QueryService;
import io.purgedb.coordinator.query.RuleMatchReader;
import io.purgedb.erasure.ErasureService;
import io.purgedb.erasure.LegalHoldService;
import io.purgedb.erasure.RepeatedWriteDetector;
import io.purgedb.http.AccessRecorder;
import io.purgedb.http.AuditLog;
import io.purgedb.http.Authorizer;
import io.purgedb.http.DatabaseRoutes;
import io.purgedb.http.HttpLoops;
import io.purgedb.http.HttpServer;
import io.purgedb.http.RouteTable;
import io.purgedb.http.ServerRoutes;
import io.purgedb.http.admin.AdminRoutes;
import io.purgedb.http.admin.StatusPageRoutes;
import io.purgedb.http.auth.Authenticator;
import io.purgedb.http.auth.HashQueue;
import io.purgedb.http.auth.SessionCookies;
import io.purgedb.http.auth.TokenVerifier;
import io.purgedb.http.auth.UserDirectory;
import io.purgedb.http.backup.BackupRoutes;
import io.purgedb.http.backup.ShardTaskRoutes;
import io.purgedb.http.backup.StandbyRoutes;
import io.purgedb.http.backup.TaskAuditor;
import io.purgedb.http.device.DeviceRegistry;
import io.purgedb.http.device.DeviceRoutes;
import io.purgedb.http.document.DocumentRoutes;
import io.purgedb.http.erasure.ComplianceRoutes;
import io.purgedb.http.erasure.ErasureFieldRoutes;
import io.purgedb.http.erasure.ErasureRoutes;
import io.purgedb.http.erasure.LegalHoldRoutes;
import io.purgedb.http.erasure.PurgeFeedRoutes;
import io.purgedb.http.erasure.ReceiptExporter;
import io.purgedb.http.erasure.ReceiptKeyRoutes;
import io.purgedb.http.query.CompatibilityRoutes;
import io.purgedb.http.query.QueryRoutes;
import io.purgedb.http.security.AccessLogRoutes;
import io.purgedb.http.security.SecurityRoutes;
import io.purgedb.http.topology.FeatureLevelRoutes;
import io.purgedb.http.topology.SettingsRoutes;
import io.purgedb.http.topology.TopologyRoutes;
import io.purgedb.metrics.MachineMetrics;
import io.purgedb.metrics.MetricsRoute;
import io.purgedb.pipeline.EditPipeline;
import io.purgedb.replication.Replication;
import io.purgedb.repository.task.LocalClusterAccess;
import io.purgedb.repository.task.TaskExecutor;
import io.purgedb.repository.task.TaskService;
import io.purgedb.runtime.linux.BootClock;
import io.purgedb.runtime.linux.EpollEventLoop;
import io.purgedb.runtime.scheduler.CpuBudget;
import io.purgedb.standby.PeerCluster;
import io.purgedb.standby.StandbyService;
import io.purgedb.transfer.Waiter;
import io.purgedb.users.Account;
import io.purgedb.users.PasswordHash;
import io.purgedb.users.UserDeletions;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Wires the coordinators and the HTTP routes on top of a node's workers. */
final class HttpApi {
  private HttpApi() {}

  static HttpServer start(
      InetSocketAddress address,
      @Nullable Supplier<SslContext> tls,
      NodeConfig config,
      Path spoolPath,
      PeerCluster peerCluster,
      AccessLogWriter accessLog,
      RaftMetadataService metadata,
      LoadMonitor loadMonitor,
      List<EpollEventLoop> loops,
      List<Worker> workers,
      MachineMetrics machineMetrics,
      BooleanSupplier isWarmingUp)
      throws IOException {
    DocumentCoordinator coordinator =
        new DocumentCoordinator(
            workers.stream().map(Worker::getReplication).toList(), config.tuning().writeRouting());
    AttachmentService attachments =
        new AttachmentService(coordinator, coordinator, AttachmentService.Sizes.DEFAULT);
    Authenticator authenticator =
        createAuthenticator(config, metadata, coordinator, loops.getFirst().getCpuBudget());
    QueryService queries =
        new QueryService(
            workers.stream().map(Worker::getQueryWorker).toList(), coordinator, metadata);
    EditPipeline pipeline =
        EditPipeline.createForNode(loops.getFirst(), coordinator, queries, attachments);
    RouteTable routes = new RouteTable();
    new ServerRoutes(metadata, () -> findUnavailabilityReason(workers, loadMonitor, isWarmingUp))
        .addTo(routes);
    new DocumentRoutes(pipeline, attachments, spoolPath).addTo(routes);
    new CompatibilityRoutes(metadata, queries).addTo(routes);
    new QueryRoutes(queries, attachments, pipeline, spoolPath).addTo(routes);
    AccessRecorder accessRecorder = new AccessRecorder(accessLog, metadata);
    ErasureService erasures =
        new ErasureService(
            workers.stream().map(Worker::getErasureWorker).toList(),
            coordinator,
            queries,
            accessRecorder::recordOrderMatches);
    DeviceRegistry devices = new DeviceRegistry(queries, pipeline);
    FanOut fanOut = new FanOut(workers.stream().map(Worker::getQueryWorker).toList());
    new DeviceRoutes(devices, queries, new RuleMatchReader(fanOut), pipeline.getDocuments())
        .addTo(routes);
    ReceiptKeys receiptKeys =
        ReceiptKeys.start(
            metadata, config.cluster().secret(), new SecureRandom(), InstantSource.system());
    new ReceiptKeyRoutes(receiptKeys).addTo(routes);
    new ErasureRoutes(
            erasures,
            new ReceiptExporter(devices, receiptKeys, loops.getFirst()),
            new RepeatedWriteDetector(fanOut, loops.getFirst()))
        .addTo(routes);
    new LegalHoldRoutes(new LegalHoldService(loops.getFirst(), metadata, erasures)).addTo(routes);
    new ErasureFieldRoutes(metadata).addTo(routes);
    new ComplianceRoutes(metadata).addTo(routes);
    new PurgeFeedRoutes(new PurgeFeed(workers.stream().map(Worker::getParts).toList()), queries)
        .addTo(routes);
    List<Replication> replications = workers.stream().map(Worker::getReplication).toList();
    BackupService backups =
        new BackupService(
            replications,
            coordinator,
            queries,
            erasures,
            workers.getFirst().getJobRunner(),
            UserDeletions::applyRestoredPurges);

    new DatabaseRoutes(metadata, backups::finishDeletion, backups::prepareRecreation).addTo(routes);

    AdminService admin =
        new AdminService(workers.stream().map(Worker::getAdminWorker).toList(), metadata);

    new AdminRoutes(admin, loadMonitor::getCurrent).addTo(routes);
    new BackupRoutes(backups, metadata, admin).addTo(routes);
    new ShardTaskRoutes(createTaskService(config.nodeId(), workers, backups, accessRecorder))
        .addTo(routes);
    StandbyService standbys =
        new StandbyService(
            backups.getContext(), peerCluster, workers.getFirst().getJobRunner(), config.nodeId());
    new StandbyRoutes(standbys).addTo(routes);
    new TopologyRoutes(metadata, admin::checkLossOfNodes, admin::changeNodes).addTo(routes);
    new SecurityRoutes(metadata, pipeline, authenticator).addTo(routes);
    SettingsRoutes.addTo(routes, metadata);
    FeatureLevelRoutes.addTo(routes, metadata.getFeatureLevels());
    new AccessLogRoutes(
            metadata,
            new AccessLogSearch(
                accessLog.getFiles(), workers.stream().map(Worker::getParts).toList()))
        .addTo(routes);
    StatusPageRoutes.addTo(routes);
    AuditLog.attachTo(routes);
    boolean hasSpareCores = Runtime.getRuntime().availableProcessors() >= 2 * loops.size();
    BooleanSupplier needsHeadroom = () -> isWarmingUp.getAsBoolean() || isDegraded(workers);
    List<HttpLoops> httpLoops =
        loops.stream().map(loop -> HttpLoops.create(loop, hasSpareCores, needsHeadroom)).toList();
    new MetricsRoute(
            admin,
            machineMetrics,
            loadMonitor::getCurrent,
            erasures,
            standbys,
            httpLoops.stream().flatMap(HttpLoops::streamLoops).toList(),
            workers.stream().map(worker -> worker.getParts().rpc()).toList())
        .addTo(routes);
    return HttpServer.start(
        address,
        httpLoops,
        new Authorizer(routes, authenticator, metadata, Set.copyOf(config.security().corsOrigins()))
            .setAccessRecorder(accessRecorder),
        tls,
        config.tuning().httpLimits(),
        admin.getRunningQueries());
  }

  private static Authenticator createAuthenticator(
      NodeConfig config, MetadataService metadata, DocumentService documents, CpuBudget cpuBudget) {
    SecurityConfig security = config.security();
    return new Authenticator(
        config.listAdmins().stream()
            .map(
                admin ->
                    Account.createServerAdmin(
                        admin.user(), PasswordHash.parse(admin.passwordHash())))
            .toList(),
        security.jwt().isEnabled()
            ? new TokenVerifier(
                JwtProcessors.createProcessor(security.jwt()),
                security.jwt().splitRolesClaimPath(),
                InstantSource.system())
            : null,
        new UserDirectory(metadata, documents, BootClock::getNanos),
        new SessionCookies(
            config.cluster().listSecrets(),
            security.httpTls().hasFiles(),
            !security.corsOrigins().isEmpty(),
            InstantSource.system()),
        new HashQueue(cpuBudget));
  }

  private static CompletableFuture<Optional<String>> findUnavailabilityReason(
      List<Worker> workers, LoadMonitor loadMonitor, BooleanSupplier isWarmingUp) {
    // No other node reaches more members, so the balancer must keep this one for the other shards.
    boolean ignoresLostQuorums = loadMonitor.getCurrent().reachesMajority();
    CompletableFuture<Optional<String>> reason =
        CompletableFuture.completedFuture(Optional.empty());
    for (Worker worker : workers) {
      reason =
          reason.thenApplyAsync(
              found -> found.or(() -> worker.findUnavailabilityReason(ignoresLostQuorums)),
              worker.getLoop());
    }
    return reason.thenApply(
        found -> {
          if (found.isPresent()) {
            loadMonitor.recordUnavailability();
            return found;
          }
          return isWarmingUp.getAsBoolean() ? Optional.of("The node is warming up.") : found;
        });
  }

  private static boolean isDegraded(List<Worker> workers) {
    for (Worker worker : workers) {
      if (worker.getReplication().isDegraded()) {
        return true;
      }
    }
    return false;
  }

  private static TaskService createTaskService(
      int nodeId, List<Worker> workers, BackupService backups, AccessRecorder accessRecorder) {
    AtomicInteger taskCount = new AtomicInteger();
    TaskExecutor.AccessFactory accessFactory =
        userName ->
            new LocalClusterAccess(
                backups,
                nodeId,
                workers.get(Math.floorMod(taskCount.getAndIncrement(), workers.size())).getLoop(),
                Waiter.BLOCKING,
                new TaskAuditor(accessRecorder, userName));
    Worker first = workers.getFirst();
    return new TaskService(
        first.getLoop(),
        first.getParts().rpc(),
        backups.getContext().metadata(),
        new TaskExecutor(
            first.getLoop(), accessFactory, workers.size(), Runtime.getRuntime().maxMemory()));
  }
}
