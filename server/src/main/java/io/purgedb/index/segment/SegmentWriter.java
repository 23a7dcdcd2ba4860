package io.purgedb.index.segment;

import io.purgedb.index.postings.ByteBuilder;
import io.purgedb.index.postings.Bytes;
import io.purgedb.index.postings.PairTerms;
import io.purgedb.index.postings.TermIterator;
import io.purgedb.index.segment.Segment.Section;
import io.purgedb.model.BloomFilter;
import io.purgedb.model.Encoding;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.List;

/** Writes a {@link Segment} file from terms in ascending order. Blocks. */
final class SegmentWriter {

  private static final int HASH_GROUP_SIZE = 256;

  /** Term blocks are written together, so that a scan of terms reads no posting list. */
  private static final int BLOCK_GROUP_BYTES = 64 << 10;

  /** About 3% of the absent stems then pass. */
  private static final int MIN_FILTER_BITS_PER_STEM = 8;

  private final RegionWriter output;
  private final PostingWriter postings;
  private final int blockSizeBytes;
  private final int suffixLength;
  private final long[] bloomWords;
  private final long[] stemHashes = new long[HASH_GROUP_SIZE];

  private final ByteBuilder block = new ByteBuilder(1024);
  private final ByteBuilder blockGroup = new ByteBuilder(1024);

  private final ByteBuilder previousTerm = new ByteBuilder(64);
  private final ByteBuilder separators = new ByteBuilder(256);
  private final LongArrayList blockOffsets = new LongArrayList();
  private final IntArrayList blockLengths = new IntArrayList();
  private final IntArrayList firstTermIndexes = new IntArrayList();
  private final IntArrayList separatorOffsets = new IntArrayList();
  private int termCount;
  private int stemCount;
  private int pairedWordCount;

  SegmentWriter(
      RegionWriter output,
      int blockSizeBytes,
      int suffixLength,
      long[] bloomWords,
      byte[] lengthCodes) {
    this.output = output;
    this.postings = new PostingWriter(output, blockSizeBytes / 2, lengthCodes);
    this.blockSizeBytes = blockSizeBytes;
    this.suffixLength = suffixLength;
    this.bloomWords = bloomWords;
  }

  /**
   * Adds the current term of {@code merger}, with its postings, to a text index of {@code
   * documentCount} documents.
   */
  void addTerm(TermIterator term, TermMerger merger, int documentCount) throws IOException {
    int flagOffset = appendTerm(term.term, term.termOffset, term.termLength, 1);
    int pairLimit = merger.getPairLimit();
    long startCount = postings.getTotalCount();
    merger.copyPostings(postings);
    int postingCount = (int) (postings.getTotalCount() - startCount);
    int pairCode =
        PairTerms.getLevel(pairLimit) == 0
            ? PairTerms.NO_CODE
            : PairTerms.createCode(pairedWordCount + 1, pairLimit, postingCount, documentCount);
    if (pairCode != PairTerms.NO_CODE) {
      pairedWordCount++;
      merger.assignPairCode(pairCode);
      block.bytes[flagOffset] |= 1;
      block.appendVarLong(pairCode);
    }
    postings.finishList(block);
  }

  /** Adds the term of the next document to an index in term order, and returns its number. */
  int addDocumentTerm(TermIterator term) throws IOException {
    appendTerm(term.term, term.termOffset, term.termLength, 0);
    return termCount - 1;
  }

  int getTermCount() {
    return termCount;
  }

