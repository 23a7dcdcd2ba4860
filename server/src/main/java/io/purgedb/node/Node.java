package io.purgedb.node;

import io.purgedb.accesslog.AccessLogFiles;
import io.purgedb.accesslog.AccessLogWriter;
import io.purgedb.cluster.ClusterMetadata;
import io.purgedb.cluster.ClusterSettings;
import io.purgedb.cluster.FormerDisks;
import io.purgedb.cluster.MetadataService;
import io.purgedb.cluster.NodeInfo;
import io.purgedb.cluster.RaftMetadataService;
import io.purgedb.cluster.load.LoadMonitor;
import io.purgedb.cluster.load.WorkerProbe;
import io.purgedb.cluster.raft.StateFileReserve;
import io.purgedb.http.HttpServer;
import io.purgedb.http.Route;
import io.purgedb.http.WeightAgent;
import io.purgedb.metrics.MachineMetrics;
import io.purgedb.model.FeatureLevels;
import io.purgedb.node.NodeConfig.Listen;
import io.purgedb.replication.copy.WitnessDirectory;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.encryption.DirectoryEncryption;
import io.purgedb.runtime.io.FileSystem;
import io.purgedb.runtime.linux.EpollEventLoop;
import io.purgedb.runtime.linux.LinuxFileSystem;
import io.purgedb.runtime.linux.Mount;
import io.purgedb.runtime.linux.SharedMemoryMarker;
import io.purgedb.runtime.memory.MemoryBudget;
import io.purgedb.runtime.scheduler.CpuBudget;
import io.purgedb.standby.PeerCluster;
import io.purgedb.transport.Rpc;
import io.purgedb.transport.tcp.TcpTransport;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.AccessMode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.SecureRandom;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A running node: its data directory, event loops, transport, metadata service, workers and HTTP
 * server. They start in that order and stop in reverse.
 */
public final class Node implements AutoCloseable {
  /** The users of the metadata loop, which register their methods before its first message. */
  private record MetadataParts(RaftMetadataService service, LoadMonitor loadMonitor) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(Node.class);

  /** Everything acknowledged is already durable, so a timeout only lengthens the next start. */
  private static final long WORKER_CLOSE_TIMEOUT_SECONDS = 5;

  private final NodeConfig config;
  private final Consumer<Throwable> haltHandler;

  private final Deque<AutoCloseable> startedParts = new ArrayDeque<>();
  private final MemoryBudget memoryBudget;
  private final CpuBudget cpuBudget = CpuBudget.createForProcess();
  private List<Route> routes = List.of();

  private Node(NodeConfig config, Consumer<Throwable> haltHandler) {
    this.config = config;
    this.memoryBudget = HeapMonitor.createForProcess(config.cluster().workerCount()).getBudget();
    this.haltHandler = haltHandler;
  }

  /**
   * Starts a node, and returns once it listens for clients. It waits at most a second for other
   * nodes.
   *
   * @param baseDirectory the directory that relative paths in {@code config} start at
   * @param haltHandler ends the process after a defect; called on any thread
   * @param isWarmingUp whether the health check should fail although the node serves
   */
  public static Node start(
      NodeConfig config,
      Path baseDirectory,
      Consumer<Throwable> haltHandler,
      BooleanSupplier isWarmingUp)
      throws IOException {
    Node node = new Node(config, haltHandler);
    try {
      node.startParts(baseDirectory, isWarmingUp);
      return node;
    } catch (IOException | RuntimeException failure) {
      node.stopParts();
      throw failure;
    }
  }

  @Override
  public synchronized void close() {
    stopParts();
    LOGGER.info("node {} stopped", config.nodeId());
  }

  List<Route> getRoutes() {
    return routes;
  }

  private void stopParts() {
    while (!startedParts.isEmpty()) {
      try {
        startedParts.pop().close();
      } catch (Exception failure) {
        LOGGER.warn("a part of node {} did not stop cleanly", config.nodeId(), failure);
      }
    }
  }

