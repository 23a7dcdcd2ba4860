package io.purgedb.system.harness;

import io.purgedb.users.PasswordHash;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.dataformat.yaml.YAMLMapper;

/**
 * The configuration of a cluster. Node i is in zone i modulo 3.
 *
 * @param settings further members of {@code node.yaml}, by their dotted names. The nodes encrypt,
 *     unless {@code encryption} is set to an empty mapping
 * @param isProxied whether the nodes reach each other through the {@link ProxyNetwork}
 * @param hasLoopDisks whether each data directory is a {@link LoopDisk}
 */
public record ClusterOptions(
    int nodeCount,
    int workerCount,
    int heapMegabytes,
    Map<String, Object> settings,
    boolean isProxied,
    boolean hasLoopDisks) {
  public static final int ZONE_COUNT = 3;
  public static final ClusterOptions THREE_SMALL_NODES =
      new ClusterOptions(3, 2, 1024, Map.of(), true);

  private static final String KEY_FILE = "encryption.key";

  /** A node computes the administrator's hash for every request of an unknown user too. */
  private static final int HASH_ITERATION_COUNT = 1000;

  public ClusterOptions(
      int nodeCount,
      int workerCount,
      int heapMegabytes,
      Map<String, Object> settings,
      boolean isProxied) {
    this(nodeCount, workerCount, heapMegabytes, settings, isProxied, /* hasLoopDisks= */ false);
  }

  public ClusterOptions withSettings(Map<String, ?> addedSettings) {
    Map<String, Object> merged = new TreeMap<>(settings);
    merged.putAll(addedSettings);
    return new ClusterOptions(
        nodeCount, workerCount, heapMegabytes, merged, isProxied, hasLoopDisks);
  }

  /** Writes {@code node.yaml} and {@code jvm.options} of each node. */
  void writeNodeFiles(List<TestNode> nodes, ProxyNetwork network) {
    ObjectNode common = JsonMapper.shared().createObjectNode();
    common
        .putObject("admin")
        .put("user", Launcher.USER)
        .put(
            "password_hash", PasswordHash.create(Launcher.PASSWORD, HASH_ITERATION_COUNT).format());
    common
        .putObject("cluster")
        .put("secret", UUID.randomUUID().toString())
        .put("worker_count", workerCount);
    common.putObject("encryption").put("key_file", "../" + KEY_FILE);
    settings.forEach((name, value) -> putSetting(common, name, value));
    if (common.path("encryption").isEmpty()) {
      // Earlier releases refuse the section.
      common.remove("encryption");
    }
    writeNodeFiles(common, nodes, IntStream.range(0, nodeCount).boxed().toList(), network);
  }

  /**
   * Writes the files of the nodes at {@code memberIndexes}, with the settings of {@code common}.
   */
  void writeNodeFiles(
      JsonNode common, List<TestNode> nodes, List<Integer> memberIndexes, ProxyNetwork network) {
    int processorCount =
        Math.max(workerCount + 1, Runtime.getRuntime().availableProcessors() / nodeCount);
    for (int index : memberIndexes) {
      ObjectNode config = ((ObjectNode) common).deepCopy().put("node_id", index);
      putSetting(config, "http.port", URI.create(nodes.get(index).getUrl()).getPort());
      putSetting(
          config,
          "cluster.nodes",
          memberIndexes.stream()
              .map(
                  peerIndex ->
                      describeNode(
                          peerIndex, network.getAddress(isProxied ? index : peerIndex, peerIndex)))
              .toList());
      try {
        Path directory = Files.createDirectories(nodes.get(index).getDirectory());
        if (!Files.exists(directory.resolveSibling(KEY_FILE))) {
          Files.writeString(directory.resolveSibling(KEY_FILE), "7e".repeat(32));
        }
        YAMLMapper.shared().writeValue(directory.resolve("node.yaml"), config);
        Files.write(
            directory.resolve("jvm.options"),
            List.of("-Xmx" + heapMegabytes + "m", "-XX:ActiveProcessorCount=" + processorCount));
      } catch (IOException exception) {
        throw new UncheckedIOException(exception);
      }
    }
  }

  /** Returns an element of {@code cluster.nodes}. */
  static JsonNode describeNode(int nodeIndex, InetSocketAddress address) {
    return JsonMapper.shared()
        .createObjectNode()
        .put("id", nodeIndex)
        .put("host", address.getHostString())
        .put("port", address.getPort())
        .put("zone", "zone" + nodeIndex % ZONE_COUNT);
  }

  private static void putSetting(ObjectNode config, String dottedName, Object value) {
    List<String> names = List.of(dottedName.split("\\.", -1));
    ObjectNode parent = config;
    for (String name : names.subList(0, names.size() - 1)) {
      parent = parent.withObjectProperty(name);
    }
    parent.set(names.getLast(), JsonMapper.shared().valueToTree(value));
  }
}
