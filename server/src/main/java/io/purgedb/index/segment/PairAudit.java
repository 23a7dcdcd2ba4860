package io.purgedb.index.segment;

import io.purgedb.index.analysis.TermList;
import io.purgedb.index.analysis.TermQuery;
import io.purgedb.index.postings.Bytes;
import io.purgedb.index.postings.PairTerms;
import it.unimi.dsi.fastutil.longs.Long2ByteMap;
import it.unimi.dsi.fastutil.longs.Long2ByteOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrays;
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
  private long[] termHashes = {0};

  private final Long2ByteMap levelsByTermHash = new Long2ByteOpenHashMap();

  void addWord(long termHash, int pairCode) {
    termHashes = LongArrays.grow(termHashes, PairTerms.getNumber(pairCode) + 1);
    termHashes[PairTerms.getNumber(pairCode)] = termHash;
    levelsByTermHash.put(termHash, (byte) PairTerms.getLevel(pairCode));
  }

  /** Returns the hash of a stored pair term, whose words have been added. */
  long computeTermHash(byte[] term, int offset) {
    return combineHashes(
        termHashes[PairTerms.getFirstNumber(term, offset)],
        termHashes[PairTerms.getSecondNumber(term, offset)]);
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
    // The load factor keeps the probes short.
    Long2IntOpenHashMap frequencies = new Long2IntOpenHashMap(wordHashes.length, 0.25f);
    byte[] levels = new byte[wordHashes.length];
    for (int position = 0; position < wordHashes.length; position++) {
      frequencies.addTo(wordHashes[position], 1);
      levels[position] = levelsByTermHash.get(wordHashes[position]);
    }
    LongSet repeatablePairs = new LongOpenHashSet(wordHashes.length);
    long sum = 0;
    for (int position = 1; position < wordHashes.length; position++) {
      if (!PairTerms.arePaired(levels[position - 1], levels[position])
          || getFieldHash(terms, position - 1) != getFieldHash(terms, position)) {
        continue;
      }
      long first = wordHashes[position - 1];
      long second = wordHashes[position];
      long pairHash = combineHashes(first, second);
      int frequency = Math.min(frequencies.get(first), frequencies.get(second));
      if (frequency == 1 || repeatablePairs.add(pairHash)) {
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
