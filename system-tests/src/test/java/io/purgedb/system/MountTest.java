package io.purgedb.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.purgedb.system.harness.ClusterOptions;
import io.purgedb.system.harness.Polling;
import io.purgedb.system.harness.TestCluster;
import io.purgedb.system.harness.TestNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The file systems of containers and hardened machines. Mounting them needs root. */
class MountTest {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path directory;

  private final List<Path> mountPoints = new ArrayList<>();

  @AfterEach
  void unmountFileSystems() throws Exception {
    for (Path mountPoint : mountPoints.reversed()) {
      assertThat(runProgram("umount", mountPoint.toString())).isZero();
    }
  }

  @Test
  void refusesAWitnessInTheLayerOfAContainer() throws Exception {
    try (TestCluster cluster = TestCluster.startCluster(directory, 1)) {
      TestNode node = cluster.getNode(0);
      node.stopProcess();
      mountOverlay(node.getDirectory().resolve("data-witness"));

      node.startProcess();
      node.waitUntilListeningOrExited();

      assertThat(node.isRunning()).isFalse();
      assertThat(node.readLog()).contains("is on overlay, so it would not outlast data_directory");
    }
  }

  @Test
  void receiptNamesAnOverlayThatHidesAnotherMount() throws Exception {
    Path dataDirectory = directory.resolve("node0/data");
    mountFileSystem(dataDirectory, "tmpfs", "size=1m");
    mountOverlay(dataDirectory);
    try (TestCluster cluster = TestCluster.startCluster(directory, 1)) {
      TestNode node = cluster.getNode(0);
      node.sendUntilDefinite("PUT", "/patients", null);
      node.putDocument("/patients/p1", Map.of("name", "Ada"));
      Object order = Map.of("reference", "case 17", "ids", List.of("p1"));
      String orderId =
          node.sendUntilDefinite("POST", "/patients/_erasures", order)
              .expectStatus(202)
              .get("id")
              .asString();

      JsonNode receipt =
          Polling.waitUntil(
              "the state erased",
              () -> node.sendRequest("GET", "/patients/_erasures/" + orderId, null).body(),
              body -> body.path("state").asString("").equals("erased"));

      assertThat(receipt.get("unerased_disks").toString()).contains("overwrite_ineffective");
    }
  }

  @Test
  void loadsEveryNativeLibraryAtTheStartFromOneDirectory() throws Exception {
    Path temporaryDirectory = directory.resolve("tmp");
    mountFileSystem(temporaryDirectory, "tmpfs", "noexec");
    ClusterOptions options =
        ClusterOptions.THREE_SMALL_NODES.withSettings(
            Map.of("storage.compression_threshold", "0KiB"));
    try (TestCluster cluster = TestCluster.startCluster(directory, options)) {
      TestNode node = cluster.getNode(0);
      Path optionsFile = node.getDirectory().resolve("jvm.options");
      String temporaryOption = "-Djava.io.tmpdir=" + temporaryDirectory + "\n";
      node.stopProcess();
      Files.writeString(optionsFile, temporaryOption);
      node.startProcess();
      node.waitUntilListeningOrExited();
      assertThat(node.readLog()).contains("Set PURGEDB_NATIVE_DIRECTORY");

      Files.writeString(optionsFile, temporaryOption + "-Dio.netty.native.workdir=" + directory);
      node.startProcess();
      node.waitUntilUp();
      node.sendUntilDefinite("PUT", "/patients", null);
      node.putDocument("/patients/p1", Map.of("note", "asthma ".repeat(500)));

      node.sendUntilDefinite("GET", "/patients/p1", null).expectStatus(200);
    }
  }

  private void mountOverlay(Path mountPoint) throws Exception {
    List<String> options = new ArrayList<>();
    for (String name : List.of("lowerdir", "upperdir", "workdir")) {
      options.add(name + "=" + Files.createDirectory(directory.resolve(name)));
    }
    mountFileSystem(mountPoint, "overlay", String.join(",", options));
  }

  private void mountFileSystem(Path mountPoint, String type, String options) throws Exception {
    Files.createDirectories(mountPoint);
    assumeTrue(runProgram("mount", "-t", type, "-o", options, type, mountPoint.toString()) == 0);
    mountPoints.add(mountPoint);
  }

  private static int runProgram(String... command) throws IOException, InterruptedException {
    return new ProcessBuilder(command).inheritIO().start().waitFor();
  }
}
