package io.purgedb.replication.copy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.purgedb.cluster.ClusterMetadata;
import io.purgedb.runtime.io.DiskFullException;
import io.purgedb.testing.SimulatedFileSystem;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class WitnessFileTest {
  private final SimulatedFileSystem disk = new SimulatedFileSystem(new SplittableRandom(1));
  private final WitnessDirectory directory =
      new WitnessDirectory(disk, Path.of("/witness"), Path.of("/data/metadata"));

  @Test
  void damagedSlotLeavesThePreviousCounter() throws IOException {
    openFile().raiseCounter(5);
    openFile().raiseCounter(6);
    assertThat(openFile().raiseCounter(2)).isEqualTo(6);

    disk.flipBit(disk.listAllFiles().getFirst(), 4096 + 6);

    assertThat(openFile().getCounter()).isEqualTo(5);
  }

  @Test
  void fullDiskRefusesOnlyTheFirstCounter() throws IOException {
    disk.setCapacityBytes(0);
    WitnessFile file = openFile();
    assertThatThrownBy(() -> file.raiseCounter(1)).isInstanceOf(DiskFullException.class);
    disk.cancelFaults();
    file.raiseCounter(1);
    disk.setCapacityBytes(disk.getUsedBytes());

    file.raiseCounter(2);

    disk.losePower();
    assertThat(openFile().getCounter()).isEqualTo(2);
  }

  @Test
  void counterOfAnotherClusterAccusesNoWorker() throws IOException {
    openFile().raiseCounter(5);

    assertThat(directory.openFile(createState("second"), 0, 0).raiseCounter(1)).isEqualTo(1);
    assertThat(openFile().getCounter()).isEqualTo(5);
  }

  @ParameterizedTest
  @ValueSource(strings = {"/witness", "/data/metadata"})
  void takesOverTheCounterOfRelease050Once(String legacyPath) throws IOException {
    new WitnessFile(disk, Path.of(legacyPath), "witness-node0-worker0").raiseCounter(5);
    disk.setCapacityBytes(disk.getUsedBytes());
    assertThat(openFile().raiseCounter(6)).isEqualTo(6);
    disk.cancelFaults();

    assertThat(openFile().getCounter()).isEqualTo(6);
    assertThat(openFile().getCounter()).isEqualTo(6);
    assertThat(directory.openFile(createState("second"), 0, 0).getCounter()).isZero();
  }

  private static ClusterMetadata createState(String clusterId) {
    return new ClusterMetadata(
        1, clusterId, 0, new TreeMap<>(), List.of(), Map.of(), Map.of(), List.of(), Map.of());
  }

  private WitnessFile openFile() throws IOException {
    return directory.openFile(createState("first"), 0, 0);
  }
}
