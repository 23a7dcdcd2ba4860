package io.purgedb.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.purgedb.users.PasswordHash;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.dataformat.yaml.YAMLMapper;

class EnvironmentValuesTest {
  private static final String SECRET = "0123456789abcdef0123456789abcdef";
  private static final String PASSWORD_HASH = PasswordHash.create("password").format();
  private static final String YAML =
      """
      node_id: ${env:ID}
      http_idle_timeout: ${env:IDLE}
      admin: {user: root, password_hash: "${env:HASH}"}
      cluster:
        secret: ${env:SECRET}
        nodes:
          - {id: 0, host: "db0.${env:DOMAIN}"}
          - {id: 1, host: "db1.${env:DOMAIN}", port: "${env:PORT}", zone: "${env:ZONE}"}
          - {id: 2, host: "db2.${env:DOMAIN}"}
      """;

  @TempDir Path directory;

  private final Map<String, String> environment =
      new HashMap<>(
          Map.of(
              "ID",
              "1",
              "IDLE",
              "620s",
              "HASH",
              PASSWORD_HASH,
              "SECRET",
              SECRET,
              "DOMAIN",
              "test",
              "PORT",
              "7001",
              "ZONE",
              "01"));

  private NodeConfig readConfig(String yaml) throws IOException {
    return NodeConfigFile.read(
        Files.writeString(directory.resolve("node.yaml"), yaml), environment);
  }

  @Test
  void variablesGiveNumbersAndText() throws IOException {
    NodeConfig config = readConfig(YAML);

    assertThat(config.findLocalMember())
        .isEqualTo(new NodeConfig.Member(1, "db1.test", 7001, "01"));
    assertThat(config.cluster().listen()).isEqualTo(new NodeConfig.Listen("db1.test", 7001));
    assertThat(config.admin().passwordHash()).isEqualTo(PASSWORD_HASH);
    assertThat(config.tuning().httpLimits().idleTimeout()).isEqualTo(Duration.ofSeconds(620));
  }

  @Test
  void variableStaysTextWithoutItsFinalLineBreak() throws IOException {
    String secret = SECRET + " $1 \\ ${env:ID} #\nnode_id: 2";
    environment.put("SECRET", secret + "\r\n");

    NodeConfig config = readConfig(YAML);

    assertThat(config.cluster().secret()).isEqualTo(secret);
    assertThat(config.nodeId()).isOne();
  }

  @Test
  void otherDollarSignsAreNotExpanded() throws IOException {
    assertThat(readConfig(YAML + "data_directory: ${ID}$ID").dataDirectory()).isEqualTo("${ID}$ID");
  }

  @Test
  void errorNamesTheSettingAndTheVariable() {
    assertThatThrownBy(() -> readConfig(YAML + "pid_file: ${env:ID"))
        .hasMessageContaining("pid_file has a reference without its closing brace");
    environment.put("ZONE", "");
    assertThatThrownBy(() -> readConfig(YAML))
        .hasMessageContaining("cluster.nodes[1].zone names the environment variable ZONE");
    environment.put("ID", "purgedb-1");
    assertThatThrownBy(() -> readConfig(YAML))
        .hasMessageContaining("node_id is ${env:ID}, which is not a non-negative integer");
  }

  @Test
  void eachPodOfTheManifestIsAMemberInItsZone() throws IOException {
    JsonNode items =
        new YAMLMapper()
            .readTree(Files.readString(Path.of("../deploy/kubernetes.yaml")))
            .path("items");
    Files.writeString(directory.resolve("cluster-secret"), SECRET);
    Files.writeString(directory.resolve("password-hash"), PASSWORD_HASH);
    int podCount = 0;

    for (JsonNode item : items) {
      if (item.path("kind").asString("").equals("StatefulSet")) {
        int ordinal = item.at("/spec/ordinals/start").asInt();
        environment.put("PURGEDB_NODE_ID", Integer.toString(ordinal));
        NodeConfig.Member member =
            readConfig(items.path(0).at("/data/node.yaml").asString("")).findLocalMember();
        assertThat(member.host())
            .isEqualTo(
                "%s-%d.%s",
                item.at("/metadata/name").asString(""),
                ordinal,
                item.at("/spec/serviceName").asString(""));
        assertThat(member.zone())
            .isEqualTo(item.at("/spec/template/metadata/labels/zone").asString(""));
        podCount++;
      }
    }

    assertThat(podCount).isEqualTo(3);
  }
}
