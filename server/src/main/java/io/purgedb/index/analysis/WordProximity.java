package io.purgedb.index.analysis;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;

/**
 * Lucene's rule for a proximity query: the words have distinct positions, and their distances from
 * their indexes in the query differ by at most the slop. One thread at a time may use it.
 */
public final class WordProximity {
  /** The ascending positions of each word, which the caller sets. */
  public final IntArrayList[] positions;

  private final int slop;

  /** For each word, the index of the last equal one before it, or -1. */
  private final int[] previousEqualWords;

  /** For each word, an index in its {@link #positions}. */
  private final int[] cursors;

  private final int[] match;

  public WordProximity(List<TermQuery> words) {
    slop = words.getFirst().slop;
    positions = new IntArrayList[words.size()];
    Arrays.setAll(positions, _ -> new IntArrayList());
    cursors = new int[words.size()];
    match = new int[words.size()];
    previousEqualWords = new int[words.size()];
    for (int word = 0; word < words.size(); word++) {
      int previous = word - 1;
      while (previous >= 0 && !words.get(previous).hasSameWord(words.get(word))) {
        previous--;
      }
      previousEqualWords[word] = previous;
    }
  }

  /**
   * Passes the positions of the words in successive matches to {@code isAccepted}, and returns
   * whether it accepted one. Each word takes its first position in a window that only moves
   * forward.
   */
  public boolean findMatch(Predicate<int[]> isAccepted) {
    Arrays.fill(cursors, 0);
    int windowStart = -positions.length;
    while (true) {
      int minDistance = Integer.MAX_VALUE;
      int maxDistance = windowStart;
      for (int word = 0; word < positions.length; word++) {
        int previous = previousEqualWords[word];
        int minPosition = Math.max(windowStart + word, previous < 0 ? 0 : match[previous] + 1);
        IntArrayList candidates = positions[word];
        while (cursors[word] < candidates.size()
            && candidates.getInt(cursors[word]) < minPosition) {
          cursors[word]++;
        }
        if (cursors[word] == candidates.size()) {
          return false;
        }
        match[word] = candidates.getInt(cursors[word]);
        minDistance = Math.min(minDistance, match[word] - word);
        maxDistance = Math.max(maxDistance, match[word] - word);
      }
      if (maxDistance - minDistance <= slop && isAccepted.test(match)) {
        return true;
      }
      windowStart = Math.max(minDistance + 1, maxDistance - slop);
    }
  }
}
