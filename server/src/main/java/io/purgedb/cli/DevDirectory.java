package io.purgedb.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.purgedb.node.ConfigException;
import io.purgedb.node.EncryptionConfig;
import io.purgedb.node.NodeConfig;
import io.purgedb.node.NodeConfig.Admin;
import io.purgedb.node.NodeConfig.Cluster;
import io.purgedb.node.NodeConfig.Listen;
import io.purgedb.node.NodeConfig.Member;
import io.purgedb.node.NodeConfigFile;
import io.purgedb.node.PeerClusterConfig;
import io.purgedb.node.SecurityConfig;
import io.purgedb.node.Tuning;
import io.purgedb.runtime.encryption.WrappingKey;
import io.purgedb.runtime.io.AtomicFile;
import io.purgedb.runtime.io.FileSystem;
import io.purgedb.runtime.linux.LinuxFileSystem;
import io.purgedb.users.PasswordHash;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The files of a local cluster: {@code node<i>/} with its configuration, log and data. */
final class DevDirectory {
  /** Node i serves other nodes on the base port + this offset + i, so this also bounds i. */
  private static final int CLUSTER_PORT_OFFSET = 500;

  private static final String KEY_FILE = "encryption.key";
  private static final String PEER_PASSWORD_FILE = "peer-password";
  private static final int SECRET_BYTES = 32;
  private static final int PASSWORD_BYTES = 12;

  private final Path root;

  /** The user's choices. Null selects the existing cluster's value, or else the default. */
  record Options(
      @Nullable Integer nodeCount,
      @Nullable Integer basePort,
      @Nullable Integer workerCount,
      @Nullable String adminUser) {}

  DevDirectory(Path root) {
    this.root = root;
  }

  Path getConfigFile(int nodeId) {
    return root.resolve("node" + nodeId).resolve("node.yaml");
  }

  Path getLogFile(int nodeId) {
    return getConfigFile(nodeId).resolveSibling("node.log");
  }

  /** Returns the password that {@code dev} uses when none is given, generating it on first use. */
  String getGeneratedPassword() throws IOException {
    Path file = root.resolve("generated-password");
    if (!Files.exists(file)) {
      writeFile(file, generateSecret(PASSWORD_BYTES) + "\n");
    }
    return Files.readString(file).strip();
  }

  /** Returns the configuration of each node, by node id. Writes nothing. */
  List<NodeConfig> planConfigs(Options options, String adminPassword) throws IOException {
    NodeConfig template = findExistingConfig();
    if (template == null) {
      template = createTemplate(options, adminPassword);
    }
    int nodeCount = template.cluster().nodes().size();
    checkUnchanged("--nodes", options.nodeCount(), nodeCount);
    checkUnchanged("--workers", options.workerCount(), template.cluster().workerCount());
    int existingBasePort = template.http().port() - template.nodeId();
    int basePort = Objects.requireNonNullElse(options.basePort(), existingBasePort);
    NodeConfig.checkRange(
        "--base-port", basePort, 1, NodeConfig.MAX_PORT - CLUSTER_PORT_OFFSET - nodeCount + 1);
    String passwordHash = template.admin().passwordHash();
    if (!PasswordHash.parse(passwordHash).matches(adminPassword)) {
      passwordHash = PasswordHash.create(adminPassword).format();
    }
    Admin admin =
        new Admin(
            Objects.requireNonNullElse(options.adminUser(), template.admin().user()), passwordHash);
    List<NodeConfig> configs = new ArrayList<>();
    for (int nodeId = 0; nodeId < CLUSTER_PORT_OFFSET; nodeId++) {
      boolean isExisting = Files.exists(getConfigFile(nodeId));
      // Nodes above the initial count come from 'node configure'.
      if (!isExisting && nodeId >= nodeCount) {
        continue;
      }
      NodeConfig config = isExisting ? NodeConfigFile.read(getConfigFile(nodeId)) : template;
      if (!isExisting || basePort != existingBasePort) {
        config = assignPorts(config, nodeId, basePort);
      }
      configs.add(
          new NodeConfig(
              nodeId,
              config.dataDirectory(),
              config.witnessDirectory(),
              config.pidFile(),
              config.http(),
              admin,
              config.cluster(),
              config.security(),
              config.encryption(),
              config.peerCluster(),
              config.tuning()));
    }
    return configs;
  }

  /** Writes each file that is absent or has other settings, so that manual edits are retained. */
  void writeConfigs(List<NodeConfig> configs, int machineNodeCount) throws IOException {
    // A new key would only hide that the key of an existing cluster is missing.
    if (!configs.isEmpty()
        && findExistingConfig() == null
        && !Files.exists(root.resolve(KEY_FILE))) {
      writeFile(root.resolve(KEY_FILE), generateSecret(WrappingKey.SIZE_BYTES) + "\n");
    }
    String jvmOptions = MachineShare.measure(machineNodeCount).toJvmOptions();
    for (NodeConfig config : configs) {
      Path configFile = getConfigFile(config.nodeId());
      if (!Files.exists(configFile) || !NodeConfigFile.read(configFile).equals(config)) {
        writeFile(configFile, NodeConfigFile.toYaml(config));
      }
      Path optionsFile = configFile.resolveSibling("jvm.options");
      if (!Files.exists(optionsFile)) {
        writeFile(optionsFile, jvmOptions);
      }
    }
  }

