package io.purgedb.replication.copy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.purgedb.runtime.io.DiskFullException;
import io.purgedb.testing.SimulatedFileSystem;
import java.io.IOException;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

final class WitnessFileTest {
  private final SimulatedFileSystem disk = new SimulatedFileSystem(new SplittableRandom(1));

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

  private WitnessFile openFile() throws IOException {
    return new WitnessFile(disk, Path.of("/witness"), 0, 0);
  }
}
