package io.purgedb.system.harness;

import static java.util.Objects.requireNonNull;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.dataformat.yaml.YAMLMapper;

/**
 * A cluster of node processes on loopback, on the 1,000 ports from {@code PURGEDB_TEST_MIN_PORT}.
 */
public final class TestCluster implements AutoCloseable {
  // Below the ephemeral range, so that no outgoing connection takes the port of a stopped node.
  private static final int MIN_PORT =
      Integer.parseInt(System.getenv().getOrDefault("PURGEDB_TEST_MIN_PORT", "12000"));
  private static final int CLUSTER_PORT_OFFSET = 500;

  private final Path directory;
  private final int basePort;
  private final List<TestNode> nodes = new ArrayList<>();

  /** The number of nodes, spare ones included, that have reserved ports. */
  private final int capacity;

  private final int clusterPortOffset;

  private final HttpClient client = HttpEndpoint.createClient();
  private @Nullable Process devProcess;
  private @Nullable ProxyNetwork network;
  private @Nullable ClusterOptions options;

  private TestCluster(Path directory, int nodeCount, int capacity, int clusterPortOffset) {
    this.directory = directory;
    this.capacity = capacity;
    this.clusterPortOffset = clusterPortOffset;
    this.basePort = reserveBasePort(capacity, clusterPortOffset);
    IntStream.range(0, nodeCount).forEach(_ -> addSpareNode());
  }

  /** Appends a node that has a directory name and ports, but no files and no process yet. */
  public TestNode addSpareNode() {
    int index = nodes.size();
    if (index == capacity) {
      throw new IllegalStateException("the cluster has ports for only " + capacity + " nodes");
    }
    nodes.add(new TestNode(directory.resolve("node" + index), basePort + index, client));
    return nodes.getLast();
  }

  /** Starts a cluster in the existing {@code directory}, and waits until every node serves. */
  public static TestCluster startCluster(Path directory, int nodeCount) {
    return startCluster(
        new TestCluster(directory, nodeCount, nodeCount, CLUSTER_PORT_OFFSET),
        TestCluster::startDev);
  }

  /** Like the other overload, with given settings and with the traffic between nodes proxied. */
  public static TestCluster startCluster(Path directory, ClusterOptions options) {
    return startCluster(directory, options, 0);
  }

  /** Also reserves the ports for {@code spareNodeCount} calls of {@link #addSpareNode}. */
  public static TestCluster startCluster(
      Path directory, ClusterOptions options, int spareNodeCount) {
    return startCluster(directory, options, spareNodeCount, Launcher.getCheckout());
  }

  /** As the other overload, for nodes that first run the checkout or release in {@code home}. */
  public static TestCluster startCluster(
      Path directory, ClusterOptions options, int spareNodeCount, Path home) {
    int capacity = options.nodeCount() + spareNodeCount;
    return startCluster(
        new TestCluster(directory, options.nodeCount(), capacity, capacity),
        cluster -> cluster.startServers(options, home));
  }

  /** Starts a cluster with the same {@link ClusterOptions} in the subdirectory {@code name}. */
  public TestCluster startSecondCluster(String name) {
    return startCluster(directory.resolve(name), requireNonNull(options));
  }

  private static TestCluster startCluster(TestCluster cluster, Consumer<TestCluster> starter) {
    try {
      starter.accept(cluster);
      return cluster;
    } catch (RuntimeException | AssertionError failure) {
      cluster.close();
      throw failure;
    }
  }

  private void startServers(ClusterOptions options, Path home) {
    this.options = options;
    network =
        new ProxyNetwork(
            IntStream.range(0, nodes.size()).mapToObj(this::getListenAddress).toList());
    options.writeNodeFiles(nodes, network);
    if (hasLoopDisks()) {
      nodes.forEach(node -> node.getLoopDisk().createFileSystem());
    }
    nodes.forEach(node -> node.startProcess(home));
    nodes.forEach(TestNode::waitUntilUp);
  }

  private boolean hasLoopDisks() {
    return options != null && options.hasLoopDisks();
  }