  /** Returns the offset in the block of {@code flagCount} clear bits. */
  private int appendTerm(byte[] term, int offset, int length, int flagCount) throws IOException {
    int sharedLength =
        Bytes.countCommonPrefix(
            previousTerm.bytes, 0, term, offset, Math.min(previousTerm.size, length));
    if (block.size >= blockSizeBytes && sharedLength < getMaxSeparatorLength()) {
      finishBlock();
    }
    if (bloomWords.length > 0
        && sharedLength < length - suffixLength
        && !PairTerms.isPairTerm(term, offset)) {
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
    int flagOffset = Encoding.writeVarLong(bytes, block.size, sharedLength);
    int position = Encoding.writeVarLong(bytes, flagOffset, (long) restLength << flagCount);
    Bytes.copyPadded(term, offset + sharedLength, bytes, position, restLength);
    block.size = position + restLength;
    return flagOffset;
  }

  private long getMaxSeparatorLength() {
    int blockTermCount = termCount - firstTermIndexes.getInt(firstTermIndexes.size() - 1);
    return SeparatorLimit.computeMaxBytes(1, blockTermCount, block.size);
  }

  /** The cache misses of a group of hashes overlap. */
  private void addStemHashes(int count) {
    for (int index = 0; index < count; index++) {
      BloomFilter.addFingerprint(bloomWords, stemHashes[index]);
    }
  }

  /** Ends the terms, and returns the metadata that all versions have. */
  ByteBuilder finishTerms(int[] ordinals, ByteBuilder keyHashes, List<Section> sections)
      throws IOException {
    if (block.size > 0) {
      finishBlock();
    }
    writeBlockGroup();
    firstTermIndexes.add(termCount);
    separatorOffsets.add(separators.size);
    addStemHashes(stemCount % HASH_GROUP_SIZE);
    ByteBuilder metadata = new ByteBuilder(4096);
    metadata.appendLong(output.writeRegion(keyHashes));
    metadata.appendInt(stemCount);
    metadata.appendInt(sections.size());
    sections.forEach(section -> section.write(metadata));
    appendInts(metadata, ordinals);
    // The capacity counts a stem once for each input that has it.
    boolean isOversized =
        (long) stemCount * MIN_FILTER_BITS_PER_STEM <= (long) bloomWords.length * Long.SIZE / 2;
    appendLongs(metadata, isOversized ? BloomFilter.halveFilter(bloomWords) : bloomWords);
    appendLongs(metadata, blockOffsets.toLongArray());
    appendInts(metadata, blockLengths.toIntArray());
    appendInts(metadata, firstTermIndexes.toIntArray());
    appendInts(metadata, separatorOffsets.toIntArray());
    metadata.appendInt(separators.size);
    metadata.append(separators.bytes, 0, separators.size);
    return metadata;
  }

  /** Writes the regions that only a text index has, and extends {@code metadata}. */
  void addTextColumns(
      ByteBuilder metadata,
      byte[] lengthCodes,
      char[] keyPrefixes,
      int[] partitionHashes,
      ValuePages values,
      List<ValueColumn> columns)
      throws IOException {
    ByteBuilder hashes = new ByteBuilder(0);
    appendInts(hashes, partitionHashes);
    metadata.appendLong(output.writeRegion(hashes));
    metadata.append(lengthCodes, 0, lengthCodes.length);
    for (char prefix : keyPrefixes) {
      Bytes.setChar(metadata.reserve(Character.BYTES), metadata.size, prefix);
      metadata.size += Character.BYTES;
    }
    appendInts(metadata, values.firstNumbers());
    appendLongs(metadata, values.offsets());
    metadata.appendInt(columns.size());
    columns.forEach(column -> column.writeTo(metadata));
  }

  /** Completes and syncs the file. */
  void finishSegment(ByteBuilder metadata, int version) throws IOException {
    ByteBuilder footer = new ByteBuilder(Segment.FOOTER_LENGTH);
    footer.appendInt(Segment.MAGIC);
    footer.appendInt(version);
    footer.appendLong(output.writeRegion(metadata));
    footer.appendInt(metadata.size);
    output.writeRegion(footer);
    output.finishFile();
  }

  private void finishBlock() throws IOException {
    int offset = blockGroup.size;
    blockGroup.append(block.bytes, 0, block.size);
    blockGroup.appendChecksum(offset);
    blockLengths.add(block.size);
    block.size = 0;
    if (blockGroup.size >= BLOCK_GROUP_BYTES) {
      writeBlockGroup();
    }
  }

  private void writeBlockGroup() throws IOException {
    long offset = output.getOffset();
    for (int index = blockOffsets.size(); index < blockLengths.size(); index++) {
      blockOffsets.add(offset);
      offset += blockLengths.getInt(index) + Integer.BYTES;
    }
    output.writeChecksummed(blockGroup);
    blockGroup.size = 0;
  }

  static void appendInts(ByteBuilder target, int[] values) {
    target.appendInt(values.length);
    target.reserve(values.length * Integer.BYTES);
    for (int value : values) {
      target.appendInt(value);
    }
  }

  static void appendLongs(ByteBuilder target, long[] values) {
    target.appendInt(values.length);
    target.reserve(values.length * Long.BYTES);
    for (long value : values) {
      target.appendLong(value);
    }
  }
}
