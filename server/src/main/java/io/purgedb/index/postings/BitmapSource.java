package io.purgedb.index.postings;

import java.io.IOException;

/** A stored bitmap with a bit for each document of a part. Ascending access is the fastest. */
public interface BitmapSource {
  /** Copies {@code count} words from {@code wordIndex} on to the start of {@code target}. */
  void readWords(int wordIndex, long[] target, int count) throws IOException;

  static BitmapSource wrapWords(long[] words) {
    return (wordIndex, target, count) -> System.arraycopy(words, wordIndex, target, 0, count);
  }
}
