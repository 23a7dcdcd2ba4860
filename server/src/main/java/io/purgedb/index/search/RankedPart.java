package io.purgedb.index.search;

import io.purgedb.index.postings.DocumentSet;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.io.IOException;

/** The state of a {@link CompetitiveScan} in one part. */
final class RankedPart {
  final byte[] lengthCodes;
  final char[] keyPrefixes;

  /** A superset of the matches. */
  final DocumentSet documents;

  /** Whether some of {@link #documents} may not match. */
  final boolean needsVerification;

  final ScoredLists lists;

  /** Is false if the query has no scored clause, so that each match has the score 1. */
  final boolean hasScores;

  /** Is false in the last pass, which comes to each document once. */
  boolean isSeeding = true;

  private final DocumentSet.MemberVisitor visitor;

  /** The documents that were visited before the last pass. */
  private final IntSet visitedNumbers = new IntOpenHashSet(0);

  /** {@code visitor} gets the competitive members of {@code documents} once each, in any order. */
  RankedPart(
      PartMatches part,
      DocumentSet documents,
      boolean needsVerification,
      ScoredLists lists,
      DocumentSet.MemberVisitor visitor) {
    this.lengthCodes = part.lengthCodes;
    this.keyPrefixes = part.keyPrefixes;
    this.hasScores = part.scoredMatches.length > 0;
    this.documents = documents;
    this.needsVerification = needsVerification;
    this.lists = lists;
    this.visitor = visitor;
  }

  void visitDocument(int number) throws IOException {
    if (isSeeding ? visitedNumbers.add(number) : !visitedNumbers.contains(number)) {
      visitor.visitMember(number);
    }
  }
}
