package io.purgedb.cli;

import static io.purgedb.cli.ConnectionOptions.PASSWORD_VARIABLE;
import static io.purgedb.cli.ConnectionOptions.USER_VARIABLE;
import static io.purgedb.cli.ConnectionOptions.findVariable;

import io.purgedb.node.ConfigException;
import io.purgedb.node.HttpClients;
import io.purgedb.node.NodeConfig;
import io.purgedb.node.NodeConfig.Admin;
import io.purgedb.node.NodeConfig.Listen;
import io.purgedb.node.Worker;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs a cluster of child processes on loopback until it receives SIGINT or SIGTERM. */
@Command(
    name = "dev",
    description = "Run a local cluster in the foreground.",
    sortOptions = false,
    footer = {
      "Credentials come from PURGEDB_ADMIN_USER and PURGEDB_ADMIN_PASSWORD, or are generated.",
      "An existing DIR keeps its data, and supplies the settings that are omitted."
    })
final class DevCommand implements Callable<Integer> {

  private static final Duration START_TIMEOUT = Duration.ofMinutes(3);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration POLL_PERIOD = Duration.ofMillis(100);
  private static final int LOG_TAIL_LINE_COUNT = 10;
  private static final int STANDBY_PORT_OFFSET = 100;

  @Option(names = "--nodes", paramLabel = "N", description = "1, or 3 to 500. Default: 3.")
  @Nullable Integer nodeCount;

  @Option(
      names = "--data-dir",
      paramLabel = "DIR",
      description = "Holds node<i>/ for each node. Default: ${DEFAULT-VALUE}.")
  Path rootDirectory = Path.of("dev-cluster");

  @Option(
      names = "--base-port",
      paramLabel = "PORT",
      description =
          "Node i serves HTTP on PORT + i, and other nodes on PORT + 500 + i. Default: 5984.")
  @Nullable Integer basePort;

  @Option(
      names = "--workers",
      paramLabel = "N",
      description = "Event loops per node. Default: derived from the core and node counts.")
  @Nullable Integer workerCount;

  @Option(
      names = "--standby",
      description = "Also run a peer cluster for standbys, in DIR/standby and from PORT + 100.")
  boolean runsStandby;

  @Override
  public Integer call() throws IOException, InterruptedException {
    String launcher = System.getProperty("purgedb.launcher");
    if (launcher == null) {
      throw new ConfigException("dev must be run through bin/purgedb");
    }
    DevDirectory directory = new DevDirectory(rootDirectory.toAbsolutePath());
    String givenPassword = findVariable(PASSWORD_VARIABLE);
    String password = givenPassword == null ? directory.getGeneratedPassword() : givenPassword;
    List<NodeConfig> configs =
        directory.planConfigs(
            new DevDirectory.Options(nodeCount, basePort, workerCount, findVariable(USER_VARIABLE)),
            password);
    DevDirectory peerDirectory =
        new DevDirectory(rootDirectory.toAbsolutePath().resolve("standby"));
    List<NodeConfig> peerConfigs = List.of();
    if (runsStandby) {
      NodeConfig.checkRange("--nodes", configs.size(), 1, STANDBY_PORT_OFFSET);
      NodeConfig first = configs.getFirst();
      int peerPort = first.http().port() - first.nodeId() + STANDBY_PORT_OFFSET;
      DevDirectory.Options options =
          new DevDirectory.Options(
              first.cluster().nodes().size(),
              peerPort,
              first.cluster().workerCount(),
              first.admin().user());
      peerConfigs =
          peerDirectory.addPeerCluster(
              peerDirectory.planConfigs(options, password), configs, password);
      configs = directory.addPeerCluster(configs, peerConfigs, password);
    }
    List<NodeConfig> allConfigs = Stream.concat(configs.stream(), peerConfigs.stream()).toList();
    for (NodeConfig config : allConfigs) {
      checkPortIsFree(config.http());
      checkPortIsFree(config.cluster().listen());
    }
    directory.writeConfigs(configs, allConfigs.size());
    peerDirectory.writeConfigs(peerConfigs, allConfigs.size());

    NodeProcesses processes = new NodeProcesses(Path.of(launcher));
    Runtime.getRuntime().addShutdownHook(new Thread(processes::stopAll, "shutdown"));
    System.out.printf("Starting %d node(s) in %s%n", allConfigs.size(), rootDirectory);
    Map<Integer, Process> nodes = startNodes(processes, launcher, directory, configs);
    Map<Integer, Process> peerNodes = startNodes(processes, launcher, peerDirectory, peerConfigs);
    waitUntilUp(directory, configs, nodes);
    waitUntilUp(peerDirectory, peerConfigs, peerNodes);
    peerConfigs.forEach(
        config -> System.out.printf("  standby/node%d  %s%n", config.nodeId(), getUrl(config)));
    printUsage(configs, givenPassword == null ? password : null);
    Thread.currentThread().join();
    return 0;
  }

