package io.purgedb.index.segment;

import io.purgedb.index.analysis.Analyzer;
import io.purgedb.index.postings.Bitmaps;
import io.purgedb.index.postings.ByteBuilder;
import io.purgedb.index.postings.IndexPart;
import io.purgedb.index.postings.PostingList;
import io.purgedb.index.postings.TermIterator;
import io.purgedb.index.segment.Segment.Section;
import io.purgedb.model.BloomFilter;
import io.purgedb.runtime.io.FileHandle;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Writes the live documents of some parts as one segment: a flush has one buffer as its input, and
 * a merge has segments. The constructor takes a snapshot on the event loop; {@link #build} blocks.
 */
final class SegmentBuilder {
  /** These bound the heap of a Bloom filter, at 56 KiB plus 7 bytes for each document. */
  private static final int BASE_FILTER_STEM_COUNT = 1 << 15;

  private static final int FILTER_STEMS_PER_DOCUMENT = 4;

  private final Analyzer analyzer;
  private final List<? extends IndexPart> inputs;
  private final long[][] liveBits;

  /** A section without documents for each member, in shard order. */
  private final List<Section> emptySections = new ArrayList<>();

  private final int outputCount;
  private final int inputCount;

  SegmentBuilder(
      Analyzer analyzer, List<? extends IndexPart> inputs, Collection<IndexMember> members) {
    this.analyzer = analyzer;
    this.inputs = inputs;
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
    inputCount = inputs.stream().mapToInt(input -> input.documentCount).sum();
  }

  /** Returns the metadata of the new segment. */
  byte[] build(FileHandle file, int blockSizeBytes, AtomicBoolean isCancelled) throws IOException {
    // The live documents in input order: ordinals, shards, and keys with the sign bits flipped.
    int[] liveOrdinals = new int[outputCount];
    char[] liveShards = new char[outputCount];
    long[] highKeys = new long[outputCount];
    long[] lowKeys = new long[outputCount];
    int[][] newNumbers = new int[inputs.size()][];
    int liveIndex = 0;
    for (int inputIndex = 0; inputIndex < inputs.size(); inputIndex++) {
      IndexPart input = inputs.get(inputIndex);
      long[] keys = input.readKeys();
      char[] shards = input.listShards();
      newNumbers[inputIndex] = new int[input.documentCount];
      Arrays.fill(newNumbers[inputIndex], -1);
      for (int number = 0; number < input.documentCount; number++) {
        if (Bitmaps.isSet(liveBits[inputIndex], number)) {
          liveOrdinals[liveIndex] = input.ordinals[number];
          liveShards[liveIndex] = shards[number];
          highKeys[liveIndex] = keys[2 * number] ^ Long.MIN_VALUE;
          lowKeys[liveIndex] = keys[2 * number + 1] ^ Long.MIN_VALUE;
          newNumbers[inputIndex][number] = liveIndex++;
        }
      }
    }
    // The live index of each output document. Term order becomes known only while writing.
    int[] order = new int[outputCount];
    List<Section> sections = createSections(liveShards);
    long stemCount = 0;
    if (!analyzer.isOrderedByTerm()) {
      sortByShardAndKey(order, sections, liveShards, highKeys, lowKeys);
      renumberDocuments(newNumbers, order);
      stemCount = inputs.stream().mapToLong(IndexPart::getStemCount).sum();
    }
    int filterCapacity =
        (int) Math.min(stemCount, BASE_FILTER_STEM_COUNT + FILTER_STEMS_PER_DOCUMENT * outputCount);
    long[] bloomWords = new long[BloomFilter.computeWordCount(filterCapacity)];
    SegmentWriter writer =
        new SegmentWriter(file, blockSizeBytes, analyzer.getSuffixLength(), bloomWords);
    mergeTerms(newNumbers, order, writer, isCancelled);
    int[] ordinals = new int[outputCount];
    ByteBuilder keys = new ByteBuilder(outputCount * 2 * Long.BYTES);
    for (int number = 0; number < outputCount; number++) {
      ordinals[number] = liveOrdinals[order[number]];
      keys.appendLong(highKeys[order[number]] ^ Long.MIN_VALUE);
      keys.appendLong(lowKeys[order[number]] ^ Long.MIN_VALUE);
    }
    return writer.finishSegment(ordinals, keys, sections);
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

  private static void sortByShardAndKey(
      int[] order, List<Section> sections, char[] shards, long[] highKeys, long[] lowKeys) {
    int[] nextRanks = new int[sections.getLast().shard() + 1];
    sections.forEach(section -> nextRanks[section.shard()] = section.start());
    for (int index = 0; index < order.length; index++) {
      order[nextRanks[shards[index]]++] = index;
    }
    for (Section section : sections) {
      LongArrays.radixSortIndirect(order, highKeys, lowKeys, section.start(), section.end(), false);
    }
  }

  private static void renumberDocuments(int[][] newNumbers, int[] order) {
    int[] ranks = new int[order.length];
    for (int rank = 0; rank < order.length; rank++) {
      ranks[order[rank]] = rank;
    }
    for (int[] numbers : newNumbers) {
      for (int index = 0; index < numbers.length; index++) {
        numbers[index] = numbers[index] < 0 ? -1 : ranks[numbers[index]];
      }
    }
  }

  private void mergeTerms(
      int[][] newNumbers, int[] order, SegmentWriter writer, AtomicBoolean isCancelled)
      throws IOException {
    TermMerger merger = new TermMerger(inputs, newNumbers);
    PostingList postings = new PostingList(outputCount, inputCount);
    boolean isOrderedByTerm = analyzer.isOrderedByTerm();
    int termCount = 0;
    for (TermIterator next; (next = merger.readNextTerm(postings)) != null; ) {
      if (isCancelled.get()) {
        throw new IndexClosedException();
      }
      if (postings.count > 0) {
        if (isOrderedByTerm) {
          order[termCount] = postings.numbers[0];
          postings.numbers[0] = termCount++;
        }
        writer.addTerm(next.term, next.termOffset, next.termLength, postings);
      }
    }
    if (isOrderedByTerm && termCount != outputCount) {
      throw new IllegalStateException(termCount + " terms for " + outputCount + " documents");
    }
  }
}
