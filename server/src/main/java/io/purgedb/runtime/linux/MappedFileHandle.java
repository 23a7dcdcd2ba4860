package io.purgedb.runtime.linux;

import io.purgedb.runtime.io.FileHandle;
import io.purgedb.runtime.scheduler.DiskScheduler;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.file.Path;

/**
 * A file of constant size whose read-only mapping tells which pages are cached. No read accesses
 * the mapping: after an I/O error, the JVM would throw an {@link InternalError} in unrelated code.
 */
final class MappedFileHandle extends LinuxFileHandle {
  private MemorySegment mapping;

  private MappedFileHandle(Path path, DiskScheduler scheduler) throws IOException {
    super(path, scheduler);
    this.mapping = MemorySegment.NULL;
  }

  /** Opens {@code path} and maps its first {@code sizeBytes}, which may not be written yet. */
  static FileHandle open(Path path, long sizeBytes, DiskScheduler scheduler) throws IOException {
    MappedFileHandle file = new MappedFileHandle(path, scheduler);
    file.mapping = Libc.mapForRandomReads(file.getOpenDescriptor(), sizeBytes);
    return file;
  }

  @Override
  public boolean tryReadCached(byte[] target, int length, long offset) {
    if (offset + length > mapping.byteSize()) {
      return super.tryReadCached(target, length, offset);
    }
    // On a miss, preadv2 would reclaim memory and submit the disk read on the calling thread.
    if (!Libc.isResident(mapping.asSlice(offset, length))) {
      return false;
    }
    try {
      fillBuffer(ByteBuffer.wrap(target, 0, length), offset);
      return true;
    } catch (IOException _) {
      // The blocking read reports it.
      return false;
    }
  }

  @Override
  public synchronized void close() throws IOException {
    MemorySegment closedMapping = mapping;
    mapping = MemorySegment.NULL;
    Libc.unmap(closedMapping);
    super.close();
  }
}
