package io.purgedb.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.purgedb.coordinator.document.WriteRouting;
import io.purgedb.index.segment.IndexConfig;
import io.purgedb.node.NodeConfig.Listen;
import io.purgedb.users.PasswordHash;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class NodeConfigFileTest {
  private static final String YAML =
      """
      node_id: 1
      admin: {user: root, password_hash: "%s"}
      cluster:
        secret: 0123456789abcdef0123456789abcdef
        nodes: [{id: 0, port: 7000}, {id: 1, port: 7001}, {id: 2, port: 7002, zone: b}]
      """
          .formatted(PasswordHash.create("password").format());

  @TempDir Path directory;

  private NodeConfig readConfig(String yaml) throws IOException {
    return NodeConfigFile.read(Files.writeString(directory.resolve("node.yaml"), yaml));
  }

  @ParameterizedTest
  @CsvSource({"11, 2000000", "12, 5000000"})
  void defaultCommitIntervalDependsOnClusterSize(int nodeCount, long expectedNanos)
      throws Exception {
    StringBuilder members = new StringBuilder("{id: 0, port: 7000},");
    for (int nodeId = 3; nodeId < nodeCount; nodeId++) {
      members.append("{id: %d, port: %d},".formatted(nodeId, 7000 + nodeId));
    }
    NodeConfig config = readConfig(YAML.replace("{id: 0, port: 7000},", members));
    assertThat(config.tuning().worker().store().commitIntervalNanos()).isEqualTo(expectedNanos);
  }

  @Test
  void acceptsBooleansInAnyCase() throws IOException {
    assertThat(readConfig(YAML + "security: {allow_plaintext: TRUE}").security().allowPlaintext())
        .isTrue();
    assertThat(readConfig(YAML + "catch_up: {rate_limited: FALSE}").tuning())
        .usingRecursiveComparison()
        .ignoringFields("source")
        .isEqualTo(readConfig(YAML + "catch_up: {rate_limited: false}").tuning());
  }

  @Test
  void namesANoBreakSpace() throws IOException {
    for (String yaml :
        List.of(YAML.replace("  secret", "\u00A0 secret"), YAML.replace(": ", ":\u00A0"))) {
      assertThatThrownBy(() -> readConfig(yaml)).hasMessageContaining("has a no-break space");
    }
    assertThat(readConfig(YAML + "# a\u00A0comment").dataDirectory()).isEqualTo("data");
  }

  @Test
  void namesATabAndAnotherEncoding() throws IOException {
    assertThatThrownBy(() -> readConfig(YAML.replace("  secret", "\tsecret")))
        .hasMessageContaining("a tab instead of spaces near line");
    Path file = Files.writeString(directory.resolve("node.yaml"), YAML, StandardCharsets.UTF_16);
    assertThatThrownBy(() -> NodeConfigFile.read(file)).hasMessageContaining("not in UTF-8");
  }

  @Test
  void listensOnLoopbackByDefault() throws IOException {
    NodeConfig config = readConfig(YAML);
    assertThat(config.http()).isEqualTo(new Listen("127.0.0.1", 5984));
    assertThat(config.cluster().listen()).isEqualTo(new Listen("127.0.0.1", 7001));
    assertThat(config.dataDirectory()).isEqualTo("data");
    assertThat(config.toString()).doesNotContain("pbkdf2", "abcdef");
  }

  @Test
  void acceptsAByteOrderMarkAndCrlf() throws IOException {
    assertThat(readConfig("\uFEFF" + YAML.replace("\n", "\r\n\r\n"))).isEqualTo(readConfig(YAML));
  }

  @Test
  void readsWhatItWrites() throws IOException {
    NodeConfig config =
        readConfig(YAML.replace("root", "'0012e3'").replace("zone: b", "zone: zürich"));
    assertThat(readConfig(NodeConfigFile.toYaml(config))).isEqualTo(config);
  }

  @Test
  void idleIndexAdvancesItsCheckpointWithinAShortMaxSilence() throws IOException {
    IndexConfig index =
        readConfig(YAML + "checkpoint_expiry: {max_silence: 8s}").tuning().worker().index();
    assertThat(
            2 * index.pollIntervalNanos()
                + index.batchIntervalNanos()
                + index.commitIntervalNanos())
        .isLessThanOrEqualTo(4_000_000_000L);
  }

  @Test
  void appliesTuningAndWritesOnlyTheGivenSettings() throws IOException {
    NodeConfig config =
        readConfig(
            YAML
                + """
                erasure_deadline: 90s
                write_routing: first_copy
                storage: {commit_interval: 500us, disk_reserve: 2GiB}
                checkpoint_expiry: {max_silence: 3m, max_pinned_size: 64 KiB}
                catch_up: {rate_limited: false}
                """);
    Worker.Config worker = config.tuning().worker();
    assertThat(worker.index().erasureDeadlineNanos()).isEqualTo(90_000_000_000L);
    assertThat(config.tuning().writeRouting()).isEqualTo(WriteRouting.FIRST_COPY);
    assertThat(worker.store().commitIntervalNanos()).isEqualTo(500_000);
    assertThat(worker.store().minFreeBytes()).isEqualTo(2L << 30);
    assertThat(worker.replication().expiry().maxSilence()).hasMinutes(3);
    assertThat(worker.replication().expiry().maxPinnedBytes()).isEqualTo(65_536);
    assertThat(worker.replication().maxCatchUpRate()).isEqualTo(1_000_000_000);
    assertThat(NodeConfigFile.toYaml(config)).doesNotContain("check_period");
    assertThat(readConfig(NodeConfigFile.toYaml(config))).isEqualTo(config);
    assertThat(readConfig(YAML).tuning().worker()).isEqualTo(Worker.Config.DEFAULT);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          erasure_deadline: 3600             | erasure_deadline is 3600, expected 1s to 30d, as an integer with a unit
          erasure_deadline: 10ms             | erasure_deadline is "10ms", expected 1s to 30d
          erasure_deadline: 99999999999999d  | erasure_deadline is "99999999999999d", expected
          erasure_deadline: [1s]             | erasure_deadline is ["1s"], expected
          write_routing: nearest             | write_routing is "nearest", expected local_copy or first_copy
          storage: {disk_reserve: 1GB}       | storage.disk_reserve is "1GB", expected 16MiB to 1024TiB
          storage: {reserve: 1GiB}           | storage.reserve is not a known setting
          storage: 5                         | storage is 5, expected a mapping
          catch_up: {max_rate: 0}            | catch_up.max_rate is 0, expected 1 to
          catch_up: {max_rate: 1.5}          | catch_up.max_rate is 1.5, expected an integer
          catch_up: {min_rate: 3000}         | catch_up.min_rate is not a known setting
          catch_up: {rate_limited: 0}        | catch_up.rate_limited is 0, expected true or false
          tuning: {}                         | tuning is not a known setting
          """)
  void namesTheInvalidTuningSetting(String line, String expectedMessage) {
    assertThatThrownBy(() -> readConfig(YAML + line))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining("node.yaml: " + expectedMessage);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "<output of openssl rand -hex 32>",
        "<openssl rand -hex 32>",
        "the output of openssl rand -hex 32",
        "${PURGEDB_PRODUCTION_CLUSTER_SECRET}",
        "{{ purgedb_production_cluster_secret }}"
      })
  void refusesPlaceholderAsSecret(String secret) {
    assertThatThrownBy(
            () -> readConfig(YAML.replace("0123456789abcdef".repeat(2), "'" + secret + "'")))
        .hasMessageContaining("cluster.secret is a placeholder");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          secret:              | '#'               | cluster.secret is required
          user: root           | user: 1.50        | admin.user must be a quoted string
          pbkdf2               | plain             | admin.password_hash must be the output of
          secret:              | 'secret: ]'       | invalid YAML or a duplicate key near line
          user: root           | user: a, user: b  | invalid YAML or a duplicate key near line 2
          node_id: 1           | node_id: 9        | node_id is 9, which is not an id in cluster.nodes
          node_id: 1           | ''                | node_id is required
          port: 7002           | port: 70000       | cluster.nodes[2].port is 70000, expected 1 to 65535
          port: 7002           | port: [1]         | cluster.nodes[2].port has a value of the wrong type
          port: 7002           | port: 7000        | cluster.nodes has two entries with the address
          id: 2                | id: 0             | cluster.nodes has two entries with the id 0
          zone: b              | zome: b           | cluster.nodes[2].zome is not a known setting
          '{id: 0, port: 7000},' | ''              | cluster.nodes has 2 entries, expected 1 or at least 3
          0123456789abcdef     | x                 | cluster.secret has 2 characters, expected at least 32
          """)
  void namesTheInvalidSetting(String original, String replacement, String expectedMessage) {
    assertThatThrownBy(() -> readConfig(YAML.replace(original, replacement)))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining("node.yaml: " + expectedMessage)
        .hasMessageNotContaining("abcdef");
  }
}