  private void startParts(Path baseDirectory, BooleanSupplier isWarmingUp) throws IOException {
    int workerCount = config.cluster().workerCount();
    CertificateReloader tls = new CertificateReloader(config, baseDirectory);
    PeerCluster peerCluster = HttpPeerCluster.createForNode(config, baseDirectory);
    startedParts.push(tls);
    NodeEncryption encryption = new NodeEncryption(config, baseDirectory);
    DataDirectory directory =
        DataDirectory.open(
            new LinuxFileSystem(),
            baseDirectory.resolve(config.dataDirectory()),
            config.nodeId(),
            workerCount);
    startedParts.push(directory);
    LinuxFileSystem fileSystem = new LinuxFileSystem(directory.getPath(), lockMarkerDirectory());
    WitnessDirectory witnessDirectory =
        new WitnessDirectory(
            fileSystem,
            createWitnessDirectory(fileSystem, baseDirectory, directory.getPath()),
            directory.getMetadataDirectory());
    writePidFile(baseDirectory.resolve(config.pidFile()));

    EpollEventLoop metadataLoop = startLoop("metadata");
    List<EpollEventLoop> workerLoops = new ArrayList<>();
    for (int workerIndex = 0; workerIndex < workerCount; workerIndex++) {
      workerLoops.add(startLoop("worker" + workerIndex));
    }
    TcpTransport transport =
        new TcpTransport(
            config.nodeId(),
            config.cluster().listSecrets(),
            tls.findClusterContexts(),
            workerLoops,
            metadataLoop,
            startLoop("network"),
            startLoop("background-network"));
    transport.listen(resolveAddress(config.cluster().listen()));
    MetadataParts metadataParts =
        startMetadataService(metadataLoop, transport, fileSystem, encryption.getRoot(), directory);
    RaftMetadataService metadata = metadataParts.service();
    LoadMonitor loadMonitor = metadataParts.loadMonitor();
    // A removed or lost node must learn that before its copies take part in any quorum.
    waitForResult(metadata.awaitFirstPolls());
    List<Worker> workers =
        startWorkers(
            workerLoops, transport, metadata, fileSystem, encryption, directory, witnessDirectory);

    AccessLogWriter accessLog =
        new AccessLogWriter(
            new AccessLogFiles(
                new LinuxFileSystem(),
                encryption.getRoot(),
                directory.getPath().resolve("access-log")),
            InstantSource.system());
    startedParts.push(accessLog);
    encryption.startMaintenance(workers, accessLog);
    startedParts.push(encryption);
    HttpServer httpServer =
        HttpApi.start(
            resolveAddress(config.http()),
            tls.findHttpContext(),
            config,
            directory.getPath(),
            peerCluster,
            accessLog,
            metadata,
            loadMonitor,
            workerLoops,
            workers,
            new MachineMetrics(fileSystem.getStatistics(), tls::getExpiryTimes),
            isWarmingUp);
    startedParts.push(httpServer);
    routes = httpServer.getRoutes();
    startSteering(metadataLoop, loadMonitor, workers, httpServer, isWarmingUp);
    metadataLoop.execute(
        new DecommissionMonitor(metadataLoop, config.nodeId(), metadata, workers)::scheduleCheck);

    LOGGER.info(
        "node {} listens for clients on {}:{}, with {} worker(s)",
        config.nodeId(),
        config.http().host(),
        config.http().port(),
        workerCount);
  }

  private void startSteering(
      EpollEventLoop loop,
      LoadMonitor monitor,
      List<Worker> workers,
      HttpServer httpServer,
      BooleanSupplier isWarmingUp)
      throws IOException {
    monitor.addListener(httpServer::applyLoad);
    workers.forEach(worker -> monitor.addListener(worker.getQueryWorker()::applyLoad));
    monitor.startReports(
        workers.stream()
            .map(
                each ->
                    new WorkerProbe(
                        each.getLoop(),
                        each.getParts().rpc().getQueryQueueMeter(),
                        each.getReplication()::getSyncDelayNanos))
            .toList(),
        httpServer::getConnectionCount,
        isWarmingUp);
    int port = config.tuning().weightPort();
    if (port != 0) {
      InetSocketAddress address = resolveAddress(new Listen(config.http().host(), port));
      startedParts.push(
          WeightAgent.start(address, loop, () -> monitor.getCurrent().getLocalWeight()));
    }
  }

