package io.purgedb.storage.segment;

import io.purgedb.storage.Store;
import io.purgedb.storage.log.LogSegmentFiles;

/** Inspects the segments that compaction has reduced to their headers. */
public final class StrippedSegments {
  private StrippedSegments() {}

  /** Returns the number of log positions of {@code store} that take no space in a file. */
  public static long getStrippedBytes(Store store) {
    LogSegmentFiles files = ((SegmentStore) store).log.getFiles();
    return -files.getStoredBytes(files.getStartPosition());
  }
}