  /** Returns {@code configs} with {@code peers} as their peer cluster, and writes its password. */
  List<NodeConfig> addPeerCluster(List<NodeConfig> configs, List<NodeConfig> peers, String password)
      throws IOException {
    writeFile(root.resolve(PEER_PASSWORD_FILE), password + "\n");
    PeerClusterConfig peerCluster =
        new PeerClusterConfig(
            peers.stream().map(DevCommand::getUrl).toList(),
            peers.getFirst().admin().user(),
            "../" + PEER_PASSWORD_FILE,
            "");
    return configs.stream().map(config -> config.withPeerCluster(peerCluster)).toList();
  }

  private @Nullable NodeConfig findExistingConfig() throws IOException {
    for (int nodeId = 0; nodeId < CLUSTER_PORT_OFFSET; nodeId++) {
      if (Files.exists(getConfigFile(nodeId))) {
        return NodeConfigFile.read(getConfigFile(nodeId));
      }
    }
    return null;
  }

  private void checkUnchanged(String option, @Nullable Integer value, int existingValue) {
    if (value != null && value != existingValue) {
      throw new ConfigException(
          "%s is %d, but the cluster in %s was created with %d; use another --data-dir"
              .formatted(option, value, root, existingValue));
    }
  }

  private static NodeConfig createTemplate(Options options, String adminPassword) {
    int nodeCount = Objects.requireNonNullElse(options.nodeCount(), NodeConfig.COPY_COUNT);
    if (nodeCount != 1 && (nodeCount < NodeConfig.COPY_COUNT || nodeCount > CLUSTER_PORT_OFFSET)) {
      throw new ConfigException(
          "--nodes is %d, expected 1, or %d to %d"
              .formatted(nodeCount, NodeConfig.COPY_COUNT, CLUSTER_PORT_OFFSET));
    }
    int workerCount =
        Objects.requireNonNullElse(
            options.workerCount(), MachineShare.measure(nodeCount).workerCount());
    NodeConfig.checkRange("--workers", workerCount, 1, NodeConfig.MAX_WORKER_COUNT);
    String host = NodeConfig.LOOPBACK_HOST;
    int clusterPort = NodeConfigFile.DEFAULT_HTTP_PORT + CLUSTER_PORT_OFFSET;
    List<Member> members =
        IntStream.range(0, nodeCount)
            .mapToObj(nodeId -> new Member(nodeId, host, clusterPort + nodeId, ""))
            .toList();
    return new NodeConfig(
        0,
        "data",
        "",
        "pid",
        new Listen(host, NodeConfigFile.DEFAULT_HTTP_PORT),
        new Admin("admin", PasswordHash.create(adminPassword).format()),
        new Cluster(
            generateSecret(SECRET_BYTES), "", workerCount, new Listen(host, clusterPort), members),
        SecurityConfig.DEFAULT,
        new EncryptionConfig("../" + KEY_FILE, List.of()),
        PeerClusterConfig.DEFAULT,
        Tuning.DEFAULT);
  }

  private static NodeConfig assignPorts(NodeConfig config, int nodeId, int basePort) {
    Cluster cluster = config.cluster();
    int clusterPort = basePort + CLUSTER_PORT_OFFSET;
    List<Member> members =
        cluster.nodes().stream()
            .map(node -> new Member(node.id(), node.host(), clusterPort + node.id(), node.zone()))
            .toList();
    return new NodeConfig(
        nodeId,
        config.dataDirectory(),
        config.witnessDirectory(),
        config.pidFile(),
        new Listen(config.http().host(), basePort + nodeId),
        config.admin(),
        new Cluster(
            cluster.secret(),
            cluster.alternateSecret(),
            cluster.workerCount(),
            new Listen(cluster.listen().host(), clusterPort + nodeId),
            members),
        config.security(),
        config.encryption(),
        config.peerCluster(),
        config.tuning());
  }

  private static String generateSecret(int byteCount) {
    byte[] bytes = new byte[byteCount];
    new SecureRandom().nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }

  /** Replaces {@code file} atomically with one that only its owner can read. */
  static void writeFile(Path file, String content) throws IOException {
    FileSystem fileSystem = new LinuxFileSystem();
    fileSystem.createDirectories(file.resolveSibling(""));
    AtomicFile.createUnlinking(fileSystem, file.toAbsolutePath(), ".tmp")
        .replaceContent(ByteBuffer.wrap(content.getBytes(UTF_8)));
  }
}
