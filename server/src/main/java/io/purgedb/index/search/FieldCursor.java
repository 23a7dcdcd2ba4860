package io.purgedb.index.search;

import io.purgedb.index.postings.DocumentSet;
import io.purgedb.index.postings.PostingCursor;
import io.purgedb.index.postings.TermPostings;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads {@link FieldLists} for ascending document numbers. */
final class FieldCursor implements Comparable<FieldCursor> {
  /** The current document of the rarest list. */
  int number = -1;

  private final FieldLists lists;

  /** The indexes of the words, rarest first. */
  private final int[] wordOrder;

  /** In the order of the phrase. Each is opened when it is needed. */
  private final @Nullable PostingCursor[] words;

  /** Those of {@link FieldLists#getFrequencyLists}, rarest first. */
  private final PostingCursor[] frequencyCursors;

  FieldCursor(FieldLists lists) throws IOException {
    this.lists = lists;
    wordOrder = FieldLists.sortByRarity(lists.words());
    words = new PostingCursor[wordOrder.length];
    List<TermPostings> pairs = lists.pairs();
    int[] order = pairs.isEmpty() ? wordOrder : FieldLists.sortByRarity(pairs);
    frequencyCursors = new PostingCursor[order.length];
    for (int index = 0; index < order.length; index++) {
      frequencyCursors[index] =
          pairs.isEmpty() ? getWordCursor(order[index]) : pairs.get(order[index]).openCursor();
    }
  }

  private PostingCursor getWordCursor(int wordIndex) throws IOException {
    PostingCursor cursor = words[wordIndex];
    if (cursor == null) {
      cursor = lists.words().get(wordIndex).openCursor();
      words[wordIndex] = cursor;
    }
    return cursor;
  }

  void advanceTo(int target) throws IOException {
    number = frequencyCursors[0].advanceTo(target);
  }

  /** Returns the lowest frequency in document {@code target} of the rarest {@code maxListCount}. */
  int readFrequency(int target, int maxListCount) throws IOException {
    int frequency = Integer.MAX_VALUE;
    for (int index = 0; index < Math.min(maxListCount, frequencyCursors.length); index++) {
      PostingCursor cursor = frequencyCursors[index];
      if (cursor.advanceTo(target) != target) {
        return 0;
      }
      frequency = Math.min(frequency, cursor.getFrequency());
    }
    return frequency;
  }

  /** Uses {@code positions} as a buffer. */
  boolean hasPhrase(int target, IntArrayList positions) throws IOException {
    DocumentSet candidates = lists.candidates();
    if (candidates != null && !candidates.contains(target)) {
      return false;
    }
    return (!lists.pairs().isEmpty() && hasSingleInnerWords(target))
        || matchesPositions(target, positions);
  }

  /** Two pairs that share the only occurrence of a word overlap there. */
  private boolean hasSingleInnerWords(int target) throws IOException {
    for (int index = 1; index < words.length - 1; index++) {
      PostingCursor word = getWordCursor(index);
      if (word.advanceTo(target) != target || word.getFrequency() > 1) {
        return false;
      }
    }
    return true;
  }

  private boolean matchesPositions(int target, IntArrayList positions) throws IOException {
    for (int index = 0; index < wordOrder.length; index++) {
      PostingCursor word = getWordCursor(wordOrder[index]);
      if (word.advanceTo(target) != target) {
        return false;
      }
      if (index == 0) {
        word.readPositions(positions);
      } else {
        word.retainPositions(positions, wordOrder[index] - wordOrder[0]);
      }
      if (positions.isEmpty()) {
        return false;
      }
    }
    return true;
  }

  @Override
  public int compareTo(FieldCursor other) {
    return Integer.compare(number, other.number);
  }
}
