package io.purgedb.runtime.linux;

import io.purgedb.runtime.io.FileHandle;
import io.purgedb.runtime.scheduler.DiskScheduler;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Path;

/**
 * A file of constant size whose cached reads copy from a read-only mapping, without a system call.
 * While the {@link PageFaultGuard} is suspended, they use {@code preadv2} instead.
 */
final class MappedFileHandle extends LinuxFileHandle {
  private final PageFaultGuard guard;
  private MemorySegment mapping;

  private MappedFileHandle(Path path, PageFaultGuard guard, DiskScheduler scheduler)
      throws IOException {
    super(path, scheduler);
    this.guard = guard;
    this.mapping = MemorySegment.NULL;
  }

  /** Opens {@code path} and maps its first {@code sizeBytes}, which may not be written yet. */
  static FileHandle open(Path path, long sizeBytes, PageFaultGuard guard, DiskScheduler scheduler)
      throws IOException {
    MappedFileHandle file = new MappedFileHandle(path, guard, scheduler);
    file.mapping = Libc.mapForRandomReads(file.getOpenDescriptor(), sizeBytes);
    return file;
  }

  @Override
  public boolean tryReadCached(byte[] target, int length, long offset) {
    if (offset + length > mapping.byteSize()) {
      return super.tryReadCached(target, length, offset);
    }
    long startNanos = System.nanoTime();
    if (guard.isSuspended(startNanos)) {
      // On a miss, preadv2 would reclaim memory and submit the disk read on the calling thread.
      return Libc.isResident(mapping.asSlice(offset, length))
          && super.tryReadCached(target, length, offset);
    }
    MemorySegment.copy(mapping, ValueLayout.JAVA_BYTE, offset, target, 0, length);
    guard.recordRead(startNanos, System.nanoTime());
    return true;
  }

  @Override
  public synchronized void close() throws IOException {
    MemorySegment closedMapping = mapping;
    mapping = MemorySegment.NULL;
    Libc.unmap(closedMapping);
    super.close();
  }
}
