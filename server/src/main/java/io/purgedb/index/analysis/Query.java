package io.purgedb.index.analysis;

import java.util.List;

/** A parsed full-text query. It is immutable, so one instance serves every shard and thread. */
public sealed interface Query
    permits Query.All, Query.And, Query.Or, Query.Not, Query.Phrase, TermQuery {
  /** Parses {@code text}, or throws a {@code DatabaseException} with status 400. */
  static Query parse(String text) {
    return QueryParser.parseQuery(text);
  }

  /** Returns whether a search may have to read documents, because postings cannot decide. */
  default boolean hasPhrase() {
    return switch (this) {
      case TermQuery _, All _ -> false;
      case Phrase _ -> true;
      case Not(Query clause) -> clause.hasPhrase();
      case And(List<Query> clauses) -> clauses.stream().anyMatch(Query::hasPhrase);
      case Or(List<Query> clauses) -> clauses.stream().anyMatch(Query::hasPhrase);
    };
  }

  /** Matches every indexed document. */
  record All() implements Query {}

  /** Matches the documents that match every clause. */
  record And(List<Query> clauses) implements Query {}

  /** Matches the documents that match any clause. */
  record Or(List<Query> clauses) implements Query {}

  /** Matches the indexed documents that do not match the clause. */
  record Not(Query clause) implements Query {}

  /** Matches the documents in which {@code words} are consecutive words of one string value. */
  record Phrase(List<TermQuery> words) implements Query {}
}
