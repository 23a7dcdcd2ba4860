package io.purgedb.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.node.NodeConfigFile;
import io.purgedb.system.harness.Launcher;
import io.purgedb.system.harness.NodeFiles;
import io.purgedb.system.harness.Polling;
import io.purgedb.system.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs the unpacked release archive with a Java runtime that has no compiler, and no Maven. */
@Timeout(600)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ReleaseTest {
  private static final Path CHECKOUT = Path.of(System.getProperty("purgedb.home"));
  private static final String PASSWORD = "release-test";
  private static final List<String> REQUIRED_PROGRAMS =
      List.of("bash", "dirname", "grep", "readlink", "uname");

  private Path directory;
  private Path home;

  @BeforeAll
  void unpackArchive(@TempDir Path directory) throws Exception {
    this.directory = directory;
    String output =
        runToSuccess(new ProcessBuilder(CHECKOUT + "/bin/release", directory.toString()));
    String archive = output.lines().toList().getLast();
    runToSuccess(new ProcessBuilder("sha256sum", "--check", archive + ".sha256"));
    home = Files.createDirectory(directory.resolve("install directory"));
    runToSuccess(
        new ProcessBuilder("tar", "-xzf", archive, "--strip-components=1", "-C", home.toString()));
    runToSuccess(
        new ProcessBuilder(
            System.getProperty("java.home") + "/bin/jlink",
            "--add-modules=java.se,jdk.management,jdk.security.auth,jdk.unsupported",
            "--output=runtime"));
    Path programDirectory = Files.createDirectory(directory.resolve("programs"));
    for (String program : REQUIRED_PROGRAMS) {
      String path = runToSuccess(new ProcessBuilder("bash", "-c", "type -P " + program)).strip();
      Files.copy(Path.of(path), programDirectory.resolve(program));
    }
    Files.createSymbolicLink(directory.resolve("purgedb"), home.resolve("bin/purgedb"));
  }

  @AfterAll
  void deleteMarkers() throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path file :
          paths.filter(path -> path.endsWith("node.yaml") && !path.startsWith(home)).toList()) {
        NodeFiles.deleteTree(NodeConfigFile.read(file).computeMarkerDirectory());
      }
    }
  }

  @Test
  void runsADevelopmentClusterAndTheLoadGenerator() throws Exception {
    int basePort = TestCluster.reserveBasePort(3, 500);
    Process dev =
        startInBackground("Press Ctrl-C", "dev", "--workers=1", "--base-port=" + basePort);
    try {
      List<ProcessHandle> nodes = dev.children().toList();
      assertThat(nodes)
          .hasSize(3)
          .allMatch(node -> node.info().command().orElseThrow().endsWith("/runtime/bin/java"));
      runWorkload("http://127.0.0.1:" + basePort);
    } finally {
      stopProcess(dev);
    }
  }

  @Test
  void runsTheConfigurationTemplateWithTlsAndExitsAsTheUnitExpects() throws Exception {
    int port = TestCluster.reserveBasePort(1, 1);
    runToSuccess(
        new ProcessBuilder(
            ("openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=node"
                    + " -addext subjectAltName=IP:127.0.0.1 -keyout node.key -out node.pem")
                .split(" ")));
    Files.copy(directory.resolve("node.pem"), directory.resolve("ca.pem"));
    Files.writeString(directory.resolve("encryption.key"), "7e".repeat(32) + "\n");
    Path passwordFile = Files.writeString(directory.resolve("password"), PASSWORD + "\n");
    String hash = runToSuccess(createCommand("hash-password").redirectInput(passwordFile.toFile()));
    Files.writeString(
        directory.resolve("node.yaml"),
        Files.readString(home.resolve("deploy/node.yaml"))
            .replace("<purgedb hash-password>", hash.strip())
            .replace("<openssl rand -hex 32>", UUID.randomUUID().toString())
            .replace("/var/lib/purgedb", "data")
            .replace("/run/purgedb/", "")
            .replace("0.0.0.0", "127.0.0.1")
            .replace("http:\n", "http:\n  port: " + port + "\n")
            .replace("db0.example.org", "127.0.0.1, port: " + (port + 1))
            .replaceAll(".*example.org.*\n", ""));

    Process server = startInBackground("listens for clients", "server", "--config", "node.yaml");
    try {
      String url = "https://127.0.0.1:" + port;
      runWorkload(url);
      runToSuccess(createCommand("status", "--url", url));
    } finally {
      stopProcess(server);
    }

    assertThat(Files.readAllLines(home.resolve("deploy/purgedb.service")))
        .contains(
            "SuccessExitStatus=" + server.exitValue(), "SystemCallFilter=@system-service mincore");
    assertThat(Launcher.readFile(directory.resolve("server.log"))).contains("node 0 stopped");
  }

  @Test
  void checkoutNamesMissingMaven() throws Exception {
    ProcessBuilder builder = createCommand().command(CHECKOUT + "/bin/mvn", "--version");
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));

    assertThat(runToExit(builder, 1)).contains("missing prerequisite: Maven");
  }

  private void runWorkload(String url) throws Exception {
    runToSuccess(
        createCommand(
            "bench",
            url,
            "--shards=4",
            "--documents=500",
            "--warmup=0",
            "--duration=1",
            "--connections=4",
            "--threads=1"));
  }

  private ProcessBuilder createCommand(String... arguments) {
    ProcessBuilder builder = new ProcessBuilder(directory + "/purgedb");
    builder.command().addAll(List.of(arguments));
    builder.environment().clear();
    builder.environment().put("PATH", directory + "/programs");
    builder.environment().put("JAVA_HOME", directory + "/runtime");
    builder.environment().put("PURGEDB_ADMIN_USER", "admin");
    builder.environment().put("PURGEDB_ADMIN_PASSWORD", PASSWORD);
    if (Files.exists(directory.resolve("ca.pem"))) {
      builder.environment().put("PURGEDB_CA_FILE", "ca.pem");
    }
    return builder;
  }

  private Process startInBackground(String expectedOutput, String... arguments) throws IOException {
    Path logFile = directory.resolve(arguments[0] + ".log");
    Process process = startProcess(createCommand(arguments).redirectOutput(logFile.toFile()));
    try {
      Polling.waitUntil(
          expectedOutput,
          () -> Launcher.readFile(logFile),
          log -> log.contains(expectedOutput) || !process.isAlive());
      assertThat(Launcher.readFile(logFile)).contains(expectedOutput);
      return process;
    } catch (AssertionError failure) {
      process.destroy();
      throw failure;
    }
  }

  private Process startProcess(ProcessBuilder builder) throws IOException {
    return builder.directory(directory.toFile()).redirectErrorStream(true).start();
  }

  private String runToSuccess(ProcessBuilder builder) throws Exception {
    return runToExit(builder, 0);
  }

  private String runToExit(ProcessBuilder builder, int expectedStatus) throws Exception {
    Process process = startProcess(builder);
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as("%s: %s", builder.command(), output).isEqualTo(expectedStatus);
    return output;
  }

  private static void stopProcess(Process process) throws InterruptedException {
    process.destroy();
    process.waitFor();
  }
}