  private Path createWitnessDirectory(FileSystem fileSystem, Path baseDirectory, Path dataDirectory)
      throws IOException {
    Path path = config.resolveWitnessDirectory(baseDirectory);
    try {
      fileSystem.createDirectories(path);
      path.getFileSystem().provider().checkAccess(path, AccessMode.WRITE);
    } catch (IOException failure) {
      throw new ConfigException(
          "witness_directory %s is not writable (%s). Create it for this user, or set another one"
              .formatted(path, failure));
    }
    Mount mount = Mount.findMount(path);
    if (mount.isEphemeral() && !Mount.findMount(dataDirectory).isEphemeral()) {
      throw new ConfigException(
          ("witness_directory %s is on %s, so it would not outlast data_directory. Mount a"
                  + " persistent volume there that is never restored from a snapshot, or set"
                  + " another directory")
              .formatted(path, mount.type()));
    }
    return path;
  }

  private Path lockMarkerDirectory() throws IOException {
    Path markerDirectory = config.computeMarkerDirectory();
    // After an exchange of the two secrets, the markers still have the name of the other one.
    Path formerDirectory =
        SharedMemoryMarker.getNodeDirectory(
            config.cluster().listSecrets().getLast(), config.nodeId());
    boolean isRenamed = !Files.exists(markerDirectory) && Files.exists(formerDirectory);
    Path lockedDirectory = isRenamed ? formerDirectory : markerDirectory;
    SharedMemoryMarker.createNodeDirectory(lockedDirectory);
    startedParts.push(
        DataDirectory.lockDirectory(
            lockedDirectory,
            "another process on this machine has node_id %d and the same cluster.secret"
                .formatted(config.nodeId())));
    if (isRenamed) {
      Files.move(formerDirectory, markerDirectory, StandardCopyOption.ATOMIC_MOVE);
    }
    return markerDirectory;
  }

  private EpollEventLoop startLoop(String name) {
    EpollEventLoop loop = new EpollEventLoop(name, haltHandler, memoryBudget, cpuBudget);
    startedParts.push(loop);
    return loop;
  }

  private MetadataParts startMetadataService(
      EventLoop loop,
      TcpTransport transport,
      FileSystem fileSystem,
      DirectoryEncryption encryption,
      DataDirectory directory)
      throws IOException {
    List<NodeInfo> members =
        config.cluster().nodes().stream()
            .map(node -> new NodeInfo(node.id(), node.zone(), node.host(), node.port(), false))
            .toList();
    transport.setAddresses(collectAddresses(members));
    StateFileReserve.createFile(fileSystem, directory.getMetadataDirectory());
    MetadataParts parts =
        waitForResult(
            callOnLoop(
                loop,
                () -> {
                  RaftMetadataService service =
                      RaftMetadataService.open(
                          loop,
                          transport.getMetadataNetwork(),
                          encryption.wrapFileSystem(fileSystem),
                          directory.getMetadataDirectory(),
                          members,
                          new SecureRandom());
                  encryption.setPermit(() -> service.hasReceivedLevel(FeatureLevels.LEVEL_7));
                  encryption.storeKey();
                  return new MetadataParts(
                      service, new LoadMonitor(loop, service.getRpc(), service::getCurrent));
                }));
    RaftMetadataService metadata = parts.service();
    transport.getClusterFence().setFeatureLevels(metadata.getFeatureLevels()::getLocalLevels);
    metadata.addListener(
        (ClusterMetadata state) -> {
          if (state.version() > 0) {
            transport.getClusterFence().setClusterId(state.clusterId());
            transport.getClusterFence().closeOutdatedSockets();
          }
          // node.yaml takes precedence, so that an operator can change a member's address.
          Map<Integer, InetSocketAddress> addresses = collectAddresses(state.nodes().values());
          addresses.putAll(collectAddresses(members));
          transport.setRemovedHosts(FormerDisks.getRemovedHosts(state));
          transport.setAddresses(addresses);
          transport.setSharesConnections(
              ClusterSettings.read(state).connectionMode()
                  == ClusterSettings.ConnectionMode.SHARED);
        });
    return parts;
  }

