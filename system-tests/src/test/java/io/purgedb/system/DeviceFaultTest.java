package io.purgedb.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.purgedb.runtime.io.FileHandle;
import io.purgedb.runtime.linux.LinuxFileSystem;
import io.purgedb.system.harness.ClusterOptions;
import io.purgedb.system.harness.Launcher;
import io.purgedb.system.harness.TestCluster;
import io.purgedb.system.harness.TestNode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;

/**
 * Write errors and torn blocks on ext4, on a loop device whose sparse image is in a tmpfs. They
 * check the simulated disk's assumptions against the kernel. They are off by default because they
 * need root and a loop device; run them after a change of the log's I/O. See {@code
 * journal/device-faults.md}.
 */
@EnabledIfEnvironmentVariable(named = "PURGEDB_DEVICE_TESTS", matches = "1")
class DeviceFaultTest {
  private static final int BLOCK_BYTES = 4096;
  private static final int DOCUMENT_COUNT = 42;
  private static final ClusterOptions ONE_NODE = new ClusterOptions(1, 1, 512, Map.of(), false);
  private static final String MOUNT_COMMAND = "mount -o loop,noatime device/image node0/data";

  @TempDir Path directory;

  @BeforeEach
  void mountDevice() {
    // A failed write of a journal would make the file system read-only.
    runScript(
        "mkdir -p device node0/data; mount -t tmpfs -o size=1g tmpfs device;"
            + " mkfs.ext4 -q -b 4096 -O ^has_journal -E lazy_itable_init=0 device/image 1g;"
            + MOUNT_COMMAND);
  }

  @AfterEach
  void unmountDevice() {
    runScript("umount --lazy node0/data device");
  }

  @Test
  void commitFailsAlthoughASyncOfTheEraserHasConsumedTheError() throws IOException {
    try (FileHandle file = new LinuxFileSystem().open(directory.resolve("node0/data/log"))) {
      file.writeDurably(ByteBuffer.allocateDirect(16 * BLOCK_BYTES), 0);
      startWriteErrors();
      // This is the state of a commit that has dirtied its pages, but has not yet synced them.
      file.write(ByteBuffer.allocate(BLOCK_BYTES), 0);
      assertThatIOException().isThrownBy(file::sync);
      stopWriteErrors();

      assertThatIOException()
          .isThrownBy(() -> file.writeDurably(ByteBuffer.allocateDirect(1), 15 * BLOCK_BYTES));
    }
  }

  @Test
  void retryAfterAFailedCommitAndARestartReachesTheDevice() {
    Map<String, String> body = Map.of("scan", "x".repeat(100_000));
    try (TestCluster cluster = TestCluster.startCluster(directory, ONE_NODE)) {
      TestNode node = cluster.getNode(0);
      saveDocuments(node);
      node.pauseProcess();
      startWriteErrors();
      node.resumeProcess();
      assertThat(node.sendRequest("PUT", "/records/retried", body).isDefinite()).isFalse();
      node.killProcessIfRunning();
      stopWriteErrors();

      cluster.restoreNodes();
      // Status 409 claims that the first attempt was saved.
      assertThat(node.sendUntilDefinite("PUT", "/records/retried", body).status()).isIn(201, 409);
      node.killProcess();
      rebootMachine(cluster);

      assertThat(
              node.sendRequest("GET", "/records/retried", null)
                  .expectStatus(200)
                  .path("scan")
                  .asString())
          .isEqualTo(body.get("scan"));
      assertDocumentsExist(node);
    }
  }

  @Test
  void tornFirstBlockOfACommitDamagesNoEarlierCommit() throws IOException {
    try (TestCluster cluster = TestCluster.startCluster(directory, ONE_NODE)) {
      TestNode node = cluster.getNode(0);
      saveDocuments(node);
      node.putDocument("/records/torn", Map.of("note", "QZTORN"));
      node.killProcess();

      Path segment = node.getFiles().findFilesContaining("QZTORN").getFirst();
      byte[] content = Files.readAllBytes(segment);
      int blockOffset = node.getFiles().findOffset(segment, "QZTORN") / BLOCK_BYTES * BLOCK_BYTES;
      // A power loss during that commit would have prevented all later ones.
      Arrays.fill(content, blockOffset, content.length, (byte) 0);
      Arrays.fill(content, blockOffset, blockOffset + BLOCK_BYTES, (byte) 0x5A);
      Files.write(segment, content);
      rebootMachine(cluster);

      node.sendRequest("GET", "/records/torn", null).expectStatus(404);
      assertDocumentsExist(node);
    }
  }

  private static void saveDocuments(TestNode node) {
    node.sendUntilDefinite("PUT", "/records?q=1", null);
    for (int index = 0; index < DOCUMENT_COUNT; index++) {
      node.putDocument("/records/id" + index, Map.of());
    }
  }

  private static void assertDocumentsExist(TestNode node) {
    for (int index = 0; index < DOCUMENT_COUNT; index++) {
      node.sendRequest("GET", "/records/id" + index, null).expectStatus(200);
    }
  }

  /** Makes every write to a block of zeros fail, because the image has no space for it. */
  private void startWriteErrors() {
    runScript(
        "sync -f node0/data; fallocate --dig-holes device/image;"
            + " mount -o remount,size=$(du -B1 device/image | cut -f1) device");
  }

  private void stopWriteErrors() {
    runScript("mount -o remount,size=1g device");
  }

  /** Drops the page cache of the device and the markers, and starts the node. */
  private void rebootMachine(TestCluster cluster) {
    runScript("umount node0/data; " + MOUNT_COMMAND);
    cluster.getNode(0).getFiles().deleteMarkers();
    cluster.restoreNodes();
  }

  private void runScript(String script) {
    Path logFile = directory.resolve("script.log");
    Process process =
        Launcher.startProgram(
            logFile, List.of("bash", "-ec", "cd \"$0\"; " + script, directory.toString()));
    assertThat(process.onExit().join().exitValue()).as(() -> Launcher.readFile(logFile)).isZero();
  }
}
