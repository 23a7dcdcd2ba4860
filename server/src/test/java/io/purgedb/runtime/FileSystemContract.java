package io.purgedb.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.purgedb.runtime.io.FileHandle;
import io.purgedb.runtime.io.FileSystem;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The behavior that the real and the simulated file system share. */
public abstract class FileSystemContract {
  protected final FileSystem fileSystem;
  @TempDir protected Path directory;

  protected FileSystemContract(FileSystem fileSystem) {
    this.fileSystem = fileSystem;
  }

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
  void durableWriteNeedsDirectBufferAndConsumesIt() throws IOException {
    ByteBuffer source = ByteBuffer.allocateDirect(4).putInt(0x01020304).position(1);
    ByteBuffer target = ByteBuffer.allocate(4);
    try (FileHandle file = fileSystem.open(directory.resolve("file"))) {
      file.writeDurably(source, 5);
      file.read(target, 4);
      assertThat(source.remaining()).isZero();
      assertThat(target.getInt(0)).isEqualTo(0x020304);
      assertThatThrownBy(() -> file.writeDurably(ByteBuffer.allocate(1), 0))
          .isInstanceOf(IllegalArgumentException.class);
    }
  }

  @Test
  void refusesAccessAfterClose() throws IOException {
    FileHandle file = fileSystem.open(directory.resolve("file"));
    file.close();
    file.close();
    assertThatThrownBy(() -> file.write(ByteBuffer.allocate(1), 0))
        .isInstanceOf(ClosedChannelException.class);
    assertThat(file.tryReadCached(new byte[1], 1, 0)).isFalse();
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
    try (FileHandle file = fileSystem.open(nested.resolve("x"))) {
      file.write(ByteBuffer.allocate(7), 0);
    }
    fileSystem.rename(nested.resolve("x"), nested.resolve("y"));
    fileSystem.syncDirectory(nested);
    assertThat(fileSystem.list(nested)).containsExactly(nested.resolve("y"), nested.resolve("z"));
    try (FileHandle file = fileSystem.open(nested.resolve("y"))) {
      assertThat(file.getSize()).isEqualTo(7);
    }
    assertThatThrownBy(() -> fileSystem.delete(nested))
        .isInstanceOf(DirectoryNotEmptyException.class);
    fileSystem.delete(nested.resolve("z"));
    fileSystem.delete(nested.resolve("z"));
    assertThat(fileSystem.exists(nested.resolve("z"))).isFalse();
    assertThat(fileSystem.getFreeBytes(nested)).isPositive();
  }

  @Test
  void holesReadAsZerosAndHandlesOutliveTheirNames() throws IOException {
    try (FileHandle file = fileSystem.open(directory.resolve("file"))) {
      file.write(ByteBuffer.wrap(new byte[] {1, 2, 3}), 0);
      file.truncate(1);
      fileSystem.delete(directory.resolve("file"));
      file.write(ByteBuffer.wrap(new byte[] {4}), 3);
      file.truncate(5);
      ByteBuffer target = ByteBuffer.allocate(5);
      file.read(target, 0);
      assertThat(target.array()).containsExactly(1, 0, 0, 4, 0);
    }
  }

  private static ByteBuffer allocateBuffer(boolean isDirect, int capacity) {
    return isDirect ? ByteBuffer.allocateDirect(capacity) : ByteBuffer.allocate(capacity);
  }
}
