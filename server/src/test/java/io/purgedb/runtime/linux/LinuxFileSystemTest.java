package io.purgedb.runtime.linux;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.purgedb.runtime.FileSystemContract;
import io.purgedb.runtime.io.FileHandle;
import io.purgedb.runtime.scheduler.DiskScheduler;
import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class LinuxFileSystemTest extends FileSystemContract {
  private static final int F_SETFL = 4;
  private static final int O_APPEND = 0x400;

  LinuxFileSystemTest() {
    super(new LinuxFileSystem());
  }

  @Test
  void newFilesAreAccessibleToTheirOwnerOnly() throws IOException {
    fileSystem.open(directory.resolve("file")).close();
    assertThat(Files.getPosixFilePermissions(directory.resolve("file")))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
  }

  /** The status flags belong to the open file description, as does the last reported error. */
  @Test
  @SuppressWarnings("restricted")
  void durableWriteSharesNoOpenFileDescriptionWithSync() throws Throwable {
    Linker linker = Linker.nativeLinker();
    MethodHandle fcntl =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("fcntl"),
            FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT),
            Linker.Option.firstVariadicArg(2));
    Path renamed = directory.resolve("renamed");
    try (LinuxFileHandle file = (LinuxFileHandle) fileSystem.open(directory.resolve("file"))) {
      fileSystem.rename(directory.resolve("file"), renamed);
      assertThat((int) fcntl.invoke(file.getOpenDescriptor(), F_SETFL, O_APPEND)).isZero();

      file.write(ByteBuffer.wrap(new byte[] {1}), 0);
      file.write(ByteBuffer.wrap(new byte[] {2}), 0);
      file.writeDurably(ByteBuffer.allocateDirect(1).put(0, (byte) 3), 0);
    }

    assertThat(Files.readAllBytes(renamed)).containsExactly(3, 2);
  }

  @Test
  void cachedReadFillsTheWholeRangeOrFails() throws IOException {
    byte[] content = new byte[150_000];
    new SplittableRandom(1).nextBytes(content);
    try (FileHandle file = fileSystem.open(directory.resolve("file"))) {
      file.write(ByteBuffer.wrap(content), 1);
      byte[] target = new byte[content.length];
      assertThat(file.tryReadCached(target, target.length, 2)).isFalse();
      // tmpfs and some other file systems do not support RWF_NOWAIT.
      if (!file.tryReadCached(target, target.length, 1)) {
        assertThat(Files.getFileStore(directory).type()).isNotIn("ext4", "xfs");
        file.read(ByteBuffer.wrap(target), 1);
      }
      assertThat(target).isEqualTo(content);
    }
  }

  @Test
  void mappedReadSeesLaterWritesAndFailsOutsideTheFileOrAfterClose() throws IOException {
    FileHandle file = fileSystem.openMapped(directory.resolve("file"), 4);
    byte[] target = new byte[4];
    try (file) {
      file.write(ByteBuffer.wrap(new byte[] {1, 2, 3, 4}), 0);
      assertThat(file.tryReadCached(new byte[4], 4, 1)).isFalse();
      file.write(ByteBuffer.wrap(new byte[] {9}), 2);
      assertThat(file.tryReadCached(target, 3, 1)).isTrue();
      assertThat(target).containsExactly(2, 9, 4, 0);
    }
    assertThat(file.tryReadCached(target, 4, 0)).isFalse();
  }

  @Test
  void mappedReadThatFaultsLeavesTheErrorToABlockingRead() throws IOException {
    int sizeBytes = 1 << 16;
    try (FileHandle file = fileSystem.openMapped(directory.resolve("file"), sizeBytes)) {
      file.write(ByteBuffer.allocate(sizeBytes), 0);
      file.truncate(0);

      for (int length : new int[] {8, 4096}) {
        assertThat(file.tryReadCached(new byte[length], length, 8192)).isFalse();
        assertThat(catchThrowable(() -> file.read(ByteBuffer.allocate(length), 8192)))
            .isInstanceOf(IOException.class);
      }
    }
  }

  @Test
  void syncOfSeveralFilesSyncsEach() throws IOException {
    DiskScheduler scheduler = new DiskScheduler(System::nanoTime);
    try (FileHandle first = new LinuxFileHandle(directory.resolve("first"), scheduler);
        FileHandle second = new LinuxFileHandle(directory.resolve("second"), scheduler)) {
      for (FileHandle file : List.of(first, second)) {
        file.write(ByteBuffer.allocate(4096), 0);
        file.sync();
        file.write(ByteBuffer.allocate(4096), 0);
      }

      first.syncWith(List.of(second));
    }

    long syncCount =
        scheduler.getStatistics().getTotals().entrySet().stream()
            .filter(entry -> entry.getKey().operation() == DiskScheduler.Operation.SYNC)
            .mapToLong(entry -> entry.getValue().operationCount())
            .sum();
    assertThat(syncCount).isEqualTo(4);
  }

  @Test
  void mappedReadSucceedsOnlyForResidentPages() throws IOException {
    int sizeBytes = 256 << 20;
    try (FileHandle file =
        MappedFileHandle.open(
            directory.resolve("file"), sizeBytes, new DiskScheduler(System::nanoTime))) {
      file.truncate(sizeBytes);
      file.write(ByteBuffer.wrap(new byte[] {1, 2, 3, 4}), 4094);
      file.read(ByteBuffer.allocate(4), 4094);
      byte[] target = new byte[4];
      assertThat(file.tryReadCached(target, 4, sizeBytes - 4)).isFalse();
      if (file.tryReadCached(target, 4, 4094)) {
        assertThat(target).containsExactly(1, 2, 3, 4);
      } else {
        assertThat(Files.getFileStore(directory).type()).isNotIn("ext4", "xfs");
      }
    }
  }

  @Test
  void markerSurvivesReopeningAndIgnoresThePathOfTheDataDirectory() throws IOException {
    new LinuxFileSystem(Path.of("data"), directory)
        .openMarker(Path.of("data/worker0/store"))
        .set(7, -5);
    LinuxFileSystem reopened = new LinuxFileSystem(Path.of("data2"), directory);
    assertThat(reopened.openMarker(Path.of("data2/worker0/store")).get(7)).isEqualTo(-5);
    assertThat(reopened.openMarker(Path.of("data2/worker1/store")).get(7)).isZero();
  }

  @Test
  void eachClusterAndNodeHasItsOwnMarkers() {
    assertThat(SharedMemoryMarker.getNodeDirectory("first", 0))
        .isNotEqualTo(SharedMemoryMarker.getNodeDirectory("first", 1))
        .isNotEqualTo(SharedMemoryMarker.getNodeDirectory("second", 0));
  }
}