  /** Opens the workers concurrently, each on its own loop. */
  private List<Worker> startWorkers(
      List<EpollEventLoop> loops,
      TcpTransport transport,
      MetadataService metadata,
      FileSystem fileSystem,
      NodeEncryption encryption,
      DataDirectory directory,
      WitnessDirectory witnessDirectory)
      throws IOException {
    List<CompletableFuture<Worker>> futures = new ArrayList<>();
    for (EpollEventLoop loop : loops) {
      int workerIndex = futures.size();
      futures.add(
          callOnLoop(
              loop,
              () ->
                  new Worker(
                      loop,
                      fileSystem,
                      encryption.getWorker(workerIndex),
                      transport.getWorkerNetwork(workerIndex),
                      metadata,
                      directory.getWorkerDirectory(workerIndex),
                      witnessDirectory,
                      workerIndex,
                      loops.size(),
                      config
                          .tuning()
                          .createWorkerConfig(config.cluster().workerCount())
                          .withDescriptorShare(config.cluster().workerCount())
                          .withHeapBytes(
                              Runtime.getRuntime().maxMemory() / config.cluster().workerCount()))));
    }
    waitForResult(CompletableFuture.allOf(futures.toArray(CompletableFuture[]::new)));
    List<Worker> workers = futures.stream().map(CompletableFuture::join).toList();
    Rpc.connectWorkers(workers.stream().map(worker -> worker.getParts().rpc()).toList());
    pushStopStep(workers, Worker::close);
    pushStopStep(workers, worker -> worker.getReplication().drainEdits());
    return workers;
  }

  private void pushStopStep(List<Worker> workers, Function<Worker, CompletableFuture<Void>> step) {
    startedParts.push(
        () ->
            CompletableFuture.allOf(
                    workers.stream()
                        .map(
                            worker ->
                                CompletableFuture.completedFuture(worker)
                                    .thenComposeAsync(step, worker.getLoop()))
                        .toArray(CompletableFuture[]::new))
                .get(WORKER_CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS));
  }

  private static Map<Integer, InetSocketAddress> collectAddresses(Iterable<NodeInfo> nodes) {
    Map<Integer, InetSocketAddress> addresses = new HashMap<>();
    for (NodeInfo node : nodes) {
      addresses.put(node.id(), InetSocketAddress.createUnresolved(node.host(), node.port()));
    }
    return addresses;
  }

  private static InetSocketAddress resolveAddress(Listen listen) {
    InetSocketAddress address = new InetSocketAddress(listen.host(), listen.port());
    if (address.isUnresolved()) {
      throw new ConfigException("host " + listen.host() + " does not resolve to an address");
    }
    return address;
  }

  private static void writePidFile(Path file) throws IOException {
    Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
    Files.writeString(temporaryFile, ProcessHandle.current().pid() + "\n");
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
  }

  private static <T> CompletableFuture<T> callOnLoop(EventLoop loop, Callable<T> task) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return task.call();
          } catch (Exception failure) {
            throw new CompletionException(failure);
          }
        },
        loop);
  }

  private static <T> T waitForResult(CompletableFuture<T> future) throws IOException {
    try {
      return future.join();
    } catch (CompletionException failure) {
      if (failure.getCause() instanceof IOException cause) {
        throw cause;
      }
      throw failure;
    }
  }
}
