package io.purgedb.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.purgedb.http.auth.PasswordHash;
import io.purgedb.node.NodeConfig.Listen;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
