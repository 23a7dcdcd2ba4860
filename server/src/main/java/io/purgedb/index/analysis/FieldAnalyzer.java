package io.purgedb.index.analysis;

import io.purgedb.index.postings.Bytes;
import io.purgedb.model.Document;
import io.purgedb.model.Leaf;
import io.purgedb.model.Routing;
import io.purgedb.rule.IncomingRevision;
import io.purgedb.rule.JsonHasher;
import io.purgedb.rule.Term;
import io.purgedb.rule.TermCondition;
import io.purgedb.rule.TermScanner;
import io.purgedb.storage.ShardStore;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The analyzer of the field index, in which orders look up their candidates. A document has one
 * word for each term that {@link TermScanner#visitAllTerms} finds in any of its leaves, and one for
 * its partition.
 */
public final class FieldAnalyzer implements Analyzer {
  private static final long WORD_MASK = 0x7F7F7F7F7F7F7F7FL;

  /** A word must not contain the bytes 0 and 0xFF. */
  private static final long WORD_OFFSET = 0x4040404040404040L;

  private final JsonHasher hasher;
  private final List<Long> unindexedPathHashes;
  private final TermScanner scanner;

  public FieldAnalyzer(byte[] hashKey) {
    hasher = new JsonHasher(hashKey);
    scanner = TermScanner.createForAllPaths(hasher);
    unindexedPathHashes =
        List.of(hasher.hashTopLevelPath("_rev"), hasher.hashTopLevelPath("_deleted"));
  }

  /**
   * Returns a query for every document that satisfies {@code condition}, or null if it would match
   * all.
   */
  public @Nullable Query createQuery(TermCondition condition) {
    TermCondition indexed = condition.restrictToPaths(path -> !unindexedPathHashes.contains(path));
    return indexed.isUniversal() ? null : convertCondition(indexed);
  }

  private static Query convertCondition(TermCondition condition) {
    return switch (condition) {
      case TermCondition.AllOf(List<TermCondition> operands) ->
          new Query.And(operands.stream().map(FieldAnalyzer::convertCondition).toList());
      case TermCondition.AnyOf(List<TermCondition> operands) ->
          new Query.Or(operands.stream().map(FieldAnalyzer::convertCondition).toList());
      case TermCondition.Has(Term term) ->
          new Query.Or(
              List.of(convertTerm(term), convertTerm(Term.createForOmittedValue(term.pathHash()))));
    };
  }

  private static Query convertTerm(Term term) {
    TermList terms = new TermList();
    appendWord(term, terms);
    terms.expandWords();
    return new TermQuery(terms, 0, null, false);
  }

  @Override
  public boolean analyze(Document document, TermList terms) {
    if (document.leaves().isEmpty() || !IncomingRevision.isSelectable(document.id())) {
      return false;
    }
    int initialCount = terms.count;
    for (Leaf leaf : document.leaves()) {
      scanner.visitAllTerms(new IncomingRevision(document, leaf), term -> appendWord(term, terms));
    }
    if (Routing.isPartitioned(hasher.hashKey())) {
      appendWord(Term.createForPartition(hasher.hashPartition(document.id())), terms);
    }
    return terms.count > initialCount;
  }

  private static void appendWord(Term term, TermList terms) {
    Bytes.setLong(
        terms.content.reserve(Long.BYTES),
        terms.content.size,
        (term.computeKey() & WORD_MASK) + WORD_OFFSET);
    terms.addWord(Long.BYTES, 0);
  }

  @Override
  public boolean acceptsFlags(int flags) {
    return (flags & (ShardStore.HAS_LEAVES | ShardStore.IS_LOCAL)) == ShardStore.HAS_LEAVES;
  }

  @Override
  public boolean dependsOnContent() {
    return true;
  }

  @Override
  public boolean isOrderedByTerm() {
    return false;
  }

  @Override
  public int getSuffixLength() {
    return WordTokenizer.FIELD_HASH_BYTES;
  }

  /** An index of only some fields has a hash of those as its version. */
  @Override
  public long getTermVersion() {
    return 1;
  }
}
