package io.purgedb.storage.log;

import io.netty.buffer.ByteBuf;
import io.purgedb.runtime.io.FileHandle;
import java.io.IOException;

/** Writes the {@link HeaderFile} of one segment. Blocking. */
final class HeaderFileWriter {
  private static final int READ_BYTES = 128 << 10;
  private static final int WRITE_BYTES = 64 << 10;

  private final LogSegment segment;
  private final FileHandle file;
  private final int blockRangeBytes;
  private final int[] blockOffsets;
  private final ByteBuf buffer = Log.createBuffer();
  private int bufferFileOffset;
  private int startedBlockCount;

  HeaderFileWriter(LogSegment segment, FileHandle file) {
    this.segment = segment;
    this.file = file;
    blockRangeBytes = HeaderFile.computeBlockRangeBytes(segment.capacityBytes());
    blockOffsets = new int[HeaderFile.countBlocks(segment.capacityBytes()) + 1];
    bufferFileOffset =
        FileHeader.SIZE_BYTES + blockOffsets.length * Integer.BYTES + RecordFormat.CHECKSUM_BYTES;
  }

  /**
   * Writes and syncs the file.
   *
   * @param firstPosition the start of the record that holds the first byte of the segment
   * @param limitPosition a synced record boundary after the segment
   */
  void writeFile(SegmentView view, long firstPosition, long limitPosition) throws IOException {
    LogScanner scanner = new LogScanner(view, limitPosition, READ_BYTES);
    for (long position = firstPosition; position < segment.getEndPosition(); ) {
      LogRecord record = scanner.findHeader(position);
      if (record == null) {
        position = scanner.findNextRecord(position + 1);
      } else {
        appendHeader(record);
        position = record.endPosition();
      }
    }
    startBlocksThrough(blockOffsets.length - 1);
    flushBuffer();
    for (int offset : blockOffsets) {
      buffer.writeInt(offset);
    }
    RecordFormat.appendChecksum(buffer, 0, 0);
    file.write(buffer.nioBuffer(), FileHeader.SIZE_BYTES);
    new FileHeader(view.salt, segment.basePosition(), segment.getEndPosition()).write(file, 0);
    file.sync();
  }

  /** Omits the zeros that pad the metadata of a commit record. */
  private void appendHeader(LogRecord record) throws IOException {
    int checksumIndex = record.headerSizeBytes() - RecordFormat.CHECKSUM_BYTES;
    int paddingIndex = checksumIndex;
    while (record.bytes()[record.offset() + paddingIndex - 1] == 0) {
      paddingIndex--;
    }
    if (checksumIndex - paddingIndex > HeaderFile.RUN_PREFIX_BYTES) {
      appendRuns(record, 0, paddingIndex);
      appendRuns(record, checksumIndex, record.headerSizeBytes());
    } else {
      appendRuns(record, 0, record.headerSizeBytes());
    }
  }

  /** Appends the part of an index range of {@code record} that lies in the segment. */
  private void appendRuns(LogRecord record, int fromIndex, int toIndex) throws IOException {
    long recordOffset = record.position() - segment.basePosition();
    long endOffset = Math.min(segment.capacityBytes(), recordOffset + toIndex);
    for (long offset = Math.max(0, recordOffset + fromIndex); offset < endOffset; ) {
      int offsetInBlock = (int) (offset % blockRangeBytes);
      int length = (int) Math.min(blockRangeBytes - offsetInBlock, endOffset - offset);
      startBlocksThrough((int) (offset / blockRangeBytes));
      buffer.writeShort(offsetInBlock).writeShort(length);
      buffer.writeBytes(record.bytes(), record.offset() + (int) (offset - recordOffset), length);
      offset += length;
    }
    if (buffer.writerIndex() >= WRITE_BYTES) {
      flushBuffer();
    }
  }

  private void startBlocksThrough(int blockIndex) {
    while (startedBlockCount <= blockIndex) {
      blockOffsets[startedBlockCount++] = bufferFileOffset + buffer.writerIndex();
    }
  }

  private void flushBuffer() throws IOException {
    file.write(buffer.nioBuffer(), bufferFileOffset);
    bufferFileOffset += buffer.writerIndex();
    buffer.clear();
  }
}
