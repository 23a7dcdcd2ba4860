package io.purgedb.index.segment;

import io.purgedb.index.analysis.TermList;
import io.purgedb.index.analysis.TermQuery;
import io.purgedb.index.postings.Bytes;
import io.purgedb.index.postings.PairTerms;
import it.unimi.dsi.fastutil.longs.Long2ByteMap;
import it.unimi.dsi.fastutil.longs.Long2ByteOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;

/**
 * The paired words of one segment, by the hashes of their terms. They tell an {@link IndexAudit}
 * which {@link PairTerms} a document of that segment must have.
 */
final class PairAudit {
  private static final long HASH_SEED = 0x9E3779B97F4A7C15L;
  private static final int MAX_FREQUENCY = 0xFF;

  /** By the number of a word. */
  private final LongArrayList termHashes = LongArrayList.of(0);

  private final Long2ByteMap levelsByTermHash = new Long2ByteOpenHashMap();

  void addWord(long termHash, int pairCode) {
    termHashes.size(Math.max(termHashes.size(), PairTerms.getNumber(pairCode) + 1));
    termHashes.set(PairTerms.getNumber(pairCode), termHash);
    levelsByTermHash.put(termHash, (byte) PairTerms.getLevel(pairCode));
  }

  /** Returns the hash of a stored pair term, whose words have been added. */
  long computeTermHash(byte[] term, int offset) {
    return combineHashes(
        termHashes.getLong(PairTerms.getFirstNumber(term, offset)),
        termHashes.getLong(PairTerms.getSecondNumber(term, offset)));
  }

  static long computePostingHash(long pairHash, int frequency) {
    return Bytes.foldProduct(pairHash + frequency, HASH_SEED);
  }

  /**
   * Sums the {@link #computePostingHash} of a document, given its expanded terms and their hashes.
   */
  long sumExpectedHashes(TermList terms, long[] wordHashes) {
    if (levelsByTermHash.isEmpty()) {
      return 0;
    }
    Long2IntOpenHashMap frequencies = new Long2IntOpenHashMap();
    for (long hash : wordHashes) {
      frequencies.addTo(hash, 1);
    }
    LongSet pairHashes = new LongOpenHashSet();
    long sum = 0;
    for (int position = 1; position < wordHashes.length; position++) {
      long first = wordHashes[position - 1];
      long second = wordHashes[position];
      long pairHash = combineHashes(first, second);
      if (getFieldHash(terms, position - 1) == getFieldHash(terms, position)
          && PairTerms.arePaired(levelsByTermHash.get(first), levelsByTermHash.get(second))
          && pairHashes.add(pairHash)) {
        int frequency = Math.min(frequencies.get(first), frequencies.get(second));
        sum += computePostingHash(pairHash, Math.min(MAX_FREQUENCY, frequency));
      }
    }
    return sum;
  }

  private static long getFieldHash(TermList terms, int position) {
    return TermQuery.getFieldHash(
        terms.content.bytes, terms.getOffset(position), terms.getLength(position));
  }

  private static long combineHashes(long firstHash, long secondHash) {
    return firstHash * HASH_SEED + secondHash;
  }
}
