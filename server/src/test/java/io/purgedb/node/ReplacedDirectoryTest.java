package io.purgedb.node;

import static io.purgedb.node.LocalCluster.ADMIN;
import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.testing.FileText;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

@Timeout(180)
final class ReplacedDirectoryTest {
  private static final String REPLACED_DISK = "[{\"node\":%d,\"cause\":\"directory_replaced\"}]";

  @TempDir private Path directory;

  @Test
  void receiptNamesACopiedDirectoryEvenAfterItsNodeLeftButNotARenamedOne() throws Exception {
    try (LocalCluster cluster = new LocalCluster(directory, 4).startNodes()) {
      sendRequest(cluster, "PUT", "/records?q=4", "");
      sendRequest(cluster, "PUT", "/records/patient", "{}");
      Path configFile = cluster.getConfigFile(3);
      String config = Files.readString(configFile);
      Path original = configFile.resolveSibling("renamed");

      cluster.getNode(3).close();
      Files.move(configFile.resolveSibling("data"), original);
      Files.writeString(configFile, "data_directory: renamed\n" + config);
      cluster.startNode(3);
      assertThat(eraseAndListDisks(cluster, "other")).isEqualTo("[]");

      cluster.getNode(4).close();
      try (Stream<Path> paths = Files.walk(original)) {
        for (Path path : paths.toList()) {
          Path target = configFile.resolveSibling("data").resolve(original.relativize(path));
          Files.copy(path, target, COPY_ATTRIBUTES);
        }
      }
      Files.writeString(configFile, config);
      cluster.startNode(3);
      assertThat(eraseAndListDisks(cluster, "patient")).isEqualTo(REPLACED_DISK, 3);

      sendRequest(cluster, "POST", "/_cluster/nodes", "{\"remove\":[3]}");
      while (sendRequest(cluster, "GET", "/_cluster/nodes", "").required("nodes").size() > 3) {
        Thread.sleep(50);
      }
      // A new process has none of the reports of earlier audits.
      cluster.getNode(0).close();
      cluster.startNode(0);
      assertThat(eraseAndListDisks(cluster, "patient")).isEqualTo(REPLACED_DISK, 3);
    }
  }

  @Test
  void receiptNamesTheDirectoryThatANodeUsedWhileItsDiskWasUnmounted() throws Exception {
    try (LocalCluster cluster = new LocalCluster(directory, 1).startNodes()) {
      cluster.createDatabase("records");
      Path data = cluster.getConfigFile(0).resolveSibling("data");
      cluster.getNode(0).close();
      Path unmounted = Files.move(data, data.resolveSibling("unmounted"));
      cluster.startNode(0);
      cluster.getNode(1).close();
      Files.move(data, data.resolveSibling("mount-point"));
      Files.move(unmounted, data);
      cluster.startNode(0);

      assertThat(eraseAndListDisks(cluster, "patient")).isEqualTo(REPLACED_DISK, 0);
    }
  }

  @Test
  void receiptNamesTheDiskOfANodeThatFinishedLeavingOnAMountPoint() throws Exception {
    try (LocalCluster cluster = new LocalCluster(directory, 4).startNodes()) {
      Path data = cluster.getConfigFile(3).resolveSibling("data");
      while (!hasRegisteredStore(data)) {
        Thread.sleep(50);
      }
      cluster.getNode(3).close();
      sendRequest(cluster, "POST", "/_cluster/nodes", "{\"remove\":[3]}");
      Files.move(data, data.resolveSibling("unmounted"));
      Path markers = NodeConfigFile.read(cluster.getConfigFile(3)).computeMarkerDirectory();
      try (Stream<Path> paths = Files.walk(markers)) {
        for (Path path : paths.toList().reversed()) {
          Files.delete(path);
        }
      }

      cluster.startNode(3);
      while (sendRequest(cluster, "GET", "/_cluster/nodes", "").required("nodes").size() > 3) {
        Thread.sleep(50);
      }

      sendRequest(cluster, "PUT", "/records?q=1", "");
      assertThat(eraseAndListDisks(cluster, "patient")).isEqualTo(REPLACED_DISK, 3);
    }
  }

  @Test
  void receiptNamesNoDirectoryOfRelease020WhichRecordedNone() throws Exception {
    Path archive =
        Path.of(System.getProperty("purgedb.home"), "server/src/test/data-directories/0.2.0.zip");
    try (FileSystem zip = FileSystems.newFileSystem(archive)) {
      FormatCompatibilityTest.copyDataDirectories(zip.getPath("/"), directory.resolve("former"));
    }
    Path current = directory.resolve("current");
    FormatCompatibilityTest.copyDataDirectories(directory.resolve("former"), current);

    try (LocalCluster cluster = new LocalCluster(current, 3).startNodes()) {
      sendRequest(cluster, "PUT", "/records?q=1", "");
      String disks = eraseAndListDisks(cluster, "patient");

      assertThat(disks).doesNotContain("directory_replaced");
    }
  }

  /** The cache file is absent for a moment while the node replaces it. */
  private static boolean hasRegisteredStore(Path data) throws IOException {
    try {
      Path cache = data.resolve("metadata/cache");
      return FileText.readNodeFiles(
              data.resolveSibling("node.yaml"), List.of(data.resolve("key.0"), cache))
          .get(cache)
          .contains("_store/3/0");
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  /** Erases {@code id}, and returns the member {@code unerased_disks} of the final receipt. */
  private static String eraseAndListDisks(LocalCluster cluster, String id) throws Exception {
    String order = "{\"reference\":\"r\",\"ids\":[\"" + id + "\"]}";
    JsonNode receipt = sendRequest(cluster, "POST", "/records/_erasures", order);
    String path = "/records/_erasures/" + receipt.required("id").asString();
    while (!receipt.path("state").asString("").equals("erased")) {
      Thread.sleep(50);
      receipt = sendRequest(cluster, "GET", path, "");
    }
    return receipt.required("unerased_disks").toString();
  }

  /** Returns the body of the first response whose status is not 503. */
  private static JsonNode sendRequest(LocalCluster cluster, String method, String path, String body)
      throws Exception {
    while (true) {
      LocalCluster.Reply reply = cluster.send(0, ADMIN, method, path, body);
      if (reply.getStatus() != 503) {
        return reply.expectStatus(reply.getStatus());
      }
      Thread.sleep(50);
    }
  }
}