  /**
   * Starts a spare node, and returns its element for {@code POST /_cluster/nodes}. The nodes at
   * {@code memberIndexes} get a {@code node.yaml} that lists it.
   */
  public JsonNode startSpareNode(List<Integer> memberIndexes) {
    int nodeIndex = nodes.size();
    TestNode node = addSpareNode();
    getNetwork().addNode(getListenAddress(nodeIndex));
    requireNonNull(options)
        .writeNodeFiles(
            YAMLMapper.shared().readTree(getNode(0).getDirectory().resolve("node.yaml")),
            nodes,
            Stream.concat(memberIndexes.stream(), Stream.of(nodeIndex)).toList(),
            getNetwork());
    if (hasLoopDisks()) {
      node.getLoopDisk().createFileSystem();
    }
    node.startProcess();
    return ClusterOptions.describeNode(nodeIndex, getNetwork().startSharedProxy(nodeIndex));
  }

  private InetSocketAddress getListenAddress(int nodeIndex) {
    return new InetSocketAddress(
        InetAddress.ofLiteral("127.0.0.1"), basePort + clusterPortOffset + nodeIndex);
  }

  /** Returns the network of a cluster that was started with {@link ClusterOptions}. */
  public ProxyNetwork getNetwork() {
    return requireNonNull(network, "the cluster was started without ClusterOptions");
  }

  public Path getDirectory() {
    return directory;
  }

  /** Runs {@code dev} on this cluster's directory, and waits until every node serves. */
  public void startDev() {
    Path logFile = directory.resolve("dev.log");
    Process process =
        Launcher.startCommand(
            logFile,
            List.of(
                "dev",
                "--nodes=" + nodes.size(),
                "--data-dir=" + directory,
                "--base-port=" + basePort));
    devProcess = process;
    nodes.forEach(node -> node.attachProcess(process, logFile));
    nodes.forEach(TestNode::waitUntilUp);
  }

  /** Sends SIGTERM to {@code dev} and waits for it to exit. */
  public void stopDev() {
    Process process = requireNonNull(devProcess, "dev was not started");
    process.destroy();
    Polling.waitUntil("the exit of dev", process::isAlive, isAlive -> !isAlive);
  }

  /** Restarts killed nodes, resumes paused ones, and waits until every node serves. */
  public void restoreNodes() {
    nodes.forEach(TestNode::restoreProcess);
    nodes.forEach(TestNode::waitUntilUp);
  }

  public List<HttpEndpoint> getEndpoints() {
    return nodes.stream().map(TestNode::getEndpoint).toList();
  }

  public List<TestNode> getNodes() {
    return nodes;
  }

  /** Returns the node at {@code index} modulo the node count. */
  public TestNode getNode(int index) {
    return nodes.get(index % nodes.size());
  }

  @Override
  public void close() {
    nodes.stream().filter(TestNode::isRunning).forEach(TestNode::killProcess);
    if (devProcess != null) {
      stopDev();
    }
    client.shutdownNow();
    if (network != null) {
      network.close();
    }
    if (hasLoopDisks()) {
      nodes.forEach(node -> node.getLoopDisk().unmountFileSystem());
    }
    // Markers are in shared memory, so deleting the cluster's directory would leave them behind.
    nodes.forEach(node -> node.getFiles().deleteMarkers());
    listPorts(basePort, capacity, clusterPortOffset).forEach(PortReservations::releasePort);
  }

  /** Reserves {@code capacity} ports from the result, and as many at {@code clusterPortOffset}. */
  public static int reserveBasePort(int capacity, int clusterPortOffset) {
    return ThreadLocalRandom.current()
        .ints(1_000, MIN_PORT, MIN_PORT + CLUSTER_PORT_OFFSET - 2 * capacity)
        .filter(
            first ->
                PortReservations.tryReservePorts(
                    listPorts(first, capacity, clusterPortOffset).toArray()))
        .findFirst()
        .orElseThrow(() -> new AssertionError("no free ports for " + capacity + " nodes"));
  }

  private static IntStream listPorts(int firstPort, int capacity, int clusterPortOffset) {
    return IntStream.range(firstPort, firstPort + capacity)
        .flatMap(port -> IntStream.of(port, port + clusterPortOffset));
  }
}