  private static Map<Integer, Process> startNodes(
      NodeProcesses processes, String launcher, DevDirectory directory, List<NodeConfig> configs)
      throws IOException {
    Map<Integer, Process> nodes = new TreeMap<>();
    for (NodeConfig config : configs) {
      int nodeId = config.nodeId();
      Process node =
          processes.startNode(directory.getConfigFile(nodeId), directory.getLogFile(nodeId));
      nodes.put(nodeId, node);
      node.onExit()
          .thenRun(
              () -> {
                if (!processes.isStopping()) {
                  System.out.printf(
                      "node%d exited with status %d (log: %s). To start it again:%n"
                          + "  %s server --config %s%n",
                      nodeId,
                      node.exitValue(),
                      directory.getLogFile(nodeId),
                      launcher,
                      directory.getConfigFile(nodeId));
                }
              });
    }
    return nodes;
  }

  private static void checkPortIsFree(Listen address) {
    try (ServerSocket socket = new ServerSocket()) {
      socket.bind(new InetSocketAddress(address.host(), address.port()));
    } catch (IOException failure) {
      throw new ConfigException(
          "cannot listen on %s:%d (%s); stop the process that uses it, or change --base-port"
              .formatted(address.host(), address.port(), failure.getMessage()));
    }
  }

  /** Waits for each running node to answer {@code /_up}, and throws if one has failed to start. */
  private static void waitUntilUp(
      DevDirectory directory, List<NodeConfig> configs, Map<Integer, Process> nodes)
      throws IOException, InterruptedException {
    Instant deadline = Instant.now().plus(START_TIMEOUT);
    try (HttpClient client = HttpClients.createBuilder().build()) {
      for (NodeConfig config : configs) {
        while (Objects.requireNonNull(nodes.get(config.nodeId())).isAlive()
            && !isUp(client, config)) {
          checkNoStartFailure(directory, nodes);
          if (Instant.now().isAfter(deadline)) {
            System.out.printf(
                "node%d is not serving yet; see %s%n",
                config.nodeId(), directory.getLogFile(config.nodeId()));
            break;
          }
          Thread.sleep(POLL_PERIOD);
        }
      }
    }
    checkNoStartFailure(directory, nodes);
  }

  private static void checkNoStartFailure(DevDirectory directory, Map<Integer, Process> nodes)
      throws IOException {
    for (Map.Entry<Integer, Process> entry : nodes.entrySet()) {
      int nodeId = entry.getKey();
      Process node = entry.getValue();
      if (!node.isAlive() && node.exitValue() == PurgeDbCommand.FAILURE_EXIT_CODE) {
        List<String> lines = Files.readAllLines(directory.getLogFile(nodeId));
        List<String> tail =
            lines.subList(Math.max(0, lines.size() - LOG_TAIL_LINE_COUNT), lines.size());
        throw new IOException(
            "node" + nodeId + " failed to start. Its log ends with:\n" + String.join("\n", tail));
      }
    }
  }

  private static boolean isUp(HttpClient client, NodeConfig config) throws InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(getUrl(config) + "/_up"))
            .timeout(REQUEST_TIMEOUT)
            .build();
    try {
      HttpResponse<String> response = client.send(request, BodyHandlers.ofString());
      return response.statusCode() == 200 || response.body().contains(Worker.NOT_A_MEMBER);
    } catch (IOException notListening) {
      return false;
    }
  }

  private static void printUsage(List<NodeConfig> configs, @Nullable String generatedPassword) {
    for (NodeConfig config : configs) {
      System.out.printf("  node%d  %s%n", config.nodeId(), getUrl(config));
    }
    Admin admin = configs.getFirst().admin();
    System.out.printf(
        "User:     %s%nPassword: %s%nTry:%n  curl -u %s:%s -X PUT %s/patients%nPress Ctrl-C to stop.%n",
        admin.user(),
        generatedPassword == null ? "from " + PASSWORD_VARIABLE : generatedPassword,
        quoteForShell(admin.user()),
        generatedPassword == null
            ? "\"$" + PASSWORD_VARIABLE + "\""
            : quoteForShell(generatedPassword),
        getUrl(configs.getFirst()));
  }

  private static String quoteForShell(String text) {
    return text.matches("[\\w.-]+") ? text : "'" + text.replace("'", "'\\''") + "'";
  }

  static String getUrl(NodeConfig config) {
    String host = config.http().host();
    return "http://" + (host.contains(":") ? "[" + host + "]" : host) + ":" + config.http().port();
  }
}
