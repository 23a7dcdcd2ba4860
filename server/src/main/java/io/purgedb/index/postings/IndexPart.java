package io.purgedb.index.postings;

import io.purgedb.model.DocumentKey;
import java.io.IOException;
import java.util.function.IntUnaryOperator;

/**
 * A memory buffer or a segment. It numbers its documents densely from 0. Only the event loop uses
 * the mutable fields here; an offloaded task works on a copy of {@link #liveBits}.
 */
public abstract class IndexPart {
  public int documentCount;

  /** The documents that have been neither replaced nor removed. */
  public long[] liveBits;

  public int liveCount;

  public final LiveSnapshots liveSnapshots = new LiveSnapshots();

  /** For each document number of a text index, its length; see {@link LengthCodes}. */
  public byte[] lengthCodes = {};

  public ShortDocuments shortDocuments = ShortDocuments.NONE;

  /** For each document number of a text index, the first 16 bits of its key. */
  public char[] keyPrefixes = {};

  /**
   * Links the rows of a view that belong to one ordinal: for each document number, that of the
   * previous row plus 1, or 0. It ends after the last link.
   */
  public int[] previousRows = {};

  /** The part's identifier in its index. */
  public int slot;

  protected IndexPart(int documentCount) {
    this.documentCount = documentCount;
    this.liveBits = new long[Bitmaps.getWordCount(documentCount)];
  }

  /** Returns the ordinal of a document in its copy. */
  public abstract int getOrdinal(int number);

  /** Returns the part of {@code key} by which an audit detects a wrong ordinal. */
  public static int computeKeyHash(DocumentKey key) {
    return (int) key.low();
  }

  /** Returns the {@link #computeKeyHash} for each document number. Blocks. */
  public abstract int[] readKeyHashes() throws IOException;

  /** Returns the shard index for each document number. */
  public abstract char[] listShards();

  /** Returns a function from the present document numbers to their shards, for any thread. */
  public abstract IntUnaryOperator createShardLookup();

  /** A document of that build with no change after the returned sequence is current here. */
  public abstract long getUpdateSequence(int shard, long buildId);

  /** Returns a hash of the partition for each document number of a text index. Blocks. */
  public abstract int[] readPartitionHashes() throws IOException;

  /**
   * Returns an iterator over all terms in byte order. Blocks.
   *
   * @param newNumbers by document number, a distinct number or {@link PostingCursor#END}; those of
   *     a text segment ascend, and those of a buffer are below its document count
   */
  public abstract TermIterator iterateTerms(int[] newNumbers);

  /**
   * As {@link #iterateTerms}, for the values of a text index. Each term is the index of a field (1
   * byte) and a value, and its postings have only numbers. Blocks.
   */
  public abstract TermIterator iterateValues(int[] newNumbers) throws IOException;

  /** Returns a cursor that blocks. */
  public abstract ValueCursor openValues();

  /** Returns an upper bound of the number of distinct stems. */
  public abstract int getStemCount();

  public abstract long getHeapSizeBytes();
}
