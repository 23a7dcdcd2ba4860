package io.purgedb.node;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.purgedb.runtime.linux.LinuxFileSystem;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataDirectoryTest {
  @TempDir Path directory;

  private void openAndClose(int nodeId, int workerCount) throws IOException {
    DataDirectory.open(new LinuxFileSystem(), directory, nodeId, workerCount).close();
  }

  @Test
  void refusesAnotherNodeIdOrWorkerCount() throws IOException {
    openAndClose(1, 4);
    assertThatThrownBy(() -> openAndClose(2, 4)).hasMessageContaining("node1-workers4");
    assertThatThrownBy(() -> openAndClose(1, 2)).hasMessageContaining("node1-workers4");
    openAndClose(1, 4);
  }
}
