package io.purgedb.index.search;

import io.purgedb.index.analysis.Query;
import io.purgedb.index.analysis.TermQuery;
import io.purgedb.index.postings.DocumentSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Combines the postings of the terms of a {@link Query}. */
public final class QueryEvaluator<E extends Exception> {
  /** Finds the documents of a term in one part. */
  @FunctionalInterface
  public interface TermLookup<E extends Exception> {
    /** The result need only be right for {@code candidates}, if they are given. */
    DocumentSet findDocuments(TermQuery query, @Nullable DocumentSet candidates) throws E;
  }

  /** A conjunction looks up its later clauses for its candidates only, up to this many. */
  private static final int MAX_CANDIDATE_COUNT = 8192;

  private final int documentCount;
  private final DocumentSet.MemberTest<RuntimeException> isRelevant;
  private final TermLookup<E> lookup;

  /**
   * Evaluates on documents 0 to {@code documentCount}. Results need only be right for those that
   * pass {@code isRelevant}.
   */
  public QueryEvaluator(
      int documentCount,
      DocumentSet.MemberTest<RuntimeException> isRelevant,
      TermLookup<E> lookup) {
    this.documentCount = documentCount;
    this.isRelevant = isRelevant;
    this.lookup = lookup;
  }

  public DocumentSet evaluateQuery(Query query) throws E {
    return evaluateQuery(query, null);
  }

  private DocumentSet evaluateQuery(Query query, @Nullable DocumentSet candidates) throws E {
    return switch (query) {
      case TermQuery term -> lookup.findDocuments(term, candidates);
      case Query.Phrase _ ->
          throw new IllegalArgumentException("query has a phrase; evaluate its QueryBounds");
      case Query.All() -> DocumentSet.EMPTY.computeComplement(documentCount);
      case Query.Not(Query clause) ->
          evaluateQuery(clause, candidates).computeComplement(documentCount);
      case Query.Or(List<Query> clauses) -> {
        DocumentSet union = DocumentSet.EMPTY;
        for (Query clause : clauses) {
          union = union.unionWith(evaluateQuery(clause, candidates), documentCount);
        }
        yield union;
      }
      case Query.And(List<Query> clauses) -> evaluateConjunction(clauses, candidates);
    };
  }

  private DocumentSet evaluateConjunction(List<Query> clauses, @Nullable DocumentSet candidates)
      throws E {
    DocumentSet common = evaluateQuery(clauses.getFirst(), candidates);
    for (Query clause : clauses.subList(1, clauses.size())) {
      boolean isSmall = common.isArrayOfAtMost(MAX_CANDIDATE_COUNT);
      common = isSmall ? common.selectMembers(isRelevant) : common;
      if (common.isKnownEmpty()) {
        break;
      }
      common = common.intersectWith(evaluateQuery(clause, isSmall ? common : candidates));
    }
    return common;
  }
}
