package io.purgedb.index.segment;

import io.purgedb.index.analysis.TermQuery;
import io.purgedb.index.postings.ByteBuilder;
import io.purgedb.index.postings.Bytes;
import io.purgedb.index.postings.DocumentSet;
import io.purgedb.index.postings.IndexPart;
import io.purgedb.index.postings.PageTable;
import io.purgedb.index.postings.TermIterator;
import io.purgedb.index.segment.OpenFileCache.CachedFile;
import io.purgedb.model.BloomFilter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An immutable file of sorted terms and their postings, with its metadata in memory.
 *
 * <p>Format version 3 is a series of regions, each followed by its CRC-32C. Fixed-width numbers are
 * little-endian, and an array is prefixed by its 4-byte length.
 *
 * <pre>
 * term blocks, each preceded by its external posting lists; a long list is followed by its
 *           {@link PageTable}
 * keys      16 bytes for each document; only merges read them
 * metadata  offset of the keys (8), stem count (4), then the arrays: sections (the fields of
 *           {@link Section} in order), ordinals, Bloom filter words, and for the blocks their
 *           offsets, lengths, first term indexes, separator offsets and separators
 * footer    magic (4), version (4), offset (8) and length (4) of the metadata
 * </pre>
 *
 * A block entry is, in LEB128 numbers: the length of the prefix shared with the previous term, the
 * length of the rest, the rest, and the posting count. A single posting follows directly. Otherwise
 * {@code 2 * length + isExternal} follows, and then the {@link PostingList} or its file offset.
 *
 * <p>Version 2 has no page tables, and its Bloom filter has another layout and is not used.
 */
public final class Segment extends IndexPart {
  /**
   * The documents of one member, numbered from {@code start} up to, not including, {@code end}.
   *
   * @param updateSequence a document whose latest change is at or below it is current here
   * @param purgeSequence the file holds nothing that was purged at or below it
   */
  public record Section(
      int shard, int start, int end, long buildId, long updateSequence, long purgeSequence) {
    static Section read(ByteBuffer input) {
      return new Section(
          input.getInt(),
          input.getInt(),
          input.getInt(),
          input.getLong(),
          input.getLong(),
          input.getLong());
    }

    void write(ByteBuilder output) {
      output.appendInt(shard);
      output.appendInt(start);
      output.appendInt(end);
      output.appendLong(buildId);
      output.appendLong(updateSequence);
      output.appendLong(purgeSequence);
    }
  }

  static final int MAGIC = 0x58494450;
  static final int VERSION = 3;
  private static final int MIN_VERSION = 2;
  static final int FOOTER_LENGTH = 20;

  final Path path;
  final CachedFile file;
  final long sizeBytes;
  final boolean hasPageTables;

  /** Is empty if the segment has no filter. */
  private final long[] bloomWords;

  final long[] blockOffsets;
  final int[] blockLengths;

  /** Has one more element than there are blocks, which is the number of terms. */
  final int[] firstTermIndexes;

  /** In shard order. Queries use the two arrays, which take fewer cache misses. */
  public final List<Section> sections;

  public final int[] sectionShards;

  /** Has one more element than there are sections, which is the number of documents. */
  public final int[] sectionStarts;

  /** Whether an erasure pass waits for this segment to be rewritten. */
  boolean needsErasure;

  private final long keysOffset;
  private final int stemCount;
  private final int[] separatorOffsets;

  /** For each block, the shortest prefix of its first term that exceeds every earlier term. */
  private final byte[] separators;

  /** The first eight bytes of each separator, which decide most steps of a search. */
  private final long[] separatorPrefixes;

  /** Parses the verified {@code metadataBytes}. */
  Segment(Path path, CachedFile file, long sizeBytes, int version, byte[] metadataBytes) {
    ByteBuffer metadata = ByteBuffer.wrap(metadataBytes).order(ByteOrder.LITTLE_ENDIAN);
    this.keysOffset = metadata.getLong();
    this.stemCount = metadata.getInt();
    List<Section> storedSections = new ArrayList<>();
    for (int count = metadata.getInt(); count > 0; count--) {
      storedSections.add(Section.read(metadata));
    }
    int[] storedOrdinals = readInts(metadata);
    super(storedOrdinals, storedOrdinals.length);
    this.path = path;
    this.file = file;
    this.sizeBytes = sizeBytes;
    hasPageTables = version > MIN_VERSION;
    sections = List.copyOf(storedSections);
    sectionShards = sections.stream().mapToInt(Section::shard).toArray();
    sectionStarts =
        IntStream.concat(sections.stream().mapToInt(Section::start), IntStream.of(documentCount))
            .toArray();
    long[] storedWords = readLongs(metadata, metadata.getInt());
    bloomWords = version == MIN_VERSION ? new long[0] : storedWords;
    blockOffsets = readLongs(metadata, metadata.getInt());
    blockLengths = readInts(metadata);
    firstTermIndexes = readInts(metadata);
    separatorOffsets = readInts(metadata);
    separators = new byte[metadata.getInt() + Bytes.PADDING];
    metadata.get(separators, 0, separators.length - Bytes.PADDING);
    separatorPrefixes = new long[blockOffsets.length];
    for (int block = 0; block < separatorPrefixes.length; block++) {
      int offset = separatorOffsets[block];
      separatorPrefixes[block] =
          Bytes.getSortPrefix(separators, offset, separatorOffsets[block + 1] - offset);
    }
  }

