package io.purgedb.storage.log;

import io.purgedb.runtime.io.UnreadableBlockException;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.io.IOException;
import java.util.stream.IntStream;

/** Reads many synced records with few system calls, in the order of their positions. */
public final class RecordRangeReader {
  /** Copying this many unused bytes from the page cache costs about as much as another read. */
  private static final int MAX_GAP_BYTES = 8 << 10;

  private static final int MAX_RANGE_BYTES = 256 << 10;

  /** Receives a record, whose bytes are valid only during the call. */
  @FunctionalInterface
  public interface RecordVisitor {
    /** {@code index} is that of the record's position in the request. */
    void visitRecord(int index, LogRecord record);
  }

  private RecordRangeReader() {}

  /** Visits the intact records, and skips those in a range with an unreadable block. Blocks. */
  public static void readRecords(
      SegmentView view, long[] positions, int[] sizes, RecordVisitor visitor) throws IOException {
    int[] order = IntStream.range(0, positions.length).toArray();
    LongArrays.quickSortIndirect(order, positions);
    for (int start = 0, end; start < order.length; start = end) {
      long fromPosition = positions[order[start]];
      long toPosition = fromPosition + sizes[order[start]];
      for (end = start + 1;
          end < order.length
              && positions[order[end]] - toPosition <= MAX_GAP_BYTES
              && toPosition - fromPosition < MAX_RANGE_BYTES;
          end++) {
        toPosition = positions[order[end]] + sizes[order[end]];
      }
      byte[] bytes;
      try {
        bytes = view.read(fromPosition, (int) (toPosition - fromPosition));
      } catch (UnreadableBlockException _) {
        continue;
      }
      for (int rank = start; rank < end; rank++) {
        int index = order[rank];
        int offset = (int) (positions[index] - fromPosition);
        LogRecord record =
            RecordFormat.parseIntact(
                bytes, offset, sizes[index], positions[index], view.salt, view.keys);
        if (record.type() != RecordType.GAP) {
          visitor.visitRecord(index, record);
        }
      }
    }
  }
}
