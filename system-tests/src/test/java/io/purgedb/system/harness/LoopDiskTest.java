package io.purgedb.system.harness;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;

@EnabledIfEnvironmentVariable(named = "PURGEDB_DEVICE_TESTS", matches = "1")
class LoopDiskTest {
  @Test
  void shutdownDiscardsOnlyUnsyncedWrites(@TempDir Path directory) throws IOException {
    LoopDisk disk = new LoopDisk(directory.resolve("image"), directory.resolve("data"));
    Path file = disk.mountPoint().resolve("file");
    disk.createFileSystem();
    try {
      Files.writeString(file, "synced", CREATE, SYNC);
      Files.writeString(file, "cached", WRITE);

      disk.shutDownFileSystem();

      assertThatIOException().isThrownBy(() -> Files.writeString(file, "failed", WRITE));
      disk.remountFileSystem();
      assertThat(file).hasContent("synced");
    } finally {
      disk.unmountFileSystem();
    }
  }
}