  /** Reads the metadata of an existing file. Blocks. */
  static Segment readFrom(Path path, CachedFile file) throws IOException {
    long sizeBytes = file.sizeBytes;
    long footerOffset = sizeBytes - FOOTER_LENGTH - Integer.BYTES;
    if (footerOffset < 0) {
      throw new CorruptIndexException(path, "the size " + sizeBytes + " is too small", null);
    }
    byte[] footer = RegionReader.readRegion(path, file::readBytes, footerOffset, FOOTER_LENGTH);
    int version = Bytes.getInt(footer, 4);
    if (Bytes.getInt(footer, 0) != MAGIC || version < MIN_VERSION || version > VERSION) {
      throw new CorruptIndexException(
          path, "not a segment of version " + MIN_VERSION + " to " + VERSION, null);
    }
    byte[] metadata =
        RegionReader.readRegion(
            path, file::readBytes, Bytes.getLong(footer, 8), Bytes.getInt(footer, 16));
    return new Segment(path, file, sizeBytes, version, metadata);
  }

  /** Returns the last block whose separator is at most the padded term, or 0. */
  int findBlock(byte[] term, int length) {
    long prefix = Bytes.getSortPrefix(term, 0, length);
    int low = 0;
    int high = blockOffsets.length - 1;
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      int order = Long.compareUnsigned(separatorPrefixes[middle], prefix);
      if (order == 0) {
        int offset = separatorOffsets[middle];
        order =
            Bytes.compare(
                separators, offset, separatorOffsets[middle + 1] - offset, term, 0, length);
      }
      if (order <= 0) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  public DocumentSet findDocuments(
      TermQuery query, @Nullable DocumentSet candidates, RegionReader reader) throws IOException {
    DocumentSet result = DocumentSet.EMPTY;
    if (query.isPrefix
        || bloomWords.length == 0
        || BloomFilter.mightContain(bloomWords, query.stemHash)) {
      SegmentCursor cursor = new SegmentCursor(this, reader);
      boolean hasTerm = cursor.seekTerm(query.bytes, query.length);
      while (hasTerm && query.matchesWord(cursor.term, 0, cursor.termLength)) {
        if (query.matchesField(cursor.term, 0, cursor.termLength)) {
          result = result.unionWith(cursor.readPostings(candidates), documentCount);
        }
        hasTerm = cursor.advanceTerm();
      }
    }
    return result;
  }

  @Override
  public long[] readKeys() throws IOException {
    byte[] bytes = RegionReader.BLOCKING.read(this, keysOffset, documentCount * 2 * Long.BYTES);
    return readLongs(ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN), documentCount * 2);
  }

  public int getShard(int number) {
    int index = Arrays.binarySearch(sectionStarts, number);
    return sectionShards[index >= 0 ? index : -index - 2];
  }

  @Override
  public char[] listShards() {
    char[] shards = new char[documentCount];
    sections.forEach(next -> Arrays.fill(shards, next.start, next.end, (char) next.shard));
    return shards;
  }

  @Override
  public long getUpdateSequence(int shard, long buildId) {
    int index = Arrays.binarySearch(sectionShards, shard);
    return index >= 0 && sections.get(index).buildId == buildId
        ? sections.get(index).updateSequence
        : 0;
  }

  @Override
  public TermIterator iterateTerms() {
    return new SegmentCursor(this, new RegionReader.Sequential());
  }

  @Override
  public int getStemCount() {
    return stemCount;
  }

  @Override
  public long getHeapSizeBytes() {
    return 4L * documentCount
        + 8L * (liveBits.length + bloomWords.length)
        + 28L * blockOffsets.length
        + separators.length;
  }

  private static int[] readInts(ByteBuffer buffer) {
    int[] values = new int[buffer.getInt()];
    buffer.asIntBuffer().get(values);
    buffer.position(buffer.position() + values.length * Integer.BYTES);
    return values;
  }

  private static long[] readLongs(ByteBuffer buffer, int count) {
    long[] values = new long[count];
    buffer.asLongBuffer().get(values);
    buffer.position(buffer.position() + count * Long.BYTES);
    return values;
  }
}
