package io.purgedb.system.harness;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Evicts random ranges of one node's files from the page cache. It needs no privileges and affects
 * no other file. Unlike the kernel, it also evicts frequently used pages, and the node spends no
 * time on reclaim.
 */
@SuppressWarnings("restricted")
public final class PageCacheLimiter {
  private record CachedRange(Path path, long offset, long cachedBytes) {}

  /** A multiple of the largest folio, which is evicted only as a whole. */
  private static final long RANGE_BYTES = 2 << 20;

  private static final int O_RDONLY = 0;
  private static final int POSIX_FADV_DONTNEED = 4;
  private static final MethodHandle OPEN = linkFunction("open", ADDRESS, JAVA_INT);
  private static final MethodHandle CLOSE = linkFunction("close", JAVA_INT);
  private static final MethodHandle MINCORE = linkFunction("mincore", ADDRESS, JAVA_LONG, ADDRESS);
  private static final MethodHandle POSIX_FADVISE =
      linkFunction("posix_fadvise", JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);
  private static final int PAGE_BYTES = callFunction(linkFunction("getpagesize"));

  private PageCacheLimiter() {}

  /**
   * Evicts ranges until at most {@code maxShare} of the data files is cached. Dirty pages stay.
   *
   * @return the cached share before the eviction
   */
  public static double evictExcess(NodeFiles files, double maxShare) {
    List<CachedRange> ranges = new ArrayList<>();
    long totalBytes = 0;
    for (Path path : files.listDataFiles()) {
      totalBytes += addCachedRanges(path, ranges);
    }
    long cachedBytes = ranges.stream().mapToLong(CachedRange::cachedBytes).sum();
    Collections.shuffle(ranges);
    for (double excessBytes = cachedBytes - maxShare * totalBytes; excessBytes > 0; ) {
      CachedRange range = ranges.removeLast();
      evictRange(range);
      excessBytes -= range.cachedBytes;
    }
    return (double) cachedBytes / totalBytes;
  }

  /** Returns the size of the file, or 0 if the node has deleted or truncated it meanwhile. */
  private static long addCachedRanges(Path path, List<CachedRange> ranges) {
    try (Arena arena = Arena.ofConfined();
        FileChannel channel = FileChannel.open(path)) {
      long sizeBytes = channel.size();
      MemorySegment mapping = channel.map(FileChannel.MapMode.READ_ONLY, 0, sizeBytes, arena);
      MemorySegment residency = arena.allocate(RANGE_BYTES / PAGE_BYTES);
      for (long offset = 0; offset < sizeBytes; offset += RANGE_BYTES) {
        long length = Math.min(RANGE_BYTES, sizeBytes - offset);
        if (callFunction(MINCORE, mapping.asSlice(offset), length, residency) != 0) {
          throw new IllegalStateException("mincore failed at offset " + offset + " of " + path);
        }
        long cachedBytes = 0;
        for (long pageIndex = 0; pageIndex * PAGE_BYTES < length; pageIndex++) {
          cachedBytes += (residency.get(JAVA_BYTE, pageIndex) & 1L) * PAGE_BYTES;
        }
        if (cachedBytes > 0) {
          ranges.add(new CachedRange(path, offset, Math.min(cachedBytes, length)));
        }
      }
      return sizeBytes;
    } catch (IOException _) {
      return 0;
    }
  }

  private static void evictRange(CachedRange range) {
    try (Arena arena = Arena.ofConfined()) {
      int descriptor = callFunction(OPEN, arena.allocateFrom(range.path.toString()), O_RDONLY);
      if (descriptor >= 0) {
        callFunction(POSIX_FADVISE, descriptor, range.offset, RANGE_BYTES, POSIX_FADV_DONTNEED);
        callFunction(CLOSE, descriptor);
      }
    }
  }

  private static int callFunction(MethodHandle function, Object... arguments) {
    try {
      return (int) function.invokeWithArguments(arguments);
    } catch (Throwable failure) {
      throw new IllegalStateException("cannot invoke a C library function", failure);
    }
  }

  private static MethodHandle linkFunction(String name, MemoryLayout... parameters) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(JAVA_INT, parameters));
  }
}
