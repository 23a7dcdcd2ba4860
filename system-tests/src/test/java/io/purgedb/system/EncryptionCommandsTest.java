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

      node.sendUntilDefinite("POST", "/qzrecords/_purge", Map.of("visit", "*")).expectStatus(201);
      Polling.waitUntil(
          "the erasure", () -> searchFiles("qzlive", "QZMüller"), each -> each.exitCode() == 0);

      Path accessLog = node.getFiles().findFilesContaining("\"method\":\"PUT\"").getFirst();
      assertThat(Files.readString(accessLog, ISO_8859_1)).doesNotContain("qzrecords");
      assertThat(runCommand("", "print-access-log", accessLog.toString()).output())
          .contains("\"database\":\"qzrecords\"");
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
