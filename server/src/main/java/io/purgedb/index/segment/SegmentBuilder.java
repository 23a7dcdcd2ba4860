package io.purgedb.index.segment;

import io.purgedb.index.analysis.Analyzer;
import io.purgedb.index.postings.Bitmaps;
import io.purgedb.index.postings.ByteBuilder;
import io.purgedb.index.postings.IndexPart;
import io.purgedb.index.postings.PostingCursor;
import io.purgedb.index.postings.TermIterator;
import io.purgedb.index.postings.ValueCursor;
import io.purgedb.index.segment.Segment.Section;
import io.purgedb.model.BloomFilter;
import io.purgedb.runtime.io.FileHandle;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntUnaryOperator;

/**
 * Writes the live documents of some parts as one segment: a flush has one buffer as its input, and
 * a merge has segments. The constructor takes a snapshot on the event loop; {@link #build} blocks.
 */
final class SegmentBuilder {
  /** These bound the heap of a Bloom filter, at 168 KiB plus 3.5 bytes for each document. */
  private static final int BASE_FILTER_STEM_COUNT = 3 << 15;

  private static final int FILTER_STEMS_PER_DOCUMENT = 2;

  private final Analyzer analyzer;
  private final List<? extends IndexPart> inputs;
  private final long[][] liveBits;
  private final IntUnaryOperator mapOrdinal;

  /** A section without documents for each member, in shard order. */
  private final List<Section> emptySections = new ArrayList<>();

  private final int outputCount;

  SegmentBuilder(
      Analyzer analyzer, List<? extends IndexPart> inputs, Collection<IndexMember> members) {
    this.analyzer = analyzer;
    this.inputs = inputs;
    mapOrdinal = IntUnaryOperator.identity();
    liveBits = inputs.stream().map(input -> input.liveBits.clone()).toArray(long[][]::new);
    for (IndexMember member : members) {
      long updateSequence =
          inputs.stream()
              .mapToLong(input -> input.getUpdateSequence(member.shard, member.buildId))
              .max()
              .orElseThrow();
      emptySections.add(
          new Section(
              member.shard, 0, 0, member.buildId, updateSequence, member.position.purgeSequence()));
    }
    outputCount = inputs.stream().mapToInt(input -> input.liveCount).sum();
  }

  /**
   * Takes the documents with {@code selectedBits} instead, which belong to one shard.
   *
   * @param mapOrdinal yields the ordinal that the output stores for one of the inputs
   */
  SegmentBuilder(
      Analyzer analyzer,
      List<Segment> inputs,
      long[][] selectedBits,
      Section emptySection,
      IntUnaryOperator mapOrdinal) {
    this.analyzer = analyzer;
    this.inputs = inputs;
    this.liveBits = selectedBits;
    this.mapOrdinal = mapOrdinal;
    emptySections.add(emptySection);
    outputCount =
        Arrays.stream(selectedBits).flatMapToLong(Arrays::stream).mapToInt(Long::bitCount).sum();
  }

  /** Returns the metadata of the new segment. */
  byte[] build(FileHandle file, int blockSizeBytes, AtomicBoolean isCancelled) throws IOException {
    Build build = startBuild(new RegionWriter(file), blockSizeBytes);
    while (build.writeNextTerm()) {
      if (isCancelled.get()) {
        throw new IndexClosedException();
      }
    }
    return build.finishSegment();
  }

  /** Starts a build that the caller continues term by term, on one thread at a time. */
  Build startBuild(RegionWriter output, int blockSizeBytes) throws IOException {
    // The live documents in input order, each as the index of its input above its number there.
    int[] sources = new int[outputCount];
    char[] shards = new char[outputCount];
    for (int input = 0, index = 0; input < inputs.size(); input++) {
      char[] inputShards = inputs.get(input).listShards();
      for (int number = 0; number < inputs.get(input).documentCount; number++) {
        if (Bitmaps.isSet(liveBits[input], number)) {
          shards[index] = inputShards[number];
          sources[index++] = input * PartSet.MAX_PART_DOCUMENT_COUNT + number;
        }
      }
    }
    List<Section> sections = createSections(shards);
    int[] partitionHashes =
        analyzer.isOrderedByTerm()
            ? new int[0]
            : sortByShardAndPartition(sources, shards, sections);
    return new Build(output, blockSizeBytes, sources, sections, partitionHashes);
  }

