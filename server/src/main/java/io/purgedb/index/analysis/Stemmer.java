package io.purgedb.index.analysis;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tartarus.snowball.SnowballStemmer;

/**
 * Removes the accents of a word, and then reduces it with a Snowball stemmer. In this order, a word
 * that is typed without its accents always has the same stem. Thread-safe.
 */
final class Stemmer {
  /** The two halves of an inline word of a {@link TermList}, and those of its stem. */
  private record Entry(long first, long second, long stemFirst, long stemSecond) {}

  private static final int CACHE_BITS = 16;

  private final Supplier<SnowballStemmer> createStemmer;

  /** Direct-mapped. An entry is immutable, so threads need no lock. */
  private final @Nullable Entry[] cache = new Entry[1 << CACHE_BITS];

  Stemmer(Supplier<SnowballStemmer> createStemmer) {
    this.createStemmer = createStemmer;
  }

  void stemTerm(TermList terms, int termIndex) {
    int keyIndex = TermList.KEY_LENGTH * termIndex;
    long first = terms.keys[keyIndex];
    long second = terms.keys[keyIndex + 1];
    int slot = (int) (((first + 31 * second) * 0x9E3779B97F4A7C15L) >>> -CACHE_BITS);
    Entry entry = cache[slot];
    if (entry != null && entry.first == first && entry.second == second) {
      terms.keys[keyIndex] = entry.stemFirst;
      terms.keys[keyIndex + 1] = entry.stemSecond;
    } else if (!terms.isSeparator(termIndex)) {
      String word = terms.getWord(termIndex);
      terms.setWord(
          termIndex, stemWord(terms.mayBeNonAscii(termIndex) ? AccentFolder.foldWord(word) : word));
      if (second != TermList.EXTERNAL && terms.keys[keyIndex + 1] != TermList.EXTERNAL) {
        cache[slot] = new Entry(first, second, terms.keys[keyIndex], terms.keys[keyIndex + 1]);
      }
    }
  }

  /** A word with a digit is a code or a measurement, and keeps its ending. */
  private String stemWord(String folded) {
    for (int index = 0; index < folded.length(); index++) {
      if (Character.isDigit(folded.charAt(index))) {
        return folded;
      }
    }
    SnowballStemmer stemmer = createStemmer.get();
    stemmer.setCurrent(folded);
    stemmer.stem();
    return stemmer.getCurrentBufferLength() == 0 ? folded : stemmer.getCurrent();
  }
}
