package io.purgedb.index;

import io.purgedb.runtime.FileHandle;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Writes the live documents of some parts as one segment: a flush has one buffer as its input, and
 * a merge has segments. The constructor takes a snapshot on the event loop; {@link #build} blocks.
 */
final class SegmentBuilder {
  private final Analyzer analyzer;
  private final List<? extends IndexPart> inputs;
  private final long[][] liveBits;
  private final long updateSequence;
  private final long purgeSequence;
  private final int outputCount;
  private final int inputCount;

  SegmentBuilder(Analyzer analyzer, List<? extends IndexPart> inputs, long purgeSequence) {
    this.analyzer = analyzer;
    this.inputs = inputs;
    this.purgeSequence = purgeSequence;
    liveBits = inputs.stream().map(input -> input.liveBits.clone()).toArray(long[][]::new);
    updateSequence = inputs.stream().mapToLong(input -> input.updateSequence).max().orElseThrow();
    outputCount = inputs.stream().mapToInt(input -> input.liveCount).sum();
    inputCount = inputs.stream().mapToInt(input -> input.documentCount).sum();
  }

  Segment build(Path path, FileHandle file, int blockSizeBytes, AtomicBoolean isCancelled)
      throws IOException {
    // The live documents in input order: their ordinals and keys, with the sign bits flipped.
    int[] liveOrdinals = new int[outputCount];
    long[] highKeys = new long[outputCount];
    long[] lowKeys = new long[outputCount];
    int[][] newNumbers = new int[inputs.size()][];
    int liveIndex = 0;
    for (int inputIndex = 0; inputIndex < inputs.size(); inputIndex++) {
      IndexPart input = inputs.get(inputIndex);
      long[] keys = input.readKeys();
      newNumbers[inputIndex] = new int[input.documentCount];
      Arrays.fill(newNumbers[inputIndex], -1);
      for (int number = 0; number < input.documentCount; number++) {
        if (Bitmaps.isSet(liveBits[inputIndex], number)) {
          liveOrdinals[liveIndex] = input.ordinals[number];
          highKeys[liveIndex] = keys[2 * number] ^ Long.MIN_VALUE;
          lowKeys[liveIndex] = keys[2 * number + 1] ^ Long.MIN_VALUE;
          newNumbers[inputIndex][number] = liveIndex++;
        }
      }
    }
    // The live index of each output document. Term order becomes known only while writing.
    int[] order = new int[outputCount];
    long stemCount = 0;
    if (!analyzer.isOrderedByTerm()) {
      Arrays.setAll(order, index -> index);
      LongArrays.radixSortIndirect(order, highKeys, lowKeys, false);
      renumberDocuments(newNumbers, order);
      stemCount = inputs.stream().mapToLong(IndexPart::getStemCount).sum();
    }
    long[] bloomWords = BloomFilter.createWords(stemCount, outputCount);
    SegmentWriter writer =
        new SegmentWriter(path, file, blockSizeBytes, analyzer.getSuffixLength(), bloomWords);
    mergeTerms(newNumbers, order, writer, isCancelled);
    int[] ordinals = new int[outputCount];
    ByteBuilder keys = new ByteBuilder(outputCount * 2 * Long.BYTES);
    for (int number = 0; number < outputCount; number++) {
      ordinals[number] = liveOrdinals[order[number]];
      keys.appendLong(highKeys[order[number]] ^ Long.MIN_VALUE);
      keys.appendLong(lowKeys[order[number]] ^ Long.MIN_VALUE);
    }
    return writer.finishSegment(ordinals, keys, updateSequence, purgeSequence);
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
