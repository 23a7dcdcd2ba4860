package io.purgedb.storage.log;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Reads records whose sizes are not known in advance. Blocking. Returned records stay valid. */
public final class LogScanner {
  /** Bounds the work for each candidate position in a gap. A larger header extends the gap. */
  private static final int MAX_RESYNC_HEADER_BYTES = 64 << 10;

  private static final int HEADER_WINDOW_BYTES = 128;

  /** A longer link from one header to the next ends a {@link #denseChainBytes dense chain}. */
  private static final int MAX_BACKWARD_STEP_BYTES = 16 << 10;

  private static final int MAX_BACKWARD_WINDOW_BYTES = 128 << 10;

  private final SegmentView view;
  private final long limitPosition;
  private final int windowBytes;
  private boolean prefersCachedReads;
  private byte[] window = {};
  private long windowPosition;
  private @Nullable LogRecord lastHeader;

  /** The distance that the latest headers span, each of which was the predecessor of the last. */
  private long denseChainBytes;

  /** Creates a scanner that reads {@code windowBytes} at a time, below {@code limitPosition}. */
  public LogScanner(SegmentView view, long limitPosition, int windowBytes) {
    this.view = view;
    this.limitPosition = limitPosition;
    this.windowBytes = windowBytes;
  }

  /**
   * Creates a scanner for {@link #findHeader} at scattered positions. It prefers cached reads, so
   * an I/O error may appear as an invalid header.
   */
  public static LogScanner createForHeaders(SegmentView view, long limitPosition) {
    LogScanner scanner = new LogScanner(view, limitPosition, HEADER_WINDOW_BYTES);
    scanner.prefersCachedReads = true;
    return scanner;
  }

  /**
   * Returns the record at {@code position}, which is below the limit, with its unverified payload.
   * If there is none, returns a gap that extends to the next record or to the limit.
   */
  public LogRecord readRecord(long position) throws IOException {
    LogRecord record = findHeader(position);
    if (record == null) {
      return LogRecord.createGap(position, findNextRecord(position + 1));
    }
    return extendWindow(record, record.getSizeBytes());
  }

  /** Returns the record at {@code position} without reading its payload, or null if invalid. */
  public @Nullable LogRecord findHeader(long position) throws IOException {
    denseChainBytes =
        lastHeader != null
                && lastHeader.previousPosition() == position
                && lastHeader.position() - position <= MAX_BACKWARD_STEP_BYTES
            ? denseChainBytes + lastHeader.position() - position
            : 0;
    LogRecord record = readUnverifiedHeader(position, Integer.MAX_VALUE);
    lastHeader = record != null && RecordFormat.hasValidHeader(record, view.salt) ? record : null;
    return lastHeader;
  }

  /** Returns whether an encrypted record starts at {@code position}, with or without its keys. */
  boolean hasEncryptedRecord(long position) throws IOException {
    LogRecord record = readUnverifiedHeader(position, MAX_RESYNC_HEADER_BYTES);
    return record != null
        && record.hasNonce()
        && RecordFormat.wasWrittenAt(record, view.salt, position);
  }

  private @Nullable LogRecord readUnverifiedHeader(long position, int maxHeaderBytes)
      throws IOException {
    int prefixBytes = Math.clamp(limitPosition - position, 0, RecordFormat.MAX_PREFIX_BYTES);
    if (prefixBytes == 0) {
      return null;
    }
    int offset = loadWindow(position, prefixBytes);
    LogRecord record =
        RecordFormat.parseUnverified(window, offset, prefixBytes, position, view.keys);
    if (record == null
        || record.headerSizeBytes() > maxHeaderBytes
        || record.endPosition() > limitPosition) {
      return null;
    }
    return extendWindow(record, record.headerSizeBytes());
  }

  /** Returns the position of the first record at or after {@code fromPosition}, or the limit. */
  public long findNextRecord(long fromPosition) throws IOException {
    long position = fromPosition;
    while (position < limitPosition) {
      int offset = loadWindow(position, 1);
      while (offset < window.length && !RecordFormat.isStartCode(window[offset])) {
        offset++;
      }
      position = windowPosition + offset;
      if (offset < window.length) {
        LogRecord candidate = readUnverifiedHeader(position, MAX_RESYNC_HEADER_BYTES);
        // A reused file has so many former records that one could match its new position by chance.
        if (candidate != null && view.isFormerRecord(candidate)) {
          position = candidate.endPosition();
        } else if (candidate != null && RecordFormat.hasValidHeader(candidate, view.salt)) {
          return position;
        } else {
          position++;
        }
      }
    }
    return limitPosition;
  }

  /**
   * Returns the start of the record or gap that holds {@code position}.
   *
   * @param startPosition a record boundary at or before {@code position}
   */
  public long findRecordStart(long position, long startPosition) throws IOException {
    long boundary = startPosition;
    for (long distance = windowBytes; position - distance > startPosition; distance *= 2) {
      LogRecord record = findHeader(findNextRecord(position - distance));
      // The successor excludes payload bytes that match a checksum by chance.
      if (record != null
          && record.position() <= position
          && findHeader(record.endPosition()) != null) {
        boundary = record.position();
        break;
      }
    }
    while (true) {
      LogRecord record = findHeader(boundary);
      long nextBoundary = record == null ? findNextRecord(boundary + 1) : record.endPosition();
      if (nextBoundary > position) {
        return boundary;
      }
      boundary = nextBoundary;
    }
  }

  /** Returns {@code record} as a view of a window that holds its first {@code length} bytes. */
  private LogRecord extendWindow(LogRecord record, int length) throws IOException {
    int offset = loadWindow(record.position(), length);
    return record.withBytes(window, offset);
  }

  /** Makes the window hold the range, and returns the offset of {@code position} in it. */
  private int loadWindow(long position, int length) throws IOException {
    if (position < windowPosition || position + length > windowPosition + window.length) {
      readWindow(position, (int) Math.max(length, Math.min(windowBytes, limitPosition - position)));
    }
    return (int) (position - windowPosition);
  }

  private void readWindow(long position, int length) throws IOException {
    if (prefersCachedReads) {
      byte[] bytes = new byte[length];
      if (view.tryReadCached(position, bytes, length)) {
        window = bytes;
        windowPosition = position;
        return;
      }
      if (position < windowPosition
          && denseChainBytes > 0
          && tryReadBackwardWindow(position, length)) {
        return;
      }
    }
    window = view.read(position, length);
    windowPosition = position;
  }

  /** Returns false after a read error, which may lie in bytes that the caller does not need. */
  private boolean tryReadBackwardWindow(long position, int length) {
    long startPosition =
        Math.max(0, position - Math.min(denseChainBytes, MAX_BACKWARD_WINDOW_BYTES));
    try {
      window = view.read(startPosition, (int) (position - startPosition) + length);
    } catch (IOException _) {
      return false;
    }
    windowPosition = startPosition;
    return true;
  }
}