  /** A segment that is being written. */
  final class Build {
    /** See {@link Analyzer#isPlaceholderTerm}. */
    boolean hasPlaceholderTerm;

    private final RegionWriter output;
    private final int[] sources;

    /** {@link #sources} in the order of the output, which may be that of their terms. */
    private final int[] orderedSources;

    private final List<Section> sections;
    private final int[] partitionHashes;
    private final byte[] lengthCodes;
    private final char[] keyPrefixes;
    private final SegmentWriter writer;
    private final TermMerger merger;
    private final boolean isOrderedByTerm = analyzer.isOrderedByTerm();

    private Build(
        RegionWriter output,
        int blockSizeBytes,
        int[] sources,
        List<Section> sections,
        int[] partitionHashes) {
      this.output = output;
      this.sources = sources;
      this.sections = sections;
      this.partitionHashes = partitionHashes;
      orderedSources = isOrderedByTerm ? new int[outputCount] : sources;
      lengthCodes = new byte[partitionHashes.length];
      keyPrefixes = new char[partitionHashes.length];
      for (int number = 0; number < lengthCodes.length; number++) {
        IndexPart input = inputs.get(getInput(sources[number]));
        lengthCodes[number] = input.lengthCodes[getNumber(sources[number])];
        keyPrefixes[number] = input.keyPrefixes[getNumber(sources[number])];
      }
      writer =
          new SegmentWriter(
              output, blockSizeBytes, analyzer.getSuffixLength(), allocateFilter(), lengthCodes);
      int[][] newNumbers = computeNewNumbers(sources);
      List<TermIterator> terms = new ArrayList<>();
      for (int input = 0; input < newNumbers.length; input++) {
        terms.add(inputs.get(input).iterateTerms(newNumbers[input]));
      }
      merger = new TermMerger(terms);
    }

    /** Returns false if the inputs have no further term. */
    boolean writeNextTerm() throws IOException {
      TermIterator next = merger.readNextTerm();
      if (next == null) {
        return false;
      }
      int firstNumber = merger.getFirstNumber();
      if (firstNumber != PostingCursor.END && isOrderedByTerm) {
        orderedSources[writer.addDocumentTerm(next)] = sources[firstNumber];
        hasPlaceholderTerm |= analyzer.isPlaceholderTerm(next.term, next.termOffset);
      } else if (firstNumber != PostingCursor.END) {
        writer.addTerm(next, merger, outputCount);
      }
      return true;
    }

    /** Follows the last term, and returns the metadata of the new segment. */
    byte[] finishSegment() throws IOException {
      if (isOrderedByTerm && writer.getTermCount() != outputCount) {
        throw new IllegalStateException(
            writer.getTermCount() + " terms for " + outputCount + " documents");
      }
      ByteBuilder metadata = finishTerms(writer, orderedSources, sections);
      if (!isOrderedByTerm) {
        writer.addTextColumns(
            metadata,
            lengthCodes,
            keyPrefixes,
            partitionHashes,
            copyValues(sources, output),
            writeColumns(sources, output));
      }
      writer.finishSegment(metadata, Segment.getVersion(analyzer));
      return metadata.bytes;
    }
  }

  private static int getInput(int source) {
    return source / PartSet.MAX_PART_DOCUMENT_COUNT;
  }

  private static int getNumber(int source) {
    return source % PartSet.MAX_PART_DOCUMENT_COUNT;
  }

  private long[] allocateFilter() {
    long stemCount =
        analyzer.isOrderedByTerm() ? 0 : inputs.stream().mapToLong(IndexPart::getStemCount).sum();
    int capacity =
        (int) Math.min(stemCount, BASE_FILTER_STEM_COUNT + FILTER_STEMS_PER_DOCUMENT * outputCount);
    return new long[2 * BloomFilter.computeWordCount(Math.ceilDiv(capacity, 2))];
  }

