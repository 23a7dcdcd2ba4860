package io.purgedb.storage.log;

import io.purgedb.model.Encoding;
import io.purgedb.runtime.encryption.MissingKeyException;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/**
 * Separates the committed records of a log from its torn tail.
 *
 * <p>A batch is written only after the one before it is synced, so a batch that has a successor is
 * committed, whatever erasure or damage did to it since. Only the last batch can be torn; it counts
 * if it is intact, or if the marker proves its sync.
 */
public final class LogReplay {
  /**
   * The end of a replay.
   *
   * @param endPosition the end of the committed records
   * @param hasTornRecords whether valid records of an uncommitted batch follow them
   */
  public record Result(long endPosition, boolean hasTornRecords) {}

  private static final int WINDOW_BYTES = 256 << 10;

  private final ArrayDeque<LogRecord> undecidedRecords = new ArrayDeque<>();
  private final Consumer<LogRecord> consumer;
  private long committedPosition;

  private LogReplay(long startPosition, Consumer<LogRecord> consumer) {
    this.committedPosition = startPosition;
    this.consumer = consumer;
  }

  /**
   * Passes the committed records and gaps from {@code startPosition} to {@code consumer}.
   *
   * @param syncedPosition the position that the marker names, or 0
   */
  public static Result replay(
      SegmentView view, long startPosition, long syncedPosition, Consumer<LogRecord> consumer)
      throws IOException {
    LogReplay replay = new LogReplay(startPosition, consumer);
    LogScanner scanner = new LogScanner(view, view.getEndPosition(), WINDOW_BYTES);
    long lastCommitEnd = startPosition;
    for (long position = startPosition; position < view.getEndPosition(); ) {
      LogRecord record = scanner.readRecord(position);
      position = record.endPosition();
      replay.undecidedRecords.add(record);
      if (record.type() != RecordType.GAP) {
        replay.commitThrough(lastCommitEnd);
      } else if (view.keys.isEmpty() && scanner.hasEncryptedRecord(record.position())) {
        throw new MissingKeyException(
            "a log is encrypted, but its files segment-keys.0 and segment-keys.1 hold no key");
      }
      if (record.type() == RecordType.COMMIT) {
        replay.commitThrough(record.position() - Encoding.readVarLong(record.getMetadata()));
        lastCommitEnd = record.endPosition();
      }
    }
    if (lastCommitEnd == syncedPosition || replay.isIntactThrough(lastCommitEnd)) {
      replay.commitThrough(lastCommitEnd);
    }
    return new Result(
        replay.committedPosition,
        replay.undecidedRecords.stream().anyMatch(record -> record.type() != RecordType.GAP));
  }

  private boolean isIntactThrough(long position) {
    return undecidedRecords.stream()
        .allMatch(record -> record.position() >= position || record.isIntact());
  }

  private void commitThrough(long position) {
    while (committedPosition < position) {
      LogRecord record = undecidedRecords.remove();
      if (record.endPosition() > position) {
        // Only a gap can span the boundary of two batches.
        undecidedRecords.addFirst(LogRecord.createGap(position, record.endPosition()));
        record = LogRecord.createGap(record.position(), position);
      }
      consumer.accept(record);
      committedPosition = record.endPosition();
    }
  }
}
