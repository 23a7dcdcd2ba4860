package io.purgedb.system;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.system.harness.Launcher;
import io.purgedb.system.harness.Polling;
import io.purgedb.system.harness.TestCluster;
import io.purgedb.system.harness.TestNode;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

final class EncryptionCommandsTest {
  private record Result(int exitCode, String output) {}

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path directory;

  private int commandCount;

  @Test
  void devEncryptsAndOperatorsCanStillSearchTheFilesAndShipTheAccessLog() throws IOException {
    try (TestCluster cluster = TestCluster.startCluster(directory, 1)) {
      TestNode node = cluster.getNode(0);
      node.sendUntilDefinite("PUT", "/qzrecords?q=1", Map.of()).expectStatus(201);
      node.sendUntilDefinite("PUT", "/qzrecords/_access_log", Map.of("enabled", true));
      node.putDocument("/qzrecords/qzlive", Map.of());
      node.putDocument("/qzrecords/visit", Map.of("name", "QZMüller"));
      assertThat(node.runCommand(0, "status")).containsPattern("ENCRYPTION +KEY ID");
      List<Path> files = node.getFiles().findFilesContaining("qzrecords");
      assertThat(files).isNotEmpty();
      assertThat(
              Files.readString(
                  node.getFiles().findFilesContaining("qzlive").getFirst(), ISO_8859_1))
          .doesNotContain("qzlive");

      Result before = searchFiles("qzlive", "\uFEFFQZABSENT\r\n\r\nQZMüller\r\n");
      assertThat(before.exitCode()).isEqualTo(3);
      assertThat(before.output())
          .containsPattern("line 3: .*segment")
          .contains("1 of 2 texts")
          .doesNotContain("line 1", "QZM");
      assertThat(searchFiles("QZABSENT", "QZMüller").output()).contains("proves nothing");
      assertThat(searchFiles("qzlive", "").exitCode()).isEqualTo(1);
      assertThat(searchFiles("qzlive", "Q\0Z\0").output()).contains("not UTF-8");
      node.putDocument("/qzrecords/escaped", Map.of("name", "QZ\"Jo\" a\\b"));
      assertThat(searchFiles("qzlive", "\"QZMüller\" \nQZ\"Jo\" a\\b\n").output())
          .contains("2 of 2 texts");

      node.sendUntilDefinite("POST", "/qzrecords/_purge", Map.of("visit", "*")).expectStatus(201);
      Polling.waitUntil(
          "the erasure", () -> searchFiles("qzlive", "QZMüller"), each -> each.exitCode() == 0);

      Path accessLog = node.getFiles().findFilesContaining("\"method\":\"PUT\"").getFirst();
      assertThat(Files.readString(accessLog, ISO_8859_1)).doesNotContain("qzrecords");
      assertThat(runCommand("", "print-access-log", accessLog.toString()).output())
          .contains("\"database\":\"qzrecords\"");
    }
  }

  @Test
  void encryptedBackupAndRegistryExportRestoreOnlyWithTheirKeys() throws IOException {
    String backup = directory.resolve("backup").toString();
    String registry = directory.resolve("registry").toString();
    String oldKey = "0a".repeat(32) + "\n";
    Path oldKeyFile = Files.writeString(directory.resolve("old.key"), oldKey);
    Path keyFile = Files.writeString(directory.resolve("new.key"), "0b".repeat(32) + "\n" + oldKey);
    try (TestCluster cluster = TestCluster.startCluster(directory, 1)) {
      TestNode node = cluster.getNode(0);
      node.sendUntilDefinite("PUT", "/qzrecords?q=1", Map.of()).expectStatus(201);
      node.putDocument("/qzrecords/qzlive", Map.of());
      node.putDocument("/qzrecords/qzpurged", Map.of());
      node.runCommand(0, "backup", "qzrecords", backup, "--key-file=" + oldKeyFile);
      node.sendUntilDefinite("POST", "/qzrecords/_purge", Map.of("qzpurged", "*"))
          .expectStatus(201);
      String output =
          node.runCommand(0, "export-registry", "qzrecords", registry, "--key-file=" + keyFile);
      node.sendUntilDefinite("DELETE", "/qzrecords?erase_registry=true", null).expectStatus(200);
      for (String file : List.of(backup, registry)) {
        assertThat(Files.readString(Path.of(file), ISO_8859_1))
            .doesNotContain("PurgeDB", "qzrecords", "qzlive");
      }
      String registryOption = "--registry=" + registry;
      String timeOption = "--confirm-registry-time=" + BackupTestBase.parseTime(output);

      assertThat(node.runCommand(1, "restore", backup, registryOption, timeOption))
          .contains(backup + " is encrypted under the key with id");
      assertThat(
              node.runCommand(
                  1, "restore", backup, registryOption, timeOption, "--key-file=" + oldKeyFile))
          .contains(registry + " is encrypted under the key with id");
      node.runCommand(0, "restore", backup, registryOption, timeOption, "--key-file=" + keyFile);

      node.sendUntilDefinite("GET", "/qzrecords/qzlive", null).expectStatus(200);
      node.sendUntilDefinite("GET", "/qzrecords/qzpurged", null).expectStatus(404);
    }
  }

  private Result searchFiles(String control, String input) {
    return runCommand(input, "search-files", "--control=" + control);
  }

  private Result runCommand(String input, String name, String argument) {
    Path logFile = directory.resolve("command" + commandCount++ + ".log");
    Process process =
        Launcher.startCommand(
            logFile, List.of(name, "--config=" + directory.resolve("node0/node.yaml"), argument));
    try (OutputStream stream = process.getOutputStream()) {
      stream.write(input.getBytes(UTF_8));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return new Result(process.onExit().join().exitValue(), Launcher.readFile(logFile));
  }
}
