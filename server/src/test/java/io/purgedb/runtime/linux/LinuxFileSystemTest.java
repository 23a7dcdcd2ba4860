package io.purgedb.runtime.linux;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.purgedb.runtime.FileHandle;
import io.purgedb.runtime.FileSystem;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LinuxFileSystemTest {
  private final FileSystem fileSystem = new LinuxFileSystem();
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readsWhatWasWritten(boolean isDirect) throws IOException {
    byte[] bytes = new byte[1_000_003];
    new Random(1).nextBytes(bytes);
    ByteBuffer source = allocateBuffer(isDirect, bytes.length).put(bytes).position(3);
    ByteBuffer target = allocateBuffer(isDirect, bytes.length).position(3);
    try (FileHandle file = fileSystem.open(directory.resolve("file"))) {
      file.write(source, 10);
      file.sync();
      file.read(target, 10);
      assertThat(source.remaining() + target.remaining()).isZero();
      assertThat(target.position(3)).isEqualTo(source.position(3));
      assertThat(file.getSize()).isEqualTo(1_000_010);
      file.truncate(20);
      assertThatThrownBy(() -> file.read(target, 10)).isInstanceOf(EOFException.class);
    }
  }

  @Test
  void cachedReadFillsTheWholeBufferOrLeavesItsPosition() throws IOException {
    try (FileHandle file = fileSystem.open(directory.resolve("file"))) {
      file.write(ByteBuffer.wrap(new byte[] {1, 2, 3, 4}), 0);
      ByteBuffer target = ByteBuffer.allocateDirect(4).position(1);
      assertThat(file.tryReadCached(target, 2)).isFalse();
      assertThat(target.position()).isEqualTo(1);
      // tmpfs and some other file systems do not support RWF_NOWAIT.
      if (!file.tryReadCached(target, 1)) {
        assertThat(Files.getFileStore(directory).type()).isNotIn("ext4", "xfs");
        file.read(target, 1);
      }
      assertThat(target.flip().getInt()).isEqualTo(0x020304);
    }
  }

  @Test
  void refusesAccessAfterClose() throws IOException {
    FileHandle file = fileSystem.open(directory.resolve("file"));
    file.close();
    file.close();
    assertThatThrownBy(() -> file.write(ByteBuffer.allocate(1), 0))
        .isInstanceOf(ClosedChannelException.class);
    assertThat(file.tryReadCached(ByteBuffer.allocateDirect(1), 0)).isFalse();
  }

  @Test
  void createsRenamesListsAndDeletesEntries() throws IOException {
    Path nested = directory.resolve("a/b");
    assertThatThrownBy(() -> fileSystem.open(nested.resolve("x")))
        .isInstanceOf(NoSuchFileException.class);
    fileSystem.createDirectories(nested);
    fileSystem.createDirectories(nested);
    fileSystem.open(nested.resolve("z")).close();
    fileSystem.open(nested.resolve("y")).close();
    Files.writeString(nested.resolve("x"), "content");
    fileSystem.rename(nested.resolve("x"), nested.resolve("y"));
    fileSystem.syncDirectory(nested);
    assertThat(fileSystem.list(nested)).containsExactly(nested.resolve("y"), nested.resolve("z"));
    assertThat(nested.resolve("y")).hasContent("content");
    assertThat(Files.getPosixFilePermissions(nested.resolve("z")))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    fileSystem.delete(nested.resolve("z"));
    fileSystem.delete(nested.resolve("z"));
    assertThat(fileSystem.exists(nested.resolve("z"))).isFalse();
    assertThat(fileSystem.getFreeBytes(nested)).isPositive();
  }

  @Test
  void markerBelongsToOneDirectoryAndSurvivesReopening() throws IOException {
    Path other = directory.resolve("other");
    try {
      fileSystem.openMarker(directory).set(7, -5);
      assertThat(fileSystem.openMarker(directory).get(7)).isEqualTo(-5);
      assertThat(fileSystem.openMarker(other).get(7)).isZero();
      assertThat(directory).isEmptyDirectory();
    } finally {
      Files.delete(SharedMemoryMarker.getPath(directory));
      Files.delete(SharedMemoryMarker.getPath(other));
    }
  }

  private static ByteBuffer allocateBuffer(boolean isDirect, int capacity) {
    return isDirect ? ByteBuffer.allocateDirect(capacity) : ByteBuffer.allocate(capacity);
  }
}
