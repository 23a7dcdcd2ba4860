package io.purgedb.index.search;

import io.purgedb.index.postings.DocumentSet;
import io.purgedb.index.postings.Intersection;
import io.purgedb.index.postings.TermPostings;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The posting lists of a term or a phrase in one field of one part.
 *
 * @param words in the order of the phrase
 * @param pairs the lists of all adjacent words if they give the frequencies, and otherwise none
 * @param candidates a superset of the documents with the phrase in this field, if one is known
 */
record FieldLists(
    List<TermPostings> words, List<TermPostings> pairs, @Nullable DocumentSet candidates) {

  static FieldLists createForWords(List<TermPostings> words) {
    return new FieldLists(words, List.of(), null);
  }

  /** Returns the lists whose lowest frequency is that of the clause. */
  List<TermPostings> getFrequencyLists() {
    return pairs.isEmpty() ? words : pairs;
  }

  /** Returns whether one list has exactly the matches. */
  boolean isExact() {
    return getFrequencyLists().size() == 1;
  }

  TermPostings getRarestList() {
    List<TermPostings> lists = getFrequencyLists();
    return lists.get(sortByRarity(lists)[0]);
  }

  /** Returns the indexes of {@code postings}, from the shortest list on. */
  static int[] sortByRarity(List<TermPostings> postings) {
    int[] order = new int[postings.size()];
    Arrays.setAll(order, index -> index);
    IntArrays.quickSort(
        order,
        (first, second) ->
            postings.get(first).estimateCount() - postings.get(second).estimateCount());
    return order;
  }

  /** Returns the members of {@code scope} that all of {@code postings} have. */
  static DocumentSet intersectLists(List<TermPostings> postings, DocumentSet scope)
      throws IOException {
    return retainLists(postings, Intersection.startWith(scope, false)).finishSet();
  }

  /** Returns the size of {@link #intersectLists}, for lists that are needed no further. */
  static int countCommon(List<TermPostings> postings, DocumentSet scope) throws IOException {
    return retainLists(postings, Intersection.startWith(scope, true)).finishCount();
  }

  private static Intersection retainLists(List<TermPostings> postings, Intersection intersection)
      throws IOException {
    for (int index : sortByRarity(postings)) {
      postings.get(index).retainIn(intersection);
    }
    return intersection;
  }
}
