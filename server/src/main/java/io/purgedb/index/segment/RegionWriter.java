package io.purgedb.index.segment;

import io.purgedb.index.postings.ByteBuilder;
import io.purgedb.runtime.io.FileEraser;
import io.purgedb.runtime.io.FileHandle;
import java.io.IOException;
import java.nio.ByteBuffer;

/** Appends the regions of a segment; see {@link RegionReader}. Blocks. */
final class RegionWriter {
  /** Receives the bytes of a segment in order. */
  interface Sink {
    void writeBytes(ByteBuffer bytes, long offset) throws IOException;

    default void finishSegment(long sizeBytes) throws IOException {}
  }

  private record FileSink(FileHandle file) implements Sink {
    @Override
    public void writeBytes(ByteBuffer bytes, long offset) throws IOException {
      file.write(bytes, offset);
    }

    /** Erases the rest of a reused file, and syncs the file. */
    @Override
    public void finishSegment(long sizeBytes) throws IOException {
      FileEraser.eraseTail(file, sizeBytes);
      file.sync();
    }
  }

  private static final int WRITE_SIZE_BYTES = 128 << 10;

  private final Sink sink;
  private final ByteBuilder output = new ByteBuilder(4096);
  private long writtenBytes;

  RegionWriter(FileHandle file) {
    this(new FileSink(file));
  }

  RegionWriter(Sink sink) {
    this.sink = sink;
  }

  /** Returns the file offset of the next region. */
  long getOffset() {
    return writtenBytes + output.size;
  }

  /** Returns the file offset of the region. */
  long writeRegion(ByteBuilder payload) throws IOException {
    long offset = getOffset();
    writeChecksummed(payload);
    output.appendChecksum(output.size - payload.size);
    return offset;
  }

  /** Writes {@code regions}, which have their checksums. */
  void writeChecksummed(ByteBuilder regions) throws IOException {
    if (output.size >= WRITE_SIZE_BYTES) {
      writeOutput();
    }
    output.append(regions.bytes, 0, regions.size);
  }

  void finishFile() throws IOException {
    writeOutput();
    sink.finishSegment(writtenBytes);
  }

  private void writeOutput() throws IOException {
    sink.writeBytes(ByteBuffer.wrap(output.bytes, 0, output.size), writtenBytes);
    writtenBytes += output.size;
    output.size = 0;
  }
}
