package io.purgedb.index.segment;

import io.purgedb.index.postings.ByteBuilder;
import io.purgedb.runtime.io.FileEraser;
import io.purgedb.runtime.io.FileHandle;
import java.io.IOException;
import java.nio.ByteBuffer;

/** Appends the regions of a segment file; see {@link RegionReader}. Blocks. */
final class RegionWriter {
  private static final int WRITE_SIZE_BYTES = 128 << 10;

  private final FileHandle file;
  private final ByteBuilder output = new ByteBuilder(4096);
  private long writtenBytes;

  RegionWriter(FileHandle file) {
    this.file = file;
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

  /** Erases the rest of a reused file, and syncs the file. */
  void finishFile() throws IOException {
    writeOutput();
    FileEraser.eraseTail(file, writtenBytes);
    file.sync();
  }

  private void writeOutput() throws IOException {
    file.write(ByteBuffer.wrap(output.bytes, 0, output.size), writtenBytes);
    writtenBytes += output.size;
    output.size = 0;
  }
}
