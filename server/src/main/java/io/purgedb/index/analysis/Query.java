package io.purgedb.index.analysis;

import java.util.ArrayList;
import java.util.List;

/** A parsed full-text query. It is immutable, so one instance serves every shard and thread. */
public sealed interface Query
    permits Query.All, Query.And, Query.Or, Query.Not, Query.Phrase, TermQuery, ValueRange {
  /** Parses {@code text} for an index with {@code analyzer}, or throws status 400. */
  static Query parse(String text, TextAnalyzer analyzer) {
    return QueryParser.parseQuery(text, analyzer);
  }

  /** Parses {@code text} for an index of all strings without options. */
  static Query parse(String text) {
    return parse(text, new TextAnalyzer(List.of("*")));
  }

  /**
   * Returns {@code text} with a space for each Unicode white space that separates terms. The other
   * nodes receive the result, so they agree on the clauses whatever their release.
   */
  static String normalizeSpaces(String text) {
    return QueryParser.normalizeSpaces(text);
  }

  default List<TermQuery> listWords() {
    List<Query> clauses = new ArrayList<>();
    addTextClauses(true, clauses);
    addTextClauses(false, clauses);
    List<TermQuery> words = new ArrayList<>();
    clauses.forEach(clause -> words.addAll(clause.getWords()));
    return words;
  }

  /** Returns the terms and phrases that add to a score, which are those that are not negated. */
  default List<Query> listScoredClauses() {
    List<Query> clauses = new ArrayList<>();
    addTextClauses(true, clauses);
    return clauses;
  }

  default boolean hasRange() {
    return switch (this) {
      case ValueRange _ -> true;
      case Not(Query clause) -> clause.hasRange();
      case And(List<Query> clauses) -> containsRange(clauses);
      case Or(List<Query> clauses) -> containsRange(clauses);
      case All _, TermQuery _, Phrase _ -> false;
    };
  }

  private static boolean containsRange(List<Query> clauses) {
    for (Query clause : clauses) {
      if (clause.hasRange()) {
        return true;
      }
    }
    return false;
  }

  /** Returns the consecutive words of a term or a phrase, and none for another query. */
  default List<TermQuery> getWords() {
    return switch (this) {
      case TermQuery word -> List.of(word);
      case Phrase(List<TermQuery> words) -> words;
      default -> List.of();
    };
  }

  /** Returns this query with the score of each clause multiplied by {@code factor}. */
  default Query multiplyScores(float factor) {
    return switch (this) {
      case TermQuery word -> word.multiplyBoost(factor);
      case Phrase(List<TermQuery> words) ->
          new Phrase(words.stream().map(word -> word.multiplyBoost(factor)).toList());
      case Not(Query clause) -> new Not(clause.multiplyScores(factor));
      case And(List<Query> clauses) -> new And(multiplyScores(clauses, factor));
      case Or(List<Query> clauses) -> new Or(multiplyScores(clauses, factor));
      case All _, ValueRange _ -> this;
    };
  }

  private static List<Query> multiplyScores(List<Query> clauses, float factor) {
    return clauses.stream().map(clause -> clause.multiplyScores(factor)).toList();
  }

  private void addTextClauses(boolean isIncluded, List<Query> result) {
    switch (this) {
      case TermQuery _, Phrase _ -> {
        if (isIncluded) {
          result.add(this);
        }
      }
      case Not(Query clause) -> clause.addTextClauses(!isIncluded, result);
      case And(List<Query> clauses) ->
          clauses.forEach(each -> each.addTextClauses(isIncluded, result));
      case Or(List<Query> clauses) ->
          clauses.forEach(each -> each.addTextClauses(isIncluded, result));
      case All _, ValueRange _ -> {}
    }
  }

  /** Matches every indexed document. */
  record All() implements Query {}

  /** Matches the documents that match every clause. */
  record And(List<Query> clauses) implements Query {}

  /** Matches the documents that match any clause. */
  record Or(List<Query> clauses) implements Query {}

  /** Matches the indexed documents that do not match the clause. */
  record Not(Query clause) implements Query {}

  /**
   * Matches the documents in which {@code words} are consecutive words of one string value. All but
   * the last are exact, unless they have a {@link TermQuery#phraseEditCount}. With a {@link
   * TermQuery#slop}, they need only be near each other in one field.
   */
  record Phrase(List<TermQuery> words) implements Query {}
}
