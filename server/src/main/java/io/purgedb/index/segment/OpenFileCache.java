package io.purgedb.index.segment;

import io.purgedb.runtime.io.FileHandle;
import io.purgedb.runtime.io.FileSystem;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.commons.io.IOUtils;
import org.jspecify.annotations.Nullable;

/**
 * Limits the open segment files of one worker, by closing the least recently read ones that no read
 * uses. The files are synced and immutable, so a failed close loses nothing. Thread-safe; no system
 * call holds the lock.
 */
final class OpenFileCache {
  private final FileSystem fileSystem;
  private final int maxOpenCount;
  private final Map<CachedFile, FileHandle> handles = new LinkedHashMap<>(0, 0.75f, true);

  OpenFileCache(FileSystem fileSystem, int maxOpenCount) {
    this.fileSystem = fileSystem;
    this.maxOpenCount = maxOpenCount;
  }

  /** Blocks. {@code path} must not be renamed or deleted before the result is closed. */
  CachedFile openFile(Path path, long sizeBytes) throws IOException {
    CachedFile file = new CachedFile(path, sizeBytes);
    openHandle(file);
    releaseHandle(file);
    return file;
  }

  private synchronized @Nullable FileHandle tryAcquireHandle(CachedFile file) {
    FileHandle handle = handles.get(file);
    if (handle != null) {
      file.readerCount++;
    }
    return handle;
  }

  private synchronized void releaseHandle(CachedFile file) {
    file.readerCount--;
  }

  private synchronized @Nullable FileHandle removeHandle(CachedFile file) {
    return handles.remove(file);
  }

  /** Returns an acquired handle, which another thread may have opened meanwhile. */
  private FileHandle openHandle(CachedFile file) throws IOException {
    if (file.isClosed) {
      throw new IOException(file.path + " is closed");
    }
    FileHandle handle = fileSystem.openMapped(file.path, file.sizeBytes);
    List<FileHandle> unusedHandles = new ArrayList<>();
    synchronized (this) {
      file.readerCount++;
      FileHandle existing = handles.putIfAbsent(file, handle);
      if (existing != null) {
        unusedHandles.add(handle);
        handle = existing;
      }
      Iterator<Map.Entry<CachedFile, FileHandle>> entries = handles.entrySet().iterator();
      while (handles.size() > maxOpenCount && entries.hasNext()) {
        Map.Entry<CachedFile, FileHandle> entry = entries.next();
        if (entry.getKey().readerCount == 0) {
          unusedHandles.add(entry.getValue());
          entries.remove();
        }
      }
    }
    unusedHandles.forEach(IOUtils::closeQuietly);
    return handle;
  }

  /** A segment file, which a blocking read opens again if the cache has closed it. */
  final class CachedFile {
    final long sizeBytes;
    private final Path path;
    private int readerCount;
    private volatile boolean isClosed;

    private CachedFile(Path path, long sizeBytes) {
      this.path = path;
      this.sizeBytes = sizeBytes;
    }

    /** See {@link FileHandle#read}. */
    void readBytes(ByteBuffer target, long offset) throws IOException {
      FileHandle cached = tryAcquireHandle(this);
      FileHandle handle = cached != null ? cached : openHandle(this);
      try {
        handle.read(target, offset);
      } finally {
        releaseHandle(this);
      }
    }

    /** See {@link FileHandle#tryReadCached}. */
    boolean tryReadCached(byte[] target, int length, long offset) {
      FileHandle handle = tryAcquireHandle(this);
      if (handle == null) {
        return false;
      }
      try {
        return handle.tryReadCached(target, length, offset);
      } finally {
        releaseHandle(this);
      }
    }

    /** No read may be in progress. */
    void closeFile() {
      isClosed = true;
      IOUtils.closeQuietly(removeHandle(this));
    }
  }
}
