package io.purgedb.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.purgedb.cli.DevDirectory.Options;
import io.purgedb.node.NodeConfig;
import io.purgedb.node.NodeConfigFile;
import io.purgedb.users.PasswordHash;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class DevDirectoryTest {
  private static final Options NO_OPTIONS = new Options(null, null, null, null);

  @TempDir Path root;

  private List<NodeConfig> configureCluster(Options options) throws IOException {
    return configureCluster(options, new DevDirectory(root).getGeneratedPassword());
  }

  private List<NodeConfig> configureCluster(Options options, String password) throws IOException {
    DevDirectory directory = new DevDirectory(root);
    List<NodeConfig> configs = directory.planConfigs(options, password);
    directory.writeConfigs(configs, configs.size());
    return configs;
  }

  @Test
  void assignsPortsFromTheBasePortAndProtectsTheSecrets() throws IOException {
    configureCluster(new Options(4, 10_000, null, null));
    Path file = root.resolve("node3/node.yaml");
    NodeConfig config = NodeConfigFile.read(file);
    assertThat(config.http().port()).isEqualTo(10_003);
    assertThat(config.cluster().listen().port()).isEqualTo(10_503);
    assertThat(config.cluster().nodes())
        .extracting(NodeConfig.Member::port)
        .containsExactly(10_500, 10_501, 10_502, 10_503);
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
        .isEqualTo("rw-------");
  }

  @Test
  void retainsSettingsAndCommentsAndRestoresAMissingConfig() throws IOException {
    List<NodeConfig> configs = configureCluster(new Options(5, 10_000, 2, null));
    Path file = root.resolve("node1/node.yaml");
    Files.writeString(file, "# comment\n" + Files.readString(file));
    Files.delete(root.resolve("node0/node.yaml"));
    assertThat(configureCluster(NO_OPTIONS)).isEqualTo(configs);
    assertThat(file).content().startsWith("# comment");
    assertThat(NodeConfigFile.read(root.resolve("node0/node.yaml"))).isEqualTo(configs.getFirst());
  }

  @Test
  void appliesNewCredentialsAndPortsToAnExistingCluster() throws IOException {
    String secret = configureCluster(NO_OPTIONS).getFirst().cluster().secret();
    configureCluster(new Options(3, 11_000, null, "user"), "hunter2");
    NodeConfig config = NodeConfigFile.read(root.resolve("node2/node.yaml"));
    assertThat(config.admin().user()).isEqualTo("user");
    assertThat(PasswordHash.parse(config.admin().passwordHash()).matches("hunter2")).isTrue();
    assertThat(root.resolve("node2/node.yaml")).content().doesNotContain("hunter2");
    assertThat(config.http().port()).isEqualTo(11_002);
    assertThat(config.cluster().secret()).isEqualTo(secret);
  }

  @Test
  void refusesTwoNodesAndAChangedNodeCount() throws IOException {
    assertThatThrownBy(() -> configureCluster(new Options(2, null, null, null)))
        .hasMessage("--nodes is 2, expected 1, or 3 to 500");
    configureCluster(NO_OPTIONS);
    assertThatThrownBy(() -> configureCluster(new Options(4, null, null, null)))
        .hasMessageContaining("was created with 3");
  }

  @Test
  void includesANodeThatWasConfiguredLater() throws IOException {
    configureCluster(new Options(3, 10_000, null, null));
    String[] arguments = {
      root + "/node5/node.yaml", "--from=" + root + "/node1/node.yaml", "--id=5", "--zone=b"
    };
    assertThat(new CommandLine(new NodeConfigureCommand()).execute(arguments)).isZero();

    List<NodeConfig> configs = configureCluster(NO_OPTIONS);

    assertThat(configs)
        .extracting(config -> config.http().port())
        .containsExactly(10_000, 10_001, 10_002, 10_005);
    assertThat(configs.getLast().findLocalMember())
        .isEqualTo(new NodeConfig.Member(5, "127.0.0.1", 10_505, "b"));
    assertThat(configs.getLast().cluster().secret())
        .isEqualTo(configs.getFirst().cluster().secret());
  }

  @Test
  void dividesTheMachineAmongTheNodes() {
    assertThat(MachineShare.compute(32, 128_000, 3)).isEqualTo(new MachineShare(4, 10, 8192));
    assertThat(MachineShare.compute(32, 128_000, 60)).isEqualTo(new MachineShare(1, 2, 711));
    assertThat(MachineShare.compute(2, 2_000, 3)).isEqualTo(new MachineShare(1, 2, 256));
  }
}
