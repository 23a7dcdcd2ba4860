package io.purgedb.index.segment;

import io.purgedb.index.postings.Bitmaps;
import io.purgedb.index.postings.TermIterator;
import java.io.IOException;

/**
 * A memory buffer or a segment. It numbers its documents densely from 0. Only the event loop uses
 * the mutable fields here; an offloaded task works on a copy of {@link #liveBits}.
 */
public abstract sealed class IndexPart permits PostingBuffer, Segment {
  /** For each document number, the ordinal in its copy. */
  public int[] ordinals;

  public int documentCount;

  /** The documents that have been neither replaced nor removed. */
  public long[] liveBits;

  int liveCount;

  /** The part's identifier in {@link PartSet}. */
  int slot;

  IndexPart(int[] ordinals, int documentCount) {
    this.ordinals = ordinals;
    this.documentCount = documentCount;
    this.liveBits = new long[Bitmaps.getWordCount(ordinals.length)];
  }

  /** Returns two words for each document number: the high and the low half of its key. Blocks. */
  abstract long[] readKeys() throws IOException;

  /** Returns the shard index for each document number. */
  abstract char[] listShards();

  /** A document of {@code member} with no change after the returned sequence is current here. */
  abstract long getUpdateSequence(IndexMember member);

  /** Returns an iterator over all terms in byte order. Blocks. */
  abstract TermIterator iterateTerms();

  /** Returns an upper bound of the number of distinct stems. */
  abstract int getStemCount();

  abstract long getHeapSizeBytes();
}
