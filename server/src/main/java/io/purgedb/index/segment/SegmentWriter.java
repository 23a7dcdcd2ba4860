package io.purgedb.index.segment;

import io.purgedb.index.postings.ByteBuilder;
import io.purgedb.index.postings.Bytes;
import io.purgedb.index.postings.PostingList;
import io.purgedb.index.segment.Segment.Section;
import io.purgedb.model.BloomFilter;
import io.purgedb.model.Encoding;
import io.purgedb.runtime.io.FileEraser;
import io.purgedb.runtime.io.FileHandle;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/** Writes a {@link Segment} file from terms in ascending order. Blocks. */
final class SegmentWriter {
  private static final int WRITE_SIZE_BYTES = 128 << 10;
  private static final int HASH_GROUP_SIZE = 256;

  private final FileHandle file;
  private final int blockSizeBytes;
  private final int suffixLength;
  private final long[] bloomWords;
  private final long[] stemHashes = new long[HASH_GROUP_SIZE];
  private final ByteBuilder output = new ByteBuilder(4096);
  private final ByteBuilder block = new ByteBuilder(1024);
  private final ByteBuilder encodedPostings = new ByteBuilder(1024);
  private final ByteBuilder pageEntries = new ByteBuilder(0);
  private final ByteBuilder previousTerm = new ByteBuilder(64);
  private final ByteBuilder separators = new ByteBuilder(256);
  private final LongArrayList blockOffsets = new LongArrayList();
  private final IntArrayList blockLengths = new IntArrayList();
  private final IntArrayList firstTermIndexes = new IntArrayList();
  private final IntArrayList separatorOffsets = new IntArrayList();
  private long writtenBytes;
  private int termCount;
  private int stemCount;

  SegmentWriter(FileHandle file, int blockSizeBytes, int suffixLength, long[] bloomWords) {
    this.file = file;
    this.blockSizeBytes = blockSizeBytes;
    this.suffixLength = suffixLength;
    this.bloomWords = bloomWords;
  }

  /** Adds a padded term with at least one posting. */
  void addTerm(byte[] term, int offset, int length, PostingList postings) throws IOException {
    int sharedLength =
        Bytes.countCommonPrefix(
            previousTerm.bytes, 0, term, offset, Math.min(previousTerm.size, length));
    if (bloomWords.length > 0 && sharedLength < length - suffixLength) {
      stemHashes[stemCount++ % HASH_GROUP_SIZE] =
          Bytes.computeHash(term, offset, length - suffixLength, 0);
      if (stemCount % HASH_GROUP_SIZE == 0) {
        addStemHashes(HASH_GROUP_SIZE);
      }
    }
    previousTerm.size = 0;
    previousTerm.appendPadded(term, offset, length);
    if (block.size == 0) {
      firstTermIndexes.add(termCount);
      separatorOffsets.add(separators.size);
      separators.appendPadded(term, offset, sharedLength + 1);
      sharedLength = 0;
    }
    termCount++;
    int restLength = length - sharedLength;
    byte[] bytes = block.reserve(restLength + 32);
    int position = Encoding.writeVarLong(bytes, block.size, sharedLength);
    position = Encoding.writeVarLong(bytes, position, restLength);
    Bytes.copyPadded(term, offset + sharedLength, bytes, position, restLength);
    block.size = Encoding.writeVarLong(bytes, position + restLength, postings.count);
    if (postings.count == 1) {
      block.size = Encoding.writeVarLong(bytes, block.size, postings.numbers[0]);
    } else {
      appendPostings(postings);
    }
    if (block.size >= blockSizeBytes) {
      finishBlock();
    }
  }

  /** The cache misses of a group of hashes overlap. */
  private void addStemHashes(int count) {
    for (int index = 0; index < count; index++) {
      BloomFilter.addFingerprint(bloomWords, stemHashes[index]);
    }
  }

  private void appendPostings(PostingList postings) throws IOException {
    postings.encodeTo(encodedPostings, pageEntries);
    boolean isExternal = pageEntries.size > 0 || encodedPostings.size > blockSizeBytes / 2;
    block.appendVarLong(2L * encodedPostings.size + (isExternal ? 1 : 0));
    if (isExternal) {
      block.appendVarLong(writeRegion(encodedPostings));
      if (pageEntries.size > 0) {
        writeRegion(pageEntries);
      }
    } else {
      block.appendPadded(encodedPostings.bytes, 0, encodedPostings.size);
    }
  }

  /**
   * Writes the remaining regions, erases the rest of a reused file, syncs the file and returns the
   * metadata.
   */
  byte[] finishSegment(int[] ordinals, ByteBuilder keys, List<Section> sections)
      throws IOException {
    if (block.size > 0) {
      finishBlock();
    }
    firstTermIndexes.add(termCount);
    separatorOffsets.add(separators.size);
    addStemHashes(stemCount % HASH_GROUP_SIZE);
    ByteBuilder metadata = new ByteBuilder(4096);
    metadata.appendLong(writeRegion(keys));
    metadata.appendInt(stemCount);
    metadata.appendInt(sections.size());
    sections.forEach(section -> section.write(metadata));
    appendInts(metadata, ordinals);
    appendLongs(metadata, bloomWords);
    appendLongs(metadata, blockOffsets.toLongArray());
    appendInts(metadata, blockLengths.toIntArray());
    appendInts(metadata, firstTermIndexes.toIntArray());
    appendInts(metadata, separatorOffsets.toIntArray());
    metadata.appendInt(separators.size);
    metadata.append(separators.bytes, 0, separators.size);
    ByteBuilder footer = new ByteBuilder(Segment.FOOTER_LENGTH);
    footer.appendInt(Segment.MAGIC);
    footer.appendInt(Segment.VERSION);
    footer.appendLong(writeRegion(metadata));
    footer.appendInt(metadata.size);
    writeRegion(footer);
    writeOutput();
    FileEraser.eraseTail(file, writtenBytes);
    file.sync();
    return metadata.bytes;
  }

  private void finishBlock() throws IOException {
    blockOffsets.add(writeRegion(block));
    blockLengths.add(block.size);
    block.size = 0;
  }

  /** Returns the file offset of the region. */
  private long writeRegion(ByteBuilder payload) throws IOException {
    if (output.size >= WRITE_SIZE_BYTES) {
      writeOutput();
    }
    int start = output.size;
    output.append(payload.bytes, 0, payload.size);
    output.appendChecksum(start);
    return writtenBytes + start;
  }

  private void writeOutput() throws IOException {
    file.write(ByteBuffer.wrap(output.bytes, 0, output.size), writtenBytes);
    writtenBytes += output.size;
    output.size = 0;
  }

  private static void appendInts(ByteBuilder target, int[] values) {
    target.appendInt(values.length);
    target.reserve(values.length * Integer.BYTES);
    for (int value : values) {
      target.appendInt(value);
    }
  }

  private static void appendLongs(ByteBuilder target, long[] values) {
    target.appendInt(values.length);
    target.reserve(values.length * Long.BYTES);
    for (long value : values) {
      target.appendLong(value);
    }
  }
}
