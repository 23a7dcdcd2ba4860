package io.purgedb.index;

import java.util.List;

/** Combines the postings of the terms of a {@link Query}. */
final class QueryEvaluator {
  /** Finds the documents of a term in one part. */
  @FunctionalInterface
  interface TermLookup<E extends Exception> {
    DocumentSet findDocuments(TermQuery query) throws E;
  }

  private QueryEvaluator() {}

  /** Evaluates {@code query} on documents 0 to {@code documentCount}, whether live or not. */
  static <E extends Exception> DocumentSet evaluateQuery(
      Query query, int documentCount, TermLookup<E> lookup) throws E {
    return switch (query) {
      case TermQuery term -> lookup.findDocuments(term);
      case Query.All() -> DocumentSet.EMPTY.computeComplement(documentCount);
      case Query.Not(Query clause) ->
          evaluateQuery(clause, documentCount, lookup).computeComplement(documentCount);
      case Query.Or(List<Query> clauses) -> {
        DocumentSet union = DocumentSet.EMPTY;
        for (Query clause : clauses) {
          union = union.unionWith(evaluateQuery(clause, documentCount, lookup), documentCount);
        }
        yield union;
      }
      case Query.And(List<Query> clauses) -> {
        DocumentSet common = evaluateQuery(clauses.getFirst(), documentCount, lookup);
        for (int index = 1; index < clauses.size() && !common.isKnownEmpty(); index++) {
          common = common.intersectWith(evaluateQuery(clauses.get(index), documentCount, lookup));
        }
        yield common;
      }
    };
  }
}
