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
  private static final int READAHEAD_BYTES = 128 << 10;

  /** A blocking read that starts this close to the end of the previous one is sequential. */
  private static final int MAX_SEQUENTIAL_GAP_BYTES = 16 << 10;

  /** Two adjacent reads also occur in a single lookup. */
  private static final int MIN_SEQUENTIAL_READ_COUNT = 3;

  /** After this many cache hits in a row, a read omits {@code mincore}. */
  private static final int MIN_UNCHECKED_HIT_COUNT = 64;

  /** Only a hint, so its updates may race. */
  private int consecutiveHitCount;

  private MemorySegment mapping;
  private long previousOffset;
  private long expectedOffset;
  private long sequentialReadCount;

  private MappedFileHandle(Path path, DiskScheduler scheduler) throws IOException {
    super(path, scheduler);
    this.mapping = MemorySegment.NULL;
  }

  /** Opens {@code path} and maps its first {@code sizeBytes}, which may not be written yet. */
  static FileHandle open(Path path, long sizeBytes, DiskScheduler scheduler) throws IOException {
    MappedFileHandle file = new MappedFileHandle(path, scheduler);
    // The kernel's readahead takes a miss after cached pages for a scan, and reads several MiB.
    file.adviseAccess(0, 0, Libc.POSIX_FADV_RANDOM);
    file.mapping = Libc.mapForRandomReads(file.getOpenDescriptor(), sizeBytes);
    return file;
  }

  @Override
  public void read(ByteBuffer target, long offset) throws IOException {
    if (target.remaining() < READAHEAD_BYTES) {
      long readaheadOffset = recordRead(offset, target.remaining());
      if (readaheadOffset >= 0) {
        adviseAccess(readaheadOffset, READAHEAD_BYTES, Libc.POSIX_FADV_WILLNEED);
      }
    }
    super.read(target, offset);
  }

  /** Returns the start of the readahead if the read continues a scan, or else -1. */
  private synchronized long recordRead(long offset, int length) {
    boolean isSequential = Math.abs(offset - expectedOffset) <= MAX_SEQUENTIAL_GAP_BYTES;
    // The eraser follows its links backward.
    boolean isBackward = offset < previousOffset;
    previousOffset = offset;
    sequentialReadCount = isSequential ? sequentialReadCount + 1 : 0;
    if (sequentialReadCount < MIN_SEQUENTIAL_READ_COUNT) {
      expectedOffset = offset + length;
      return -1;
    }
    expectedOffset = isBackward ? Math.max(0, offset - READAHEAD_BYTES) : offset + READAHEAD_BYTES;
    return Math.min(offset, expectedOffset);
  }

  @Override
  public boolean tryReadCached(byte[] target, int length, long offset) {
    if (offset + length > mapping.byteSize()) {
      return super.tryReadCached(target, length, offset);
    }
    // On a miss, preadv2 reclaims memory and submits the disk read on the calling thread.
    if (consecutiveHitCount >= MIN_UNCHECKED_HIT_COUNT) {
      if (super.tryReadCached(target, length, offset)) {
        return true;
      }
      consecutiveHitCount = 0;
    }
    if (!Libc.isResident(mapping.asSlice(offset, length))) {
      consecutiveHitCount = 0;
      return false;
    }
    consecutiveHitCount++;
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
