package io.purgedb.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.node.NodeConfig;
import io.purgedb.node.NodeConfigFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class NodeConfigureCommandTest {
  private static final List<String> PATHS = List.of("/srv/data", "/srv/witness", "/run/pid");

  @TempDir private Path root;

  @Test
  void keepsThePathsOfTheTemplateOnAnotherHost() throws IOException {
    assertThat(derivePaths("127.0.0.2")).isEqualTo(PATHS);
  }

  @Test
  void sharesNoPathWithTheTemplateOnTheSameHost() throws IOException {
    assertThat(derivePaths(null)).doesNotContainAnyElementsOf(PATHS);
  }

  private List<String> derivePaths(String host) throws IOException {
    DevDirectory directory = new DevDirectory(root);
    NodeConfig member =
        directory
            .planConfigs(new DevDirectory.Options(3, 10_000, null, null), "password")
            .getFirst();
    NodeConfigureCommand command = new NodeConfigureCommand();
    command.templateFile =
        Files.writeString(
            root.resolve("template.yaml"),
            NodeConfigFile.toYaml(
                new NodeConfig(
                    0,
                    PATHS.get(0),
                    PATHS.get(1),
                    PATHS.get(2),
                    member.http(),
                    member.admin(),
                    member.cluster(),
                    member.security(),
                    member.encryption(),
                    member.peerCluster(),
                    member.tuning())));
    command.configFile = root.resolve("node3/node.yaml");
    command.nodeId = 3;
    command.host = host;
    command.call();
    NodeConfig derived = NodeConfigFile.read(command.configFile);
    return List.of(derived.dataDirectory(), derived.witnessDirectory(), derived.pidFile());
  }
}
