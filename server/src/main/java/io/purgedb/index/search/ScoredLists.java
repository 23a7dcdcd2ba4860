package io.purgedb.index.search;

import io.purgedb.index.postings.DocumentSet;
import io.purgedb.index.postings.PageBounds;
import io.purgedb.index.postings.PostingCursor;
import io.purgedb.index.postings.TermPostings;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The lists of one part whose weighted shares add up to at least the score of a document. A share
 * is concave in the frequency, so the fields of a clause count as separate lists.
 *
 * <p>The lists of the <em>leading</em> clause come first, and the others follow by their length.
 * The <em>essential</em> lists are the first ones, without which no document reaches a score.
 */
final class ScoredLists {
  /** The postings of a clause in one field, or the documents of a clause that counts once. */
  static final class ScoredList {
    final double weight;
    final int postingCount;

    /** The pages whose documents have been scored. */
    final IntSet scannedPages = new IntOpenHashSet(0);

    private final @Nullable TermPostings postings;
    private final DocumentSet documents;
    private final int averageLength;
    private final double maxScore;
    private @Nullable PostingCursor cursor;
    private @Nullable PageBounds bounds;

    /** The cursor has been asked for no later number. */
    private int cursorNumber;

    private ScoredList(
        @Nullable TermPostings postings, DocumentSet documents, double weight, int averageLength) {
      this.postings = postings;
      this.documents = documents;
      this.weight = weight;
      this.averageLength = averageLength;
      postingCount = postings == null ? documents.getSize() : postings.estimateCount();
      maxScore = weight * (postings == null ? 1 : postings.getMaxShare(averageLength));
    }

    PageBounds readBounds() throws IOException {
      if (bounds == null) {
        bounds = postings == null ? PageBounds.NONE : postings.readPageBounds(averageLength);
      }
      return bounds;
    }

    private PostingCursor seekCursor(TermPostings source, int number) throws IOException {
      if (cursor == null || number < cursorNumber) {
        cursor = source.openCursor();
      }
      cursorNumber = number;
      return cursor;
    }

    /** Returns the first number from {@code start} on, or {@link PostingCursor#END}. */
    int findNumber(int start) throws IOException {
      if (postings != null) {
        return seekCursor(postings, start).advanceTo(start);
      }
      int[] first = {PostingCursor.END};
      documents.listMembers(start, PostingCursor.END, first);
      return first[0];
    }

    /** See {@link PostingCursor#readPostings}. */
    int readPostings(int start, int end, int[] numbers, int[] frequencies) throws IOException {
      if (postings == null) {
        int count = documents.listMembers(start, end, numbers);
        Arrays.fill(frequencies, 0, count, 1);
        return count;
      }
      int count = seekCursor(postings, start).readPostings(start, end, numbers, frequencies);
      cursorNumber = count == 0 ? start : numbers[count - 1] + 1;
      return count;
    }

    /** See {@link PostingCursor#readFrequencies}. */
    void readFrequencies(int[] numbers, int count, int[] frequencies) throws IOException {
      if (postings != null) {
        seekCursor(postings, numbers[0]).readFrequencies(numbers, count, frequencies);
        cursorNumber = numbers[count - 1];
        return;
      }
      for (int index = 0; index < count; index++) {
        frequencies[index] = documents.contains(numbers[index]) ? 1 : 0;
      }
    }
  }

  /** Covers the rounding errors of a sum of scores in another order. */
  private static final double ROUNDING_MARGIN = 1 + 1e-12;

  final List<ScoredList> lists = new ArrayList<>();

  /** The factor that makes a sum over {@link #lists} an upper bound of the score. */
  final double margin;

  /** Whether each match is in a leading list. */
  final boolean isLeadRequired;

  private int leadCount;

  /** For each index of {@link #lists} and their end, the highest sum from there on. */
  private double[] remainingScores = {};

  /** For each index of {@link #lists} and their end, the postings before it. */
  private long[] postingCounts = {};

  /** {@code leadClause} is an index in the scored clauses, or -1 if there is none. */
  ScoredLists(PartMatches part, ScoreWeights weights, int leadClause, boolean isLeadRequired) {
    this.isLeadRequired = isLeadRequired;
    Comparator<ScoredList> byLength = Comparator.comparingInt(list -> list.postingCount);
    if (leadClause >= 0) {
      addClause(part, weights, leadClause);
    }
    leadCount = lists.size();
    lists.sort(byLength);
    for (int clause = 0; clause < part.scoredMatches.length; clause++) {
      if (clause != leadClause) {
        addClause(part, weights, clause);
      }
    }
    lists.subList(leadCount, lists.size()).sort(byLength);
    // The addition of two numbers is commutative, so equal scores are recognized.
    margin = lists.size() <= 2 ? 1 : ROUNDING_MARGIN;
    sumLists();
  }

  private void addClause(PartMatches part, ScoreWeights weights, int clause) {
    ClauseMatches matches = part.scoredMatches[clause];
    double weight = weights.inverseFrequencies()[clause];
    List<TermPostings> fields = matches.listRarestPostings();
    if (fields.isEmpty() && !matches.documents.isEmpty()) {
      lists.add(new ScoredList(null, matches.documents, weight, weights.averageLength()));
    }
    for (TermPostings postings : fields) {
      lists.add(new ScoredList(postings, matches.documents, weight, weights.averageLength()));
    }
  }

  private void sumLists() {
    remainingScores = new double[lists.size() + 1];
    postingCounts = new long[lists.size() + 1];
    for (int index = 0; index < lists.size(); index++) {
      int last = lists.size() - 1 - index;
      remainingScores[last] = remainingScores[last + 1] + lists.get(last).maxScore;
      postingCounts[index + 1] = postingCounts[index] + lists.get(index).postingCount;
    }
  }

  int getLeadCount() {
    return leadCount;
  }

  /** Removes a leading list whose documents have all been scored. */
  void removeLead(int index) {
    lists.remove(index);
    leadCount--;
    sumLists();
  }

  /** Returns the highest sum over the lists from {@code startIndex} on. */
  double getRemainingScore(int startIndex) {
    return remainingScores[startIndex];
  }

  /** As {@link #getRemainingScore}, without the list at {@code omittedIndex}. */
  double getRemainingScore(int startIndex, int omittedIndex) {
    double sum = remainingScores[Math.max(startIndex, omittedIndex + 1)];
    for (int index = startIndex; index < omittedIndex; index++) {
      sum += lists.get(index).maxScore;
    }
    return sum;
  }

  long countPostings(int listCount) {
    return postingCounts[listCount];
  }

  /** Returns the number of essential lists, or -1 if a match in no list may have the score. */
  int countEssential(double minScore) {
    for (int count = 0; count <= lists.size(); count++) {
      if ((isLeadRequired && count == leadCount) || remainingScores[count] * margin < minScore) {
        return count;
      }
    }
    return -1;
  }
}
