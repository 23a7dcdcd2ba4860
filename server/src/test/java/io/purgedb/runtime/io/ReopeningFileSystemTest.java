package io.purgedb.runtime.io;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.purgedb.runtime.linux.LinuxFileSystem;
import io.purgedb.testing.SimulatedFileSystem;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ReopeningFileSystemTest {
  @Test
  void blockingReadReopensAnEvictedFileButNoClosedOne(@TempDir Path directory) throws IOException {
    ReopeningFileSystem cache =
        new ReopeningFileSystem(new LinuxFileSystem(), 1, new BadBlocks(false));
    FileHandle first = cache.openMapped(Files.write(directory.resolve("first"), new byte[] {1}), 1);
    FileHandle second =
        cache.openMapped(Files.write(directory.resolve("second"), new byte[] {2}), 1);

    assertThat(first.tryReadCached(new byte[1], 1, 0)).isFalse();
    assertThat(readFirstByte(first)).isEqualTo(1);
    assertThat(readFirstByte(second)).isEqualTo(2);

    first.close();
    second.close();
    assertThatThrownBy(() -> readFirstByte(first)).isInstanceOf(IOException.class);
  }

  @Test
  void syncReportsTheErrorThatAFailedReadReceived() throws IOException {
    SimulatedFileSystem disk = new SimulatedFileSystem(new SplittableRandom(1));
    Path path = Path.of("/store/file");
    disk.createDirectories(path.getParent());
    FileHandle file = new ReopeningFileSystem(disk, 8, new BadBlocks(true)).open(path);
    file.write(ByteBuffer.allocate(1), 0);
    disk.injectReadError(path, 0);
    disk.failAtOperation(1);

    assertThatThrownBy(() -> readFirstByte(file)).isInstanceOf(IOException.class);

    assertThatThrownBy(file::sync).hasMessage("an earlier sync failed");
  }

  @Test
  void syncReportsTheErrorThatAnotherSyncOfItsFileReceived() throws IOException {
    SimulatedFileSystem disk = new SimulatedFileSystem(new SplittableRandom(1));
    Path path = Path.of("/store/file");
    disk.createDirectories(path.getParent());
    FileHandle file = new ReopeningFileSystem(disk, 8, new BadBlocks(false)).open(path);
    file.write(ByteBuffer.allocate(1), 0);
    disk.failAtOperation(1);
    assertThatThrownBy(file::sync).isInstanceOf(IOException.class);

    assertThatThrownBy(() -> file.syncWith(List.of())).hasMessage("an earlier sync failed");
  }

  private static int readFirstByte(FileHandle file) throws IOException {
    ByteBuffer target = ByteBuffer.allocate(1);
    file.read(target, 0);
    return target.get(0);
  }
}
