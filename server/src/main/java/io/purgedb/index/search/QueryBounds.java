package io.purgedb.index.search;

import io.purgedb.index.analysis.Query;
import io.purgedb.index.analysis.TermQuery;
import java.util.List;
import java.util.function.Function;

/**
 * What postings, which have no word positions, can decide about a query.
 *
 * @param lower has no phrase, and matches only documents that the query matches
 * @param upper has no phrase, and matches every document that the query matches
 * @param isExact whether the query has no phrase, so that both bounds equal it
 */
record QueryBounds(Query lower, Query upper, boolean isExact) {
  private static final Query NONE = new Query.Or(List.of());

  static QueryBounds computeBounds(Query query) {
    return switch (query) {
      case TermQuery _, Query.All _ -> new QueryBounds(query, query, true);
      case Query.Phrase(List<TermQuery> words) ->
          new QueryBounds(NONE, new Query.And(List.copyOf(words)), false);
      case Query.Not(Query clause) -> {
        QueryBounds bounds = computeBounds(clause);
        yield new QueryBounds(
            new Query.Not(bounds.upper), new Query.Not(bounds.lower), bounds.isExact);
      }
      case Query.And(List<Query> clauses) ->
          combineBounds(clauses, next -> next.contains(NONE) ? NONE : new Query.And(next));
      case Query.Or(List<Query> clauses) -> combineBounds(clauses, Query.Or::new);
    };
  }

  /** Returns the query for the documents between the bounds, whose content must decide. */
  Query createCandidateQuery() {
    return lower.equals(NONE) ? upper : new Query.And(List.of(upper, new Query.Not(lower)));
  }

  private static QueryBounds combineBounds(
      List<Query> clauses, Function<List<Query>, Query> operator) {
    List<QueryBounds> bounds = clauses.stream().map(QueryBounds::computeBounds).toList();
    return new QueryBounds(
        operator.apply(bounds.stream().map(QueryBounds::lower).toList()),
        operator.apply(bounds.stream().map(QueryBounds::upper).toList()),
        bounds.stream().allMatch(QueryBounds::isExact));
  }
}
