package io.purgedb.index.buffer;

import io.purgedb.index.analysis.PartitionTerms;
import io.purgedb.index.analysis.TermList;
import io.purgedb.index.postings.Bitmaps;
import io.purgedb.index.postings.IndexPart;
import io.purgedb.index.postings.TermIterator;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntUnaryOperator;

/** The documents that were added since the last flush. A subclass holds their terms. */
public abstract sealed class PostingBuffer extends IndexPart
    permits DocumentBuffer, TermBuffer, WordBuffer {
  /** The changes of one member that a buffer holds. */
  private static final class SequenceRange {
    /** The update sequence after which a replay recreates the member's documents. */
    final long replaySequence;

    long updateSequence;

    SequenceRange(long replaySequence) {
      this.replaySequence = replaySequence;
    }
  }

  private record MemberId(int shard, long buildId) {}

  /** A posting is a 16-bit document number. */
  public static final int MAX_DOCUMENT_COUNT = Character.MAX_VALUE;

  private final Map<MemberId, SequenceRange> ranges = new HashMap<>(2);
  private int[] ordinals = new int[16];
  private int[] keyHashes = new int[ordinals.length];
  private char[] shards = new char[ordinals.length];

  private int[] partitionHashes = new int[ordinals.length];

  PostingBuffer() {
    super(0);
    liveBits = new long[Bitmaps.getWordCount(ordinals.length)];
    lengthCodes = new byte[ordinals.length];
    keyPrefixes = new char[ordinals.length];
  }

  /** Adds a document that is not live yet and has no terms, and returns its number. */
  public int addDocument(int shard, int ordinal, Document document, byte[] fieldValues) {
    DocumentKey key = document.key();
    int number = documentCount++;
    if (number == ordinals.length) {
      ordinals = Arrays.copyOf(ordinals, number * 2);
      shards = Arrays.copyOf(shards, number * 2);
      keyHashes = Arrays.copyOf(keyHashes, number * 2);
      partitionHashes = Arrays.copyOf(partitionHashes, number * 2);
      lengthCodes = Arrays.copyOf(lengthCodes, number * 2);
      keyPrefixes = Arrays.copyOf(keyPrefixes, number * 2);
      liveBits = Arrays.copyOf(liveBits, Bitmaps.getWordCount(number * 2));
    }
    ordinals[number] = ordinal;
    shards[number] = (char) shard;
    keyHashes[number] = computeKeyHash(key);
    keyPrefixes[number] = (char) (key.high() >>> 48);
    partitionHashes[number] = PartitionTerms.computeSortHash(document.id());
    return number;
  }

  /** Adds the terms from {@code startIndex} up to {@code endIndex} to the last document. */
  public abstract void addTerms(TermList terms, int startIndex, int endIndex);

  /** Returns the memory that a flush needs beyond the budget for buffers. */
  public long estimateFlushBytes() {
    return 0;
  }

  /**
   * Records that this buffer holds a member's changes after {@code startSequence}, through {@code
   * endSequence}.
   */
  public final void extendSequenceRange(
      int shard, long buildId, long startSequence, long endSequence) {
    ranges.computeIfAbsent(new MemberId(shard, buildId), _ -> new SequenceRange(startSequence))
            .updateSequence =
        endSequence;
  }

  /**
   * Returns the update sequence after which a replay recreates a member's documents, or -1 if it
   * has none here.
   */
  public final long findReplaySequence(int shard, long buildId) {
    SequenceRange range = ranges.get(new MemberId(shard, buildId));
    return range == null ? -1 : range.replaySequence;
  }

  @Override
  public final long getUpdateSequence(int shard, long buildId) {
    SequenceRange range = ranges.get(new MemberId(shard, buildId));
    return range == null ? 0 : range.updateSequence;
  }

  @Override
  public final int getOrdinal(int number) {
    return ordinals[number];
  }

  @Override
  public final int[] readPartitionHashes() {
    return partitionHashes;
  }

  @Override
  public final int[] readKeyHashes() {
    return keyHashes;
  }

  @Override
  public final TermIterator iterateValues(int[] newNumbers) throws IOException {
    return new ValueInverter(openValues(), newNumbers);
  }

  @Override
  public final IntUnaryOperator createShardLookup() {
    char[] snapshot = shards;
    return number -> snapshot[number];
  }

  @Override
  public final char[] listShards() {
    return shards;
  }

  @Override
  public long getHeapSizeBytes() {
    return 29L * ordinals.length;
  }
}
