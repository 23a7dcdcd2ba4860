package io.purgedb.runtime.linux;

import io.purgedb.runtime.FileHandle;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.file.Path;

/**
 * A file of constant size whose cached reads copy from a read-only mapping, without a system call.
 * While the {@link PageFaultGuard} is suspended, they use {@code preadv2} instead.
 */
final class MappedFileHandle extends LinuxFileHandle {
  private final PageFaultGuard guard;
  private MemorySegment mapping;

  private MappedFileHandle(Path path, PageFaultGuard guard) throws IOException {
    super(path);
    this.guard = guard;
    this.mapping = MemorySegment.NULL;
  }

  /** Opens {@code path} and maps its first {@code sizeBytes}, which may not be written yet. */
  static FileHandle open(Path path, long sizeBytes, PageFaultGuard guard) throws IOException {
    MappedFileHandle file = new MappedFileHandle(path, guard);
    file.mapping = Libc.mapForRandomReads(file.getOpenDescriptor(), sizeBytes);
    return file;
  }

  @Override
  public boolean tryReadCached(ByteBuffer target, long offset) {
    long startNanos = System.nanoTime();
    int length = target.remaining();
    if (offset + length > mapping.byteSize()) {
      return super.tryReadCached(target, offset);
    }
    if (guard.isSuspended(startNanos)) {
      // On a miss, preadv2 would reclaim memory and submit the disk read on the calling thread.
      return Libc.isResident(mapping.asSlice(offset, length))
          && super.tryReadCached(target, offset);
    }
    MemorySegment.copy(mapping, offset, MemorySegment.ofBuffer(target), 0, length);
    guard.recordRead(startNanos, System.nanoTime());
    target.position(target.limit());
    return true;
  }

  @Override
  public void close() throws IOException {
    MemorySegment closedMapping = mapping;
    mapping = MemorySegment.NULL;
    Libc.unmap(closedMapping);
    super.close();
  }
}
