package io.purgedb.runtime.linux;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.purgedb.runtime.scheduler.DiskScheduler;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DurableWriterTest {
  private static final int RANGE_BYTES = 2 << 20;

  @Test
  void syncsEachGroupedWriteWhetherOrNotItsBlocksWereWritten(@TempDir Path directory)
      throws IOException {
    Path path = directory.resolve("sparse");
    DiskScheduler scheduler = new DiskScheduler(System::nanoTime);
    MemorySegment source = Arena.ofAuto().allocate(4096).fill((byte) 7);
    try (LinuxFileHandle file = new LinuxFileHandle(path, scheduler)) {
      file.write(ByteBuffer.allocate(RANGE_BYTES), 0);
      file.write(ByteBuffer.allocate(RANGE_BYTES), 2 * RANGE_BYTES);
      file.sync();
      try (DurableWriter writer = DurableWriter.open(file.getOpenDescriptor(), path, scheduler)) {
        assumeTrue(OverwriteSupport.isExt4WithoutDataJournal(path));
        for (int offset : new int[] {4096, RANGE_BYTES - 1, RANGE_BYTES, 3 * RANGE_BYTES}) {
          assertThat(writer.trySubmitWrite(source, offset, System.nanoTime()).join()).isPositive();
          assertThat(Arrays.copyOfRange(Files.readAllBytes(path), offset, offset + 4096))
              .containsOnly(7);
        }
        assertThat(scheduler.getStatistics().getTotals().entrySet())
            .filteredOn(entry -> entry.getKey().operation() == DiskScheduler.Operation.FLUSH)
            .extracting(entry -> entry.getValue().operationCount())
            .containsExactly(4L);
      }
    }
  }

  @Test
  void opensAFileWhosePathNoLongerExists(@TempDir Path directory) throws IOException {
    Path path = directory.resolve("unlinked");
    try (LinuxFileHandle file = new LinuxFileHandle(path, new DiskScheduler(System::nanoTime))) {
      Files.delete(path);

      file.writeDurably(ByteBuffer.allocateDirect(4096), 0);

      assertThat(file.getSize()).isEqualTo(4096);
    }
  }
}
