package io.purgedb.runtime.linux;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Moves ZGC's heap to huge pages. It is shared memory, which Linux by default maps in small pages
 * even with {@code UseTransparentHugePages}. See journal/request-cpu.md.
 */
public final class HeapPages {
  private HeapPages() {}

  /**
   * Blocks for about 1 ms for each 2 MiB that are not yet a huge page. Returns false before Linux
   * 6.1, with {@code shmem_enabled=deny}, with another collector, or if a page could not be moved.
   */
  public static boolean tryCollapsePages() {
    List<String> mappings;
    try {
      mappings =
          Files.readAllLines(Path.of("/proc/self/maps"), StandardCharsets.ISO_8859_1).stream()
              .filter(line -> line.contains("/memfd:java_heap"))
              .toList();
    } catch (IOException _) {
      return false;
    }
    boolean isComplete = !mappings.isEmpty();
    for (String mapping : mappings) {
      String[] fields = mapping.split("[- ]", 3);
      long startAddress = Long.parseLong(fields[0], 16);
      isComplete &=
          Libc.tryCollapsePages(startAddress, Long.parseLong(fields[1], 16) - startAddress);
    }
    return isComplete;
  }
}
