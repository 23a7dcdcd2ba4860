package io.purgedb.index.segment;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The files of replaced segments that new segments overwrite, which saves zeroing them. They hold
 * terms of purged documents, so an erasure pass calls {@link #removeAll}.
 */
final class SpareFiles {
  private static final int MAX_FILE_COUNT = 16;

  /** A much larger file would mostly be zeroed, and may fit the output of a later merge. */
  private static final double MAX_SIZE_RATIO = 1.5;

  private record SpareFile(Path path, int documentCount, long sizeBytes) {}

  /** The files that the manifest may still list, or that a read may still use. */
  private final Map<Path, SpareFile> pendingFiles = new HashMap<>();

  private final List<SpareFile> availableFiles = new ArrayList<>();
  private long totalBytes;

  /** Retains the file of the released {@code segment}, unless all would exceed {@code maxBytes}. */
  void offerFile(Segment segment, long maxBytes) {
    if (pendingFiles.size() + availableFiles.size() < MAX_FILE_COUNT
        && totalBytes + segment.sizeBytes <= maxBytes) {
      totalBytes += segment.sizeBytes;
      pendingFiles.put(
          segment.path, new SpareFile(segment.path, segment.documentCount, segment.sizeBytes));
    }
  }

  long getSizeBytes() {
    return totalBytes;
  }

  boolean isPending(Path path) {
    return pendingFiles.containsKey(path);
  }

  /** Makes {@code path}, which is now unused, available. Returns false if it is not retained. */
  boolean tryMakeAvailable(Path path) {
    SpareFile file = pendingFiles.remove(path);
    return file != null && availableFiles.add(file);
  }

  /** Removes and returns the largest file that fits a segment of {@code documentCount}, or null. */
  @Nullable Path takeFile(int documentCount) {
    SpareFile file =
        availableFiles.stream()
            .filter(each -> each.documentCount <= documentCount * MAX_SIZE_RATIO)
            .max(Comparator.comparingLong(SpareFile::sizeBytes))
            .orElse(null);
    if (file == null) {
      return null;
    }
    availableFiles.remove(file);
    totalBytes -= file.sizeBytes;
    return file.path;
  }

  /** Retains no file any more, and returns those that were available. */
  List<Path> removeAll() {
    List<Path> paths = availableFiles.stream().map(SpareFile::path).toList();
    availableFiles.clear();
    pendingFiles.clear();
    totalBytes = 0;
    return paths;
  }
}
