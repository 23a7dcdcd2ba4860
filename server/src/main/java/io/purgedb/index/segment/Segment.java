package io.purgedb.index.segment;

import io.purgedb.index.analysis.Analyzer;
import io.purgedb.index.postings.ByteBuilder;
import io.purgedb.index.postings.Bytes;
import io.purgedb.index.postings.IndexPart;
import io.purgedb.index.postings.PackedLongs;
import io.purgedb.index.postings.ShortDocuments;
import io.purgedb.index.postings.TermIterator;
import io.purgedb.index.postings.ValueCursor;
import io.purgedb.model.BloomFilter;
import io.purgedb.runtime.io.FileHandle;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * An immutable file of sorted terms and their postings, with its metadata in memory.
 *
 * <p>It is a series of regions, each followed by its CRC-32C. Fixed-width numbers are
 * little-endian, and an array is prefixed by its 4-byte length.
 *
 * <pre>
 * groups of term blocks, each preceded by its external posting lists
 * keys      a hash (4) for each document; only merges and audits read them
 * metadata  offset of the keys (8), stem count (4), then the arrays: sections (the fields of
 *           {@link Section} in order), ordinals, Bloom filter words, and for the blocks their
 *           offsets, lengths, first term indexes, separator offsets and separators
 * footer    magic (4), version (4), offset (8) and length (4) of the metadata
 * </pre>
 *
 * A block entry is, in LEB128 numbers: the length of the prefix shared with the previous term, the
 * length of the rest, the rest, and the postings. In a text index the second number is doubled,
 * plus 1 if a pair code follows the rest; see {@link io.purgedb.index.postings.PairTerms}.
 *
 * <p>An index in term order has version 5, and no postings: the number of a document is that of its
 * term.
 *
 * <p>A text index has version 7, and the postings of {@link PostingWriter}. Its documents are in
 * the order of their shards, their partition hashes and their arrival, so a partition is a range of
 * numbers. The {@link ValuePages}, the value columns and the array of those hashes follow the keys.
 * The metadata continues with the offset of the hashes (8), each length code (1), each key prefix
 * (2), the two arrays of the value pages, and the array of the {@link ValueColumn}s.
 *
 * <p>An index with a segment of any other version is rebuilt from its copies.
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
  private static final int TERM_ORDER_VERSION = 5;
  private static final int TEXT_VERSION = 7;
  static final int FOOTER_LENGTH = 20;

  final Path path;
  final FileHandle file;
  final long sizeBytes;
  final boolean hasPositions;

  final ValuePages valuePages;

  /** For the fields that have a value, in their order. */
  final List<ValueColumn> valueColumns = new ArrayList<>();

  private final long partitionHashesOffset;

  /** Is empty if the segment has no filter. */
  private final long[] bloomWords;

  final BlockIndex blocks;
  private final PackedLongs ordinals;

  /** In shard order. Queries use the two arrays, which take fewer cache misses. */
  public final List<Section> sections;

  private final int[] sectionShards;

  /** Has one more element than there are sections, which is the number of documents. */
  private final int[] sectionStarts;

  /** Has no capacity until the segment belongs to an index. */
  RegionCache.SegmentRanges cache = new RegionCache(0).addSegment();

  /** Whether an erasure pass waits for this segment to be rewritten. */
  boolean needsErasure;

  private final long keysOffset;
  private final int stemCount;

  /** Parses the verified {@code metadataBytes}. */
  Segment(Path path, FileHandle file, long sizeBytes, int version, byte[] metadataBytes) {
    ByteBuffer metadata = ByteBuffer.wrap(metadataBytes).order(ByteOrder.LITTLE_ENDIAN);
    this.keysOffset = metadata.getLong();
    this.stemCount = metadata.getInt();
    List<Section> storedSections = new ArrayList<>();
    for (int count = metadata.getInt(); count > 0; count--) {
      storedSections.add(Section.read(metadata));
    }
    PackedLongs storedOrdinals = readPackedInts(metadata);
    super(storedOrdinals.getLength());
    ordinals = storedOrdinals;
    this.path = path;
    this.file = file;
    this.sizeBytes = sizeBytes;
    hasPositions = version == TEXT_VERSION;
    sections = List.copyOf(storedSections);
    sectionShards = sections.stream().mapToInt(Section::shard).toArray();
    sectionStarts =
        IntStream.concat(sections.stream().mapToInt(Section::start), IntStream.of(documentCount))
            .toArray();
    bloomWords = readLongs(metadata, metadata.getInt());
    blocks = new BlockIndex(metadata);
    partitionHashesOffset = hasPositions ? metadata.getLong() : 0;
    lengthCodes = new byte[hasPositions ? documentCount : 0];
    keyPrefixes = new char[lengthCodes.length];
    metadata.get(lengthCodes).asCharBuffer().get(keyPrefixes);
    shortDocuments = ShortDocuments.selectFrom(lengthCodes);
    metadata.position(metadata.position() + keyPrefixes.length * Character.BYTES);
    valuePages =
        hasPositions
            ? new ValuePages(readInts(metadata), readLongs(metadata, metadata.getInt()))
            : ValuePages.NONE;
    for (int count = hasPositions ? metadata.getInt() : 0; count > 0; count--) {
      valueColumns.add(ValueColumn.readFrom(metadata));
    }
  }

  public static int getVersion(Analyzer analyzer) {
    return analyzer.isOrderedByTerm() ? TERM_ORDER_VERSION : TEXT_VERSION;
  }

  /** Reads the metadata of an existing file of an index with {@code analyzer}. Blocks. */
  static Segment readFrom(Path path, FileHandle file, Analyzer analyzer) throws IOException {
    long sizeBytes = file.getSize();
    long footerOffset = sizeBytes - FOOTER_LENGTH - Integer.BYTES;
    if (footerOffset < 0) {
      throw new CorruptIndexException(path, "the size " + sizeBytes + " is too small", null);
    }
    byte[] footer = RegionReader.readRegion(path, file::read, footerOffset, FOOTER_LENGTH);
    int version = Bytes.getInt(footer, 4);
    if (Bytes.getInt(footer, 0) != MAGIC || version != getVersion(analyzer)) {
      throw new CorruptIndexException(
          path, "the format version is " + version + ", expected " + getVersion(analyzer), null);
    }
    if (analyzer.isOrderedByTerm()) {
      SeparatorLimit.checkFile(path, file, Bytes.getLong(footer, 8), Bytes.getInt(footer, 16));
    }
    byte[] metadata =
        RegionReader.readRegion(
            path, file::read, Bytes.getLong(footer, 8), Bytes.getInt(footer, 16));
    return new Segment(path, file, sizeBytes, version, metadata);
  }

  @Override
  public int getOrdinal(int number) {
    return ordinals.getInt(number);
  }

  boolean mightContainStem(long stemHash) {
    return bloomWords.length == 0 || BloomFilter.mightContain(bloomWords, stemHash);
  }

  @Override
  public int[] readPartitionHashes() throws IOException {
    byte[] bytes =
        RegionReader.BLOCKING.read(
            this, partitionHashesOffset, (documentCount + 1) * Integer.BYTES);
    return readInts(ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN));
  }

  @Override
  public ValueCursor openValues() {
    return valuePages.openCursor(this, RegionReader.BLOCKING);
  }

  @Override
  public int[] readKeyHashes() throws IOException {
    byte[] bytes = RegionReader.BLOCKING.read(this, keysOffset, documentCount * Integer.BYTES);
    int[] hashes = new int[documentCount];
    Arrays.setAll(hashes, number -> Bytes.getInt(bytes, number * Integer.BYTES));
    return hashes;
  }

  @Override
  public IntUnaryOperator createShardLookup() {
    return number -> {
      int index = Arrays.binarySearch(sectionStarts, number);
      return sectionShards[index >= 0 ? index : -index - 2];
    };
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
  public TermIterator iterateTerms(int[] newNumbers) {
    return new SegmentCursor(this, newNumbers);
  }

  @Override
  public TermIterator iterateValues(int[] newNumbers) {
    return new ValueColumnIterator(this, newNumbers);
  }

  @Override
  public int getStemCount() {
    return stemCount;
  }

  @Override
  public long getHeapSizeBytes() {
    return ordinals.getHeapSizeBytes()
        + 3L * lengthCodes.length
        + 4L * shortDocuments.numbers().length
        + 12L * valuePages.offsets().length
        + valueColumns.stream().mapToLong(ValueColumn::getHeapSizeBytes).sum()
        + 8L * (liveBits.length + bloomWords.length)
        + blocks.getHeapSizeBytes();
  }

  static int[] readInts(ByteBuffer buffer) {
    int[] values = new int[buffer.getInt()];
    buffer.asIntBuffer().get(values);
    buffer.position(buffer.position() + values.length * Integer.BYTES);
    return values;
  }

  static PackedLongs readPackedInts(ByteBuffer buffer) {
    int[] values = readInts(buffer);
    return new PackedLongs(values.length, index -> values[index]);
  }

  static long[] readLongs(ByteBuffer buffer, int count) {
    long[] values = new long[count];
    buffer.asLongBuffer().get(values);
    buffer.position(buffer.position() + count * Long.BYTES);
    return values;
  }
}
