package io.purgedb.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.purgedb.system.harness.ClusterOptions;
import io.purgedb.system.harness.Polling;
import io.purgedb.system.harness.Reply;
import io.purgedb.system.harness.TestCluster;
import io.purgedb.system.harness.TestNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FullDiskTest {
  private static final Map<String, String> LARGE_BODY = Map.of("scan", "x".repeat(100_000));

  @TempDir Path directory;
  private final List<Path> mountPoints = new ArrayList<>();

  @AfterEach
  void unmountDisks() throws Exception {
    for (Path mountPoint : mountPoints) {
      assertThat(runProgram("umount", mountPoint.toString())).isZero();
    }
  }

  @Test
  void refusesWritesBelowTheReserveButServesReadsAndPurges() {
    ClusterOptions options =
        ClusterOptions.THREE_SMALL_NODES.withSettings(Map.of("storage.disk_reserve", "1000TiB"));
    try (TestCluster cluster = TestCluster.startCluster(directory, options)) {
      TestNode node = cluster.getNode(0);
      node.sendUntilDefinite("PUT", "/scans", null);
      waitForWriteStatus(node, 507);
      node.sendUntilDefinite("GET", "/scans/probe", null).expectStatus(404);
      node.sendUntilDefinite("POST", "/scans/_purge", Map.of("probe", "*")).expectStatus(201);
      assertThat(node.runCommand(0, "status")).contains("disk full");
    }
  }

  @Test
  void revokesUsersAndDeletesADatabaseWithAReceiptBelowTheReserve() throws Exception {
    ClusterOptions options =
        ClusterOptions.THREE_SMALL_NODES.withSettings(Map.of("storage.disk_reserve", "17MiB"));
    try (TestCluster cluster = TestCluster.startCluster(directory, options)) {
      TestNode node = cluster.getNode(0);
      node.sendUntilDefinite("PUT", "/scans", null);
      node.sendUntilDefinite("PUT", "/_users", null);
      String userPath = "/_users/org.couchdb.user:ana";
      String revision =
          node.putDocument(
              userPath,
              Map.of(
                  "name",
                  "ana",
                  "type",
                  "user",
                  "roles",
                  List.of(),
                  "password",
                  "long-password-17"));
      node.putDocument("/scans/first", LARGE_BODY);
      Map<String, Object> order = Map.of("ids", List.of("first"), "reference", "case 17");
      node.sendUntilDefinite("POST", "/scans/_erasures", order).expectStatus(202);
      for (TestNode each : cluster.getNodes()) {
        each.stopProcess();
        Path configFile = each.getDirectory().resolve("node.yaml");
        Files.writeString(configFile, Files.readString(configFile).replace("17MiB", "1000TiB"));
      }
      cluster.restoreNodes();
      waitForWriteStatus(node, 507);

      node.sendUntilDefinite("DELETE", "/scans", null);
      Polling.waitUntil(
          "the end of the deletion",
          () -> node.sendRequest("PUT", "/scans", null),
          reply -> reply.status() == 201 || reply.status() == 412);
      node.sendUntilDefinite("DELETE", userPath + "?rev=" + revision, null);
      node.sendUntilDefinite("GET", userPath, null).expectStatus(404);
    }
  }

  @Test
  void acceptsWritesAgainAfterPurgesFreeAFullFileSystem() throws Exception {
    for (int nodeId = 0; nodeId < 3; nodeId++) {
      Path mountPoint = Files.createDirectories(directory.resolve("node" + nodeId + "/data"));
      assumeTrue(
          runProgram("mount", "-t", "tmpfs", "-o", "size=128m", "tmpfs", mountPoint.toString())
              == 0,
          "mounting a size-limited file system needs root");
      mountPoints.add(mountPoint);
    }
    ClusterOptions options =
        ClusterOptions.THREE_SMALL_NODES.withSettings(Map.of("storage.disk_reserve", "64MiB"));
    try (TestCluster cluster = TestCluster.startCluster(directory, options)) {
      TestNode node = cluster.getNode(0);
      node.sendUntilDefinite("PUT", "/scans", null);
      node.putDocument("/scans/kept", LARGE_BODY);
      Map<String, String> purges = new HashMap<>();
      Reply reply;
      do {
        String id = "scan" + purges.size();
        purges.put(id, "*");
        reply = node.sendRequest("PUT", "/scans/" + id, LARGE_BODY);
      } while (reply.status() != 507 && purges.size() < 2000);
      assertThat(reply.expectStatus(507).get("error").asString()).isEqualTo("insufficient_storage");

      node.sendUntilDefinite("GET", "/scans/kept", null).expectStatus(200);
      node.sendUntilDefinite("POST", "/scans/_purge", purges).expectStatus(201);
      waitForWriteStatus(node, 201);
      node.sendUntilDefinite("GET", "/scans/scan0", null).expectStatus(404);
      assertThat(
              node.sendUntilDefinite("GET", "/scans/kept", null)
                  .expectStatus(200)
                  .get("scan")
                  .asString())
          .isEqualTo(LARGE_BODY.get("scan"));
    }
  }

  private static void waitForWriteStatus(TestNode node, int expectedStatus) {
    Polling.waitUntil(
        "status " + expectedStatus,
        () -> node.sendRequest("POST", "/scans", Map.of()),
        reply -> reply.status() == expectedStatus);
  }

  private static int runProgram(String... command) throws Exception {
    return new ProcessBuilder(command).start().waitFor();
  }
}