  private ByteBuilder finishTerms(SegmentWriter writer, int[] sources, List<Section> sections)
      throws IOException {
    int[][] inputHashes = new int[inputs.size()][];
    for (int input = 0; input < inputHashes.length; input++) {
      inputHashes[input] = inputs.get(input).readKeyHashes();
    }
    int[] ordinals = new int[outputCount];
    ByteBuilder keyHashes = new ByteBuilder(outputCount * Integer.BYTES);
    for (int newNumber = 0; newNumber < outputCount; newNumber++) {
      int input = getInput(sources[newNumber]);
      int number = getNumber(sources[newNumber]);
      ordinals[newNumber] = mapOrdinal.applyAsInt(inputs.get(input).getOrdinal(number));
      keyHashes.appendInt(inputHashes[input][number]);
    }
    return writer.finishTerms(ordinals, keyHashes, sections);
  }

  private ValuePages copyValues(int[] sources, RegionWriter output) throws IOException {
    List<ValueCursor> cursors = inputs.stream().map(IndexPart::openValues).toList();
    ValuePages.Writer pages = new ValuePages.Writer(output);
    for (int source : sources) {
      ValueCursor cursor = cursors.get(getInput(source));
      cursor.seekDocument(getNumber(source));
      pages.addDocument(cursor);
    }
    return pages.finishPages();
  }

  private List<ValueColumn> writeColumns(int[] sources, RegionWriter output) throws IOException {
    int[][] newNumbers = computeNewNumbers(sources);
    List<TermIterator> values = new ArrayList<>();
    for (int input = 0; input < newNumbers.length; input++) {
      values.add(inputs.get(input).iterateValues(newNumbers[input]));
    }
    return ValueColumnWriter.writeColumns(new TermMerger(values), outputCount, output);
  }

  private List<Section> createSections(char[] shards) {
    int[] counts = new int[emptySections.getLast().shard() + 1];
    for (char shard : shards) {
      counts[shard]++;
    }
    List<Section> sections = new ArrayList<>();
    int start = 0;
    for (Section empty : emptySections) {
      int end = start + counts[empty.shard()];
      if (end > start) {
        sections.add(
            new Section(
                empty.shard(),
                start,
                end,
                empty.buildId(),
                empty.updateSequence(),
                empty.purgeSequence()));
      }
      start = end;
    }
    return sections;
  }

  /**
   * Sorts {@code sources} stably, so that the documents of a segment keep their order, and returns
   * their partition hashes.
   */
  private int[] sortByShardAndPartition(int[] sources, char[] shards, List<Section> sections)
      throws IOException {
    int[][] inputHashes = new int[inputs.size()][];
    for (int input = 0; input < inputHashes.length; input++) {
      inputHashes[input] = inputs.get(input).readPartitionHashes();
    }
    int[] nextNumbers = new int[sections.getLast().shard() + 1];
    sections.forEach(section -> nextNumbers[section.shard()] = section.start());
    long[] entries = new long[outputCount];
    for (int index = 0; index < outputCount; index++) {
      int source = sources[index];
      entries[nextNumbers[shards[index]]++] =
          (long) inputHashes[getInput(source)][getNumber(source)] << 32 | source;
    }
    sections.forEach(section -> Arrays.sort(entries, section.start(), section.end()));
    Arrays.setAll(sources, number -> (int) entries[number]);
    return Arrays.stream(entries).mapToInt(entry -> (int) (entry >> 32)).toArray();
  }

  /** Returns for each document of each input its index in {@code sources}, if it has one. */
  private int[][] computeNewNumbers(int[] sources) {
    int[][] newNumbers = new int[inputs.size()][];
    for (int input = 0; input < newNumbers.length; input++) {
      newNumbers[input] = new int[inputs.get(input).documentCount];
      Arrays.fill(newNumbers[input], PostingCursor.END);
    }
    for (int index = 0; index < outputCount; index++) {
      newNumbers[getInput(sources[index])][getNumber(sources[index])] = index;
    }
    return newNumbers;
  }
}
