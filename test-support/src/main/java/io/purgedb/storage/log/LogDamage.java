package io.purgedb.storage.log;

import io.purgedb.testing.SimulatedFileSystem;
import java.nio.file.Path;

/** Damages a log at a log position. */
public final class LogDamage {
  private LogDamage() {}

  /** Inverts one bit of the byte at {@code position} of {@code log} in {@code directory}. */
  public static void flipBit(SimulatedFileSystem disk, Path directory, Log log, long position) {
    LogSegment segment =
        log.getFiles().getView().segments.stream()
            .filter(each -> position < each.getEndPosition())
            .findFirst()
            .orElseThrow();
    disk.flipBit(segment.getPath(directory), segment.toOffset(position));
  }
}
