package io.purgedb.cluster;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.testing.SimulatedFileSystem;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class MetadataEncryptionTest {
  private static final int NODE_COUNT = 3;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void newVoterNeverStoresTheRaftLogInPlaintext(long seed) {
    SimulatedMetadataGroup group = new SimulatedMetadataGroup(seed, NODE_COUNT);
    Set<String> syncedContents = new TreeSet<>();
    for (int nodeId = 0; nodeId < NODE_COUNT; nodeId++) {
      group.encryptions[nodeId].setHasKey(true);
      recordSyncedFiles(group.disks[nodeId], syncedContents);
    }
    group.startAllNodes();
    String clusterId = group.createDatabase(0, "qzfirst").clusterId();

    group.losePower(1);
    group.replaceDisk(1);
    recordSyncedFiles(group.disks[1], syncedContents);
    group.startNode(1);
    group.createDatabase(1, "qzsecond");

    assertThat(group.disks[1].containsText("qzfirst")).isTrue();
    assertThat(group.disks[1].containsText(clusterId)).isTrue();
    assertThat(syncedContents.stream().filter(text -> text.contains("qzfirst")).count()).isZero();
    assertThat(syncedContents.stream().filter(text -> text.contains(clusterId)).count()).isZero();
  }

  private static void recordSyncedFiles(SimulatedFileSystem disk, Set<String> contents) {
    disk.setSyncListener(
        () ->
            disk.listAllFiles()
                .forEach(path -> contents.add(new String(disk.readAllBytes(path), ISO_8859_1))));
  }
}
