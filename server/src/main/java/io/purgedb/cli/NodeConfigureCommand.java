package io.purgedb.cli;

import io.purgedb.node.ConfigException;
import io.purgedb.node.EncryptionConfig;
import io.purgedb.node.NodeConfig;
import io.purgedb.node.NodeConfig.Cluster;
import io.purgedb.node.NodeConfig.Listen;
import io.purgedb.node.NodeConfig.Member;
import io.purgedb.node.NodeConfigFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Derives the {@code node.yaml} of a joining node from that of a member. */
@Command(
    name = "configure",
    description = "Write the node.yaml of a new node.",
    sortOptions = false)
final class NodeConfigureCommand implements Callable<Integer> {
  @Parameters(paramLabel = "FILE", description = "The node.yaml to create, in a new directory.")
  Path configFile = Path.of("");

  @Option(
      names = "--from",
      required = true,
      paramLabel = "FILE",
      description = "A member's node.yaml.")
  Path templateFile = Path.of("");

  @Option(
      names = "--id",
      required = true,
      paramLabel = "N",
      description = "A node id that the cluster has never used.")
  int nodeId;

  @Option(
      names = "--host",
      paramLabel = "HOST",
      description =
          "The address that other nodes connect to. Default: the member's host, with both of its ports raised by the difference of the ids.")
  @Nullable String host;

  @Option(names = "--zone", paramLabel = "NAME", description = "The failure domain. Default: none.")
  String zone = "";

  @Override
  public Integer call() throws IOException {
    NodeConfig template = NodeConfigFile.read(templateFile);
    Path file = configFile.toAbsolutePath();
    if (Files.exists(file)) {
      throw new ConfigException(configFile + " already exists");
    }
    DevDirectory.writeFile(file, NodeConfigFile.toYaml(deriveConfig(template)));
    Path optionsFile = templateFile.resolveSibling("jvm.options");
    if (Files.exists(optionsFile) && !Files.exists(file.resolveSibling("jvm.options"))) {
      Files.copy(optionsFile, file.resolveSibling("jvm.options"));
    }
    System.out.printf(
        "Wrote %1$s. Start the node and add it:%n  purgedb server --config %1$s%n  purgedb node add %1$s%n",
        configFile);
    return 0;
  }

  private NodeConfig deriveConfig(NodeConfig template) {
    Member member = template.findLocalMember();
    String newHost = Objects.requireNonNullElse(host, member.host());
    boolean isSameHost = newHost.equals(member.host());
    int portOffset = isSameHost ? nodeId - member.id() : 0;
    Cluster cluster = template.cluster();
    List<Member> members = new ArrayList<>(cluster.nodes());
    members.add(new Member(nodeId, newHost, member.port() + portOffset, zone));
    return new NodeConfig(
        nodeId,
        isSameHost ? "data" : template.dataDirectory(),
        isSameHost ? "" : template.witnessDirectory(),
        isSameHost ? "pid" : template.pidFile(),
        deriveListen(template.http(), member.host(), newHost, portOffset),
        template.admin(),
        new Cluster(
            cluster.secret(),
            cluster.alternateSecret(),
            cluster.workerCount(),
            deriveListen(cluster.listen(), member.host(), newHost, portOffset),
            members),
        template.security(),
        isSameHost ? resolveKeyFile(template.encryption()) : template.encryption(),
        template.peerCluster(),
        template.tuning());
  }

  /** Returns {@code encryption} with the same file, relative to the new {@code node.yaml}. */
  private EncryptionConfig resolveKeyFile(EncryptionConfig encryption) {
    Path keyFile = Path.of(encryption.keyFile());
    if (encryption.keyFile().isEmpty() || keyFile.isAbsolute()) {
      return encryption;
    }
    Path relativeFile =
        configFile
            .toAbsolutePath()
            .resolveSibling("")
            .normalize()
            .relativize(templateFile.toAbsolutePath().resolveSibling(keyFile).normalize());
    return new EncryptionConfig(relativeFile.toString(), List.of());
  }

  private static Listen deriveListen(
      Listen listen, String oldHost, String newHost, int portOffset) {
    return new Listen(
        listen.host().equals(oldHost) ? newHost : listen.host(), listen.port() + portOffset);
  }
}
