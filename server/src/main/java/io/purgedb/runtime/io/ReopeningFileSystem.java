package io.purgedb.runtime.io;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;

/**
 * Bounds the descriptors of its open files. It closes those of files that were not used recently
 * and have no unsynced write, and a later blocking call opens them again. An open file may be
 * renamed only through this instance, and only if it has one handle.
 */
public final class ReopeningFileSystem extends ForwardingFileSystem {
  final BadBlocks badBlocks;
  private final int maxOpenCount;
  private final Map<Path, ReopeningFileHandle> filesByPath = new HashMap<>();

  /** The files with a descriptor, in the order of second-chance replacement. */
  private final SequencedSet<ReopeningFileHandle> openFiles = new LinkedHashSet<>();

  public ReopeningFileSystem(FileSystem delegate, int maxOpenCount, BadBlocks badBlocks) {
    super(delegate);
    this.maxOpenCount = maxOpenCount;
    this.badBlocks = badBlocks;
  }

  @Override
  public FileHandle open(Path path) throws IOException {
    return openMapped(path, ReopeningFileHandle.NOT_MAPPED);
  }

  @Override
  public FileHandle openMapped(Path path, long sizeBytes) throws IOException {
    ReopeningFileHandle file = new ReopeningFileHandle(this, path, sizeBytes);
    closeSurplusDescriptors();
    file.openDescriptor();
    synchronized (this) {
      filesByPath.putIfAbsent(path, file);
    }
    return file;
  }

  @Override
  public void rename(Path source, Path target) throws IOException {
    badBlocks.removeFile(source);
    badBlocks.removeFile(target);
    ReopeningFileHandle file;
    synchronized (this) {
      file = filesByPath.get(source);
    }
    if (file == null) {
      delegate.rename(source, target);
      return;
    }
    file.renameFile(target);
    synchronized (this) {
      filesByPath.remove(source);
      filesByPath.put(target, file);
    }
  }

  synchronized void addDescriptor(ReopeningFileHandle file) {
    openFiles.add(file);
  }

  synchronized void removeDescriptor(ReopeningFileHandle file) {
    openFiles.remove(file);
  }

  synchronized void removeFile(Path path, ReopeningFileHandle file) {
    filesByPath.remove(path, file);
  }

  synchronized boolean exceedsLimit() {
    return openFiles.size() > maxOpenCount;
  }

  /** Closes descriptors until one more fits the limit, unless all are in use. Blocks. */
  void closeSurplusDescriptors() throws IOException {
    closeIdleDescriptors(maxOpenCount);
  }

  /** Closes half of the idle descriptors at a time, while the process has no free one. Blocks. */
  void freeDescriptor() throws IOException {
    for (int previousCount = Integer.MAX_VALUE;
        getOpenCount() < previousCount && !delegate.hasFreeDescriptor(); ) {
      previousCount = getOpenCount();
      closeIdleDescriptors(previousCount / 2 + 1);
    }
  }

  private synchronized int getOpenCount() {
    return openFiles.size();
  }

  private void closeIdleDescriptors(int endCount) throws IOException {
    for (long attemptCount = 0; ; attemptCount++) {
      ReopeningFileHandle candidate;
      synchronized (this) {
        if (openFiles.size() < endCount || attemptCount > 2L * openFiles.size()) {
          return;
        }
        candidate = openFiles.getFirst();
        openFiles.addLast(candidate);
      }
      candidate.closeDescriptorIfIdle();
    }
  }

  @Override
  public List<Path> list(Path directory) throws IOException {
    freeDescriptor();
    return delegate.list(directory);
  }

  @Override
  public void delete(Path path) throws IOException {
    delegate.delete(path);
    badBlocks.removeFile(path);
  }

  @Override
  public void syncDirectory(Path directory) throws IOException {
    freeDescriptor();
    delegate.syncDirectory(directory);
  }
}
