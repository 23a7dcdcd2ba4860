package io.purgedb.index.segment;

import io.purgedb.index.analysis.TermList;
import io.purgedb.index.postings.Bitmaps;
import io.purgedb.model.DocumentKey;
import java.util.Arrays;
import java.util.IdentityHashMap;
import org.jspecify.annotations.Nullable;

/** The documents that were added since the last flush. A subclass holds their terms. */
public abstract sealed class PostingBuffer extends IndexPart
    permits DocumentBuffer, TermBuffer, WordBuffer {
  /** The changes of one member that a buffer holds. */
  static final class SequenceRange {
    /** The update sequence after which a replay recreates the member's documents. */
    final long replaySequence;

    long updateSequence;

    SequenceRange(long replaySequence) {
      this.replaySequence = replaySequence;
    }
  }

  /** A posting is a 16-bit document number. */
  static final int MAX_DOCUMENT_COUNT = Character.MAX_VALUE;

  private final IdentityHashMap<IndexMember, SequenceRange> ranges = new IdentityHashMap<>(2);
  private long[] keys = new long[2 * ordinals.length];
  private char[] shards = new char[ordinals.length];

  PostingBuffer() {
    super(new int[16], 0);
  }

  /** Adds a document that is not live yet and has no terms, and returns its number. */
  final int addDocument(int shard, int ordinal, DocumentKey key) {
    int number = documentCount++;
    if (number == ordinals.length) {
      ordinals = Arrays.copyOf(ordinals, number * 2);
      shards = Arrays.copyOf(shards, number * 2);
      keys = Arrays.copyOf(keys, number * 4);
      liveBits = Arrays.copyOf(liveBits, Bitmaps.getWordCount(number * 2));
    }
    ordinals[number] = ordinal;
    shards[number] = (char) shard;
    keys[2 * number] = key.high();
    keys[2 * number + 1] = key.low();
    return number;
  }

  /** Adds the terms from {@code startIndex} up to {@code endIndex} to the last document. */
  abstract void addTerms(TermList terms, int startIndex, int endIndex);

  /** Returns the memory that a flush needs beyond the budget for buffers. */
  long estimateFlushBytes() {
    return 0;
  }

  /** Records that this buffer holds the changes of {@code member} up to {@code updateSequence}. */
  final void extendSequenceRange(IndexMember member, long updateSequence) {
    ranges.computeIfAbsent(member, key -> new SequenceRange(key.position.updateSequence()))
            .updateSequence =
        updateSequence;
  }

  final @Nullable SequenceRange findSequenceRange(IndexMember member) {
    return ranges.get(member);
  }

  @Override
  final long getUpdateSequence(IndexMember member) {
    SequenceRange range = ranges.get(member);
    return range == null ? 0 : range.updateSequence;
  }

  public final long getHighKey(int number) {
    return keys[2 * number];
  }

  public final DocumentKey getKey(int number) {
    return new DocumentKey(keys[2 * number], keys[2 * number + 1]);
  }

  @Override
  final long[] readKeys() {
    return keys;
  }

  @Override
  public final char[] listShards() {
    return shards;
  }

  @Override
  long getHeapSizeBytes() {
    return 22L * ordinals.length;
  }
}
