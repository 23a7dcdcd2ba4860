package io.purgedb.storage.log;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads synced records from the page cache into reused buffers, and never blocks. */
final class CachedLogReader {
  private static final int MAX_CACHED_READ_BYTES = 128 << 10;
  private static final int SCAN_WINDOW_BYTES = 64 << 10;

  private final LogSegmentFiles files;
  private final byte[] readBuffer = new byte[MAX_CACHED_READ_BYTES];
  private final byte[] scanBuffer = new byte[SCAN_WINDOW_BYTES];

  CachedLogReader(LogSegmentFiles files) {
    this.files = files;
  }

  /** See {@link Log#tryRead}. */
  @Nullable LogRecord tryRead(long position, int sizeBytes) {
    if (sizeBytes > MAX_CACHED_READ_BYTES || !tryReadCached(position, readBuffer, sizeBytes)) {
      return null;
    }
    LogRecord record =
        RecordFormat.parseIntact(
            readBuffer, 0, sizeBytes, position, files.getSalt(), files.getView().keys);
    // Only a blocking read tells damage from an I/O error.
    return record.type() == RecordType.GAP ? null : record;
  }

  /** See {@link Log#scanCached}. */
  List<LogRecord> scanRecords(long position, long toPosition, int maxCount) {
    int length = (int) Math.min(scanBuffer.length, toPosition - position);
    if (!tryReadCached(position, scanBuffer, length)) {
      return List.of();
    }
    List<LogRecord> records = new ArrayList<>();
    int offset = 0;
    while (offset < length && records.size() < maxCount) {
      LogRecord record =
          RecordFormat.parseUnverified(
              scanBuffer, offset, length - offset, position + offset, files.getView().keys);
      if (record == null
          || record.endPosition() > position + length
          || !RecordFormat.hasValidHeader(record, files.getSalt())) {
        break;
      }
      records.add(record);
      offset += record.getSizeBytes();
    }
    return records;
  }

  private boolean tryReadCached(long position, byte[] target, int length) {
    return !files.isClosed() && files.getView().tryReadCached(position, target, length);
  }
}
