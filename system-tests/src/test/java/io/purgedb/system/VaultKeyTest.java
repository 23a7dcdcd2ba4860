package io.purgedb.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.system.harness.ClusterOptions;
import io.purgedb.system.harness.Launcher;
import io.purgedb.system.harness.Polling;
import io.purgedb.system.harness.TestCluster;
import io.purgedb.system.harness.TestNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Follows docs/guide/encryption.md with a Vault server in development mode. */
@EnabledIfEnvironmentVariable(named = VaultKeyTest.COMMAND_VARIABLE, matches = ".+")
final class VaultKeyTest {
  static final String COMMAND_VARIABLE = "VAULT_COMMAND";

  private static final String TOKEN = "test-root-token";
  private static final String OLD_KEY = "0a".repeat(32);
  private static final String NEW_KEY = "0b".repeat(32);

  /** The server also listens on the next port. */
  private final String address = "127.0.0.1:" + TestCluster.reserveBasePort(1, 1);

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path directory;

  @Test
  void nodeTakesAndRotatesItsKeyFromVaultAndStopsWithoutIt() throws IOException {
    Process vault =
        Launcher.startProgram(
            directory.resolve("vault.log"),
            createCommand(
                "server",
                "-dev",
                "-dev-no-store-token",
                "-dev-root-token-id=" + TOKEN,
                "-dev-listen-address=" + address));
    try {
      storeKeys(OLD_KEY);
      List<String> keyCommand = createCommand("kv", "get", "-field=keys", "secret/purgedb");
      ClusterOptions options =
          new ClusterOptions(
              1, 1, 1024, Map.of("encryption", Map.of("key_command", keyCommand)), false);
      try (TestCluster cluster = TestCluster.startCluster(directory, options)) {
        rotateKey(cluster);
        vault.destroyForcibly().onExit().join();
        checkStartWithoutVault(cluster.getNode(0));
      }
    } finally {
      vault.destroyForcibly().onExit().join();
    }
  }

  private void rotateKey(TestCluster cluster) {
    TestNode node = cluster.getNode(0);
    node.sendUntilDefinite("PUT", "/records?q=1", Map.of()).expectStatus(201);
    node.putDocument("/records/visit", Map.of("note", "QZNOTE"));
    String oldKeyId = readKeyId(node);

    storeKeys(NEW_KEY + "\n" + OLD_KEY);
    Polling.waitUntil(
        "the rotation", () -> readKeyId(node), id -> !id.isEmpty() && !id.equals(oldKeyId));
    storeKeys(NEW_KEY);
    node.killProcess();
    cluster.restoreNodes();

    node.sendUntilDefinite("GET", "/records/visit", null).expectStatus(200);
    assertThat(node.getFiles().findFilesContaining("QZNOTE")).isNotEmpty();
    node.killProcess();
  }

  private void checkStartWithoutVault(TestNode node) {
    Path logFile = directory.resolve("start.log");
    String configFile = node.getDirectory().resolve("node.yaml").toString();

    Process server = Launcher.startCommand(logFile, List.of("server", "--config", configFile));

    assertThat(server.onExit().join().exitValue()).isEqualTo(1);
    assertThat(Launcher.readFile(logFile))
        .contains("connection refused", "encryption.key_command env exited with status 2")
        .doesNotContain(TOKEN);
  }

  private static String readKeyId(TestNode node) {
    return node.sendUntilDefinite("GET", "/_cluster/status", null)
        .expectStatus(200)
        .requiredAt("/nodes/0/totals/encryption/key_id")
        .asString("");
  }

  private void storeKeys(String keys) {
    List<String> command = createCommand("kv", "put", "secret/purgedb", "keys=" + keys);
    Polling.waitUntil(
        "the write to Vault",
        () ->
            Launcher.startProgram(directory.resolve("put.log"), command)
                .onExit()
                .join()
                .exitValue(),
        status -> status == 0);
  }

  /** The empty environment keeps the program from any other server or credential. */
  private List<String> createCommand(String... arguments) {
    List<String> command =
        new ArrayList<>(
            List.of(
                "env",
                "-i",
                "HOME=" + directory,
                "VAULT_ADDR=http://" + address,
                "VAULT_TOKEN=" + TOKEN,
                System.getenv(COMMAND_VARIABLE)));
    command.addAll(List.of(arguments));
    return command;
  }
}
