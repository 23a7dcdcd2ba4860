package io.purgedb.testing;

import io.purgedb.runtime.io.DiskFullException;
import io.purgedb.runtime.io.FileHandle;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.file.Path;

/** An open file of one process on a {@link SimulatedFileSystem}. */
final class SimulatedFileHandle implements FileHandle {
  private final SimulatedFileSystem disk;
  private final Path path;
  private final FileInode file;
  private final int generation;
  private boolean isClosed;

  SimulatedFileHandle(SimulatedFileSystem disk, Path path, FileInode file) {
    this.disk = disk;
    this.generation = disk.processGeneration;
    this.path = path;
    this.file = file;
  }

  @Override
  public void read(ByteBuffer target, long offset) throws IOException {
    disk.blockingReadCount++;
    checkOpen();
    if (!isInFile(target, offset)) {
      throw new EOFException(target.remaining() + " bytes at " + offset + " exceed " + path);
    }
    if (!isReadableThroughCache((int) offset, target.remaining())) {
      throw new IOException("injected read error at offset " + offset + " of " + path);
    }
    disk.readBytes += target.remaining();
    file.read(target, (int) offset);
  }

  @Override
  public boolean tryReadCached(byte[] bytes, int length, long offset) {
    ByteBuffer target = ByteBuffer.wrap(bytes, 0, length);
    if (isClosed
        || !isInFile(target, offset)
        || disk.random.nextDouble() < disk.cacheMissRate
        || !isReadableThroughCache((int) offset, length)) {
      return false;
    }
    disk.readBytes += target.remaining();
    file.read(target, (int) offset);
    return true;
  }

  @Override
  public boolean tryReadUncached(byte[] bytes, long offset) throws IOException {
    checkOpen();
    ByteBuffer target = ByteBuffer.wrap(bytes);
    if (!isInFile(target, offset)) {
      throw new EOFException(bytes.length + " bytes at " + offset + " exceed " + path);
    }
    if (!file.isReadable((int) (offset - offset % BLOCK_BYTES), BLOCK_BYTES)) {
      return false;
    }
    file.read(target, (int) offset);
    return true;
  }

  @Override
  public void clearBlock(long offset) throws IOException {
    checkOpen();
    disk.beginMutation();
    int lengthBytes = Math.clamp(file.getSize() - offset, 0, BLOCK_BYTES);
    file.write(ByteBuffer.allocate(lengthBytes), (int) offset, lengthBytes);
  }

  @Override
  public void write(ByteBuffer source, long offset) throws IOException {
    checkOpen();
    disk.beginMutation();
    long lengthBytes = source.remaining();
    for (long edgeOffset : new long[] {offset, offset + lengthBytes}) {
      int blockOffset = (int) (edgeOffset - edgeOffset % disk.pageBytes);
      if (blockOffset != edgeOffset && !file.isReadable(blockOffset, disk.pageBytes)) {
        throw new IOException("injected read error in a partial write at offset " + edgeOffset);
      }
    }
    if (disk.capacityBytes != SimulatedFileSystem.UNLIMITED_CAPACITY_BYTES) {
      lengthBytes = Math.clamp(file.getSize() + disk.getFreeBytes(path) - offset, 0, lengthBytes);
    }
    file.write(source, Math.toIntExact(offset), (int) lengthBytes);
    disk.writtenBytes += lengthBytes;
    if (source.hasRemaining()) {
      throw new DiskFullException(path);
    }
  }

  @Override
  public void writeDurably(ByteBuffer source, long offset) throws IOException {
    if (!source.isDirect()) {
      throw new IllegalArgumentException("source must be a direct buffer in a write of " + path);
    }
    long endOffset = offset + source.remaining();
    write(source, offset);
    beginSync((int) offset, (int) endOffset);
    file.syncRange((int) offset, (int) endOffset);
    disk.syncListener.run();
  }

  @Override
  public void sync() throws IOException {
    checkOpen();
    beginSync(0, file.getSize());
    file.sync();
    disk.syncListener.run();
  }

  @Override
  public void syncAndDropCache() throws IOException {
    sync();
    file.dropCleanSectors();
  }

  @Override
  public long getSize() throws IOException {
    checkOpen();
    return file.getSize();
  }

  @Override
  public void truncate(long sizeBytes) throws IOException {
    checkOpen();
    disk.beginMutation();
    file.truncate(Math.toIntExact(sizeBytes));
  }

  @Override
  public void close() {
    if (!isClosed && generation == disk.processGeneration) {
      disk.openHandleCount--;
    }
    isClosed = true;
  }

  private void beginSync(int startOffset, int endOffset) throws IOException {
    try {
      disk.beginMutation();
    } catch (SimulatedFileSystem.InjectedIoException failure) {
      file.failSync(disk.random, startOffset, endOffset);
      throw failure;
    }
  }

  private boolean isReadableThroughCache(int offset, int lengthBytes) {
    int startOffset = offset - offset % disk.folioBytes;
    return file.isReadable(
        startOffset,
        Math.ceilDiv(offset + lengthBytes, disk.folioBytes) * disk.folioBytes - startOffset);
  }

  private boolean isInFile(ByteBuffer target, long offset) {
    return !target.hasRemaining() || offset + target.remaining() <= file.getSize();
  }

  private void checkOpen() throws IOException {
    disk.checkAlive();
    if (generation != disk.processGeneration) {
      throw new SimulatedCrashError();
    }
    if (isClosed) {
      throw new ClosedChannelException();
    }
  }
}
