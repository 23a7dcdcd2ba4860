package io.purgedb.system.harness;

import io.purgedb.runtime.linux.SharedMemoryMarker;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A cluster of node processes on loopback, started by {@code bin/purgedb dev}. */
public final class TestCluster implements AutoCloseable {
  // Below the ephemeral range, so that no outgoing connection takes the port of a stopped node.
  private static final int MIN_BASE_PORT = 12_000;
  private static final int MAX_BASE_PORT = 13_000;
  private static final int CLUSTER_PORT_OFFSET = 500;

  private final Path directory;
  private final int basePort;
  private final List<TestNode> nodes;
  private final HttpClient client =
      HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .proxy(HttpClient.Builder.NO_PROXY)
          .build();
  private @Nullable Process devProcess;

  private TestCluster(Path directory, int nodeCount) {
    this.directory = directory;
    this.basePort = findBasePort(nodeCount);
    this.nodes =
        IntStream.range(0, nodeCount)
            .mapToObj(
                index -> new TestNode(directory.resolve("node" + index), basePort + index, client))
            .toList();
  }

  /** Starts a cluster in the existing {@code directory}, and waits until every node serves. */
  public static TestCluster startCluster(Path directory, int nodeCount) {
    TestCluster cluster = new TestCluster(directory, nodeCount);
    try {
      cluster.startDev();
      return cluster;
    } catch (RuntimeException | AssertionError failure) {
      cluster.close();
      throw failure;
    }
  }

  /** Runs {@code dev} on this cluster's directory, and waits until every node serves. */
  public void startDev() {
    Path logFile = directory.resolve("dev.log");
    devProcess =
        Launcher.startCommand(
            logFile,
            List.of(
                "dev",
                "--nodes=" + nodes.size(),
                "--data-dir=" + directory,
                "--base-port=" + basePort));
    nodes.forEach(node -> node.attachProcess(devProcess, logFile));
    nodes.forEach(TestNode::waitUntilUp);
  }

  /** Sends SIGTERM to {@code dev} and waits for it to exit. */
  public void stopDev() {
    devProcess.destroy();
    Polling.waitUntil("the exit of dev", devProcess::isAlive, isAlive -> !isAlive);
  }

  /** Restarts killed nodes, resumes paused ones, and waits until every node serves. */
  public void restoreNodes() {
    nodes.forEach(TestNode::restoreProcess);
    nodes.forEach(TestNode::waitUntilUp);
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
    deleteMarkers();
  }

  /** Markers are in shared memory, so deleting the cluster's directory would leave them behind. */
  private void deleteMarkers() {
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path subdirectory : paths.filter(Files::isDirectory).toList()) {
        Files.deleteIfExists(SharedMemoryMarker.getPath(subdirectory));
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static int findBasePort(int nodeCount) {
    return ThreadLocalRandom.current()
        .ints(1_000, MIN_BASE_PORT, MAX_BASE_PORT)
        .filter(
            basePort ->
                IntStream.range(basePort, basePort + nodeCount)
                    .allMatch(port -> isPortFree(port) && isPortFree(port + CLUSTER_PORT_OFFSET)))
        .findFirst()
        .orElseThrow(() -> new AssertionError("no free ports for " + nodeCount + " nodes"));
  }

  private static boolean isPortFree(int port) {
    try (ServerSocket _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
