package io.purgedb.model;

import it.unimi.dsi.fastutil.HashCommon;

/**
 * A split-block Bloom filter over fingerprints: a key sets one bit in each of 8 adjacent words. At
 * 14 bits for each key, about 0.2% of the absent keys pass. Registry files and index segments store
 * the words, so the bits of a fingerprint must never change.
 */
public final class BloomFilter {
  private static final int BITS_PER_KEY = 14;
  private static final int BLOCK_WORD_COUNT = 8;
  private static final int BIT_INDEX_BITS = 6;

  private BloomFilter() {}

  public static int computeWordCount(int keyCount) {
    long blockCount = Math.ceilDiv((long) keyCount * BITS_PER_KEY, BLOCK_WORD_COUNT * Long.SIZE);
    return Math.toIntExact(blockCount * BLOCK_WORD_COUNT);
  }

  public static void addFingerprint(long[] words, long fingerprint) {
    int offset = getBlockOffset(words, fingerprint);
    long bits = HashCommon.murmurHash3(fingerprint);
    for (int index = 0; index < BLOCK_WORD_COUNT; index++, bits >>>= BIT_INDEX_BITS) {
      words[offset + index] |= 1L << bits;
    }
  }

  public static boolean mightContain(long[] words, long fingerprint) {
    int offset = getBlockOffset(words, fingerprint);
    long bits = HashCommon.murmurHash3(fingerprint);
    // Without a branch for each word, the cache misses of several files overlap.
    long result = 1;
    for (int index = 0; index < BLOCK_WORD_COUNT; index++, bits >>>= BIT_INDEX_BITS) {
      result &= words[offset + index] >>> bits;
    }
    return result != 0;
  }

  /**
   * Returns a filter of half the size that passes the same keys, and more others. {@code words} has
   * an even number of blocks.
   */
  public static long[] halveFilter(long[] words) {
    long[] halved = new long[words.length / 2];
    for (int index = 0; index < words.length; index++) {
      halved[index / (2 * BLOCK_WORD_COUNT) * BLOCK_WORD_COUNT + index % BLOCK_WORD_COUNT] |=
          words[index];
    }
    return halved;
  }

  private static int getBlockOffset(long[] words, long fingerprint) {
    return (int) Math.unsignedMultiplyHigh(fingerprint, words.length / BLOCK_WORD_COUNT)
        * BLOCK_WORD_COUNT;
  }
}
