package io.purgedb.index.postings;

import java.util.Arrays;

/**
 * A Bloom filter over stem hashes, as a power of two of words. All four bits of a stem are in one
 * word, so a lookup is one memory access, and a filter can be halved by combining its halves.
 */
public final class BloomFilter {
  private static final int MIN_BITS_PER_STEM = 8;
  private static final int MAX_BASE_WORD_COUNT = 8192;

  private BloomFilter() {}

  /** Returns an empty filter of at most 64 KiB plus 8 bytes per document. */
  public static long[] createWords(long stemCount, int documentCount) {
    long maxWordCount = Long.highestOneBit(MAX_BASE_WORD_COUNT + documentCount);
    return new long[(int) Math.min(getWordCount(stemCount), maxWordCount)];
  }

  public static void addHash(long[] words, long hash) {
    words[(int) hash & (words.length - 1)] |= getMask(hash);
  }

  public static boolean mightContain(long[] words, long hash) {
    long mask = getMask(hash);
    return (words[(int) hash & (words.length - 1)] & mask) == mask;
  }

  /** Returns the filter at the size that {@code stemCount} stems need. */
  public static long[] shrinkWords(long[] words, int stemCount) {
    int wordCount = (int) Math.min(words.length, getWordCount(stemCount));
    long[] result = Arrays.copyOf(words, wordCount);
    for (int index = wordCount; index < words.length; index++) {
      result[index & (wordCount - 1)] |= words[index];
    }
    return result;
  }

  private static long getWordCount(long stemCount) {
    return Long.highestOneBit(2 * stemCount * MIN_BITS_PER_STEM / Long.SIZE | 1);
  }

  private static long getMask(long hash) {
    return 1L << (hash >>> 40) | 1L << (hash >>> 46) | 1L << (hash >>> 52) | 1L << (hash >>> 58);
  }
}
