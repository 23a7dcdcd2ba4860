package io.purgedb.index.search;

import io.purgedb.index.postings.DocumentSet;
import io.purgedb.index.postings.ShortDocuments;
import io.purgedb.index.postings.TermPostings;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * The lists of one part whose weighted shares add up to at least the score of a document. A share
 * is concave in the frequency, so the fields of a clause count as separate lists.
 *
 * <p>The lists of the <em>leading</em> clause come first, and the others follow by their length.
 * The <em>essential</em> lists are the first ones, without which no document reaches a score.
 */
final class ScoredLists {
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
      addClause(part, weights, leadClause, true);
    }
    leadCount = lists.size();
    lists.sort(byLength);
    for (int clause = 0; clause < part.scoredMatches.length; clause++) {
      if (clause != leadClause) {
        addClause(part, weights, clause, false);
      }
    }
    lists.subList(leadCount, lists.size()).sort(byLength);
    // The addition of two numbers is commutative, so equal scores are recognized.
    margin = lists.size() <= 2 ? 1 : ROUNDING_MARGIN;
    sumLists();
  }

  private void addClause(PartMatches part, ScoreWeights weights, int clause, boolean isLead) {
    ClauseMatches matches = part.scoredMatches[clause];
    double weight = weights.inverseFrequencies()[clause];
    List<TermPostings> fields = matches.listRarestPostings();
    int averageLength = weights.averageLength();
    for (TermPostings postings : fields) {
      lists.add(new ScoredList.Postings(postings, weight, averageLength));
    }
    DocumentSet documents = matches.documents;
    if (!fields.isEmpty() || documents.isEmpty()) {
      return;
    }
    ShortDocuments shortDocuments = part.shortDocuments;
    byte minLengthCode = 0;
    if (isLead
        && documents.getSize() > shortDocuments.numbers().length / 2
        && shortDocuments.numbers().length > 0) {
      DocumentSet shortMembers = shortDocuments.intersectWith(documents);
      if (!shortMembers.isEmpty()) {
        lists.add(
            new ScoredList.Members(
                shortMembers, weight, averageLength, part.lengthCodes, (byte) 0));
      }
      minLengthCode = shortDocuments.minOtherCode();
    }
    lists.add(
        new ScoredList.Members(documents, weight, averageLength, part.lengthCodes, minLengthCode));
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
