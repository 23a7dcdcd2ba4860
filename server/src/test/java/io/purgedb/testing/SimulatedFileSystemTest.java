package io.purgedb.testing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.purgedb.runtime.FileSystemContract;
import io.purgedb.runtime.io.DiskFullException;
import io.purgedb.runtime.io.FileHandle;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SimulatedFileSystemTest extends FileSystemContract {
  private final SimulatedFileSystem disk = (SimulatedFileSystem) fileSystem;
  private Path path;

  SimulatedFileSystemTest() {
    super(new SimulatedFileSystem(new SplittableRandom(1)));
  }

  @BeforeEach
  void createDirectory() throws IOException {
    disk.createDirectories(directory);
    path = directory.resolve("file");
  }

  @Test
  void processCrashKeepsUnsyncedDataAndMarkersButPowerLossDoesNot() throws IOException {
    writeDurably("old");
    writeText("newer");
    disk.openMarker(directory).set(0, 5);
    disk.crashProcess();
    assertThat(readText()).isEqualTo("newer");
    assertThat(disk.openMarker(directory).get(0)).isEqualTo(5);
    disk.losePower(0);
    assertThat(readText()).isEqualTo("old");
    assertThat(disk.openMarker(directory).get(0)).isZero();
  }

  @Test
  void powerLossTearsWritesAtSectorBoundaries() throws IOException {
    writeDurably("a".repeat(16_384));
    writeText("b".repeat(16_384));
    disk.losePower(0.5);
    assertThat(readText()).matches("(a{512}|b{512}){32}").contains("ab", "ba");
  }

  @Test
  void powerLossRevertsUnsyncedDirectoryChanges() throws IOException {
    writeDurably("content");
    disk.rename(path, directory.resolve("renamed"));
    disk.delete(directory.resolve("renamed"));
    disk.open(directory.resolve("created")).sync();
    disk.losePower(0);
    assertThat(disk.findFilesContaining("content")).containsExactly(path);
    assertThat(disk.listAllFiles()).containsExactly(path);
  }

  @Test
  void restoreRollsBackFilesButNotMarkers() throws IOException {
    writeDurably("old");
    SimulatedFileSystem.Snapshot snapshot = disk.createSnapshot();
    writeDurably("new");
    disk.openMarker(directory).set(0, 5);
    disk.restore(snapshot);
    assertThat(readText()).isEqualTo("old");
    assertThat(disk.openMarker(directory).get(0)).isEqualTo(5);
  }

  @Test
  void fullDiskRefusesGrowthButAllowsOverwrites() throws IOException {
    disk.setCapacityBytes(4);
    assertThatThrownBy(() -> writeText("abcdef")).isInstanceOf(DiskFullException.class);
    writeText("xy");
    assertThat(readText()).isEqualTo("xycd");
  }

  @Test
  void crashPreventsTheChosenOperationAndAllLaterOnes() throws IOException {
    writeDurably("a");
    SimulatedProcess process = new Scheduler(1).createProcess("node");
    disk.crashAtOperation(2, process::crash);
    writeText("b");
    assertThatThrownBy(() -> writeText("c")).isInstanceOf(SimulatedCrashError.class);
    assertThatThrownBy(() -> writeText("d")).isInstanceOf(SimulatedCrashError.class);
    assertThat(process.isCrashed()).isTrue();
    assertThat(readText()).isEqualTo("b");
  }

  private void writeText(String text) throws IOException {
    try (FileHandle file = disk.open(path)) {
      file.write(ByteBuffer.wrap(text.getBytes(UTF_8)), 0);
    }
  }

  private void writeDurably(String text) throws IOException {
    writeText(text);
    disk.open(path).sync();
    disk.syncDirectory(directory);
  }

  private String readText() {
    return new String(disk.readAllBytes(path), UTF_8);
  }
}
