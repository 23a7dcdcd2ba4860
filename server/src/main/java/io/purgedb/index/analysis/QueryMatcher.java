package io.purgedb.index.analysis;

import io.purgedb.model.Document;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates a {@link Query} on stored documents, one at a time. It reads a document in steps of
 * bounded time, and its memory does not depend on the document's size.
 */
public final class QueryMatcher {
  /** The occurrences of one phrase, or of one word, in the current document. */
  private static final class PhraseState {
    private final TermQuery[] words;

    /** The number of matched words of each partial occurrence that ends at the previous word. */
    private final int[] partialLengths;

    private int partialCount;
    private boolean isFound;

    PhraseState(List<TermQuery> words) {
      this.words = words.toArray(TermQuery[]::new);
      this.partialLengths = new int[words.size()];
    }

    boolean needsValue(long fieldHash) {
      return !isFound && (!words[0].hasField || words[0].fieldHash == fieldHash);
    }

    void acceptTerms(TermList terms) {
      for (int termIndex = 0; termIndex < terms.count && !isFound; termIndex++) {
        int offset = terms.getOffset(termIndex);
        int termLength = terms.getLength(termIndex);
        int keptCount = 0;
        partialLengths[partialCount] = 0;
        for (int index = 0; index <= partialCount; index++) {
          int length = partialLengths[index];
          if (words[length].matchesWord(terms.content.bytes, offset, termLength)) {
            partialLengths[keptCount++] = length + 1;
            isFound |= length + 1 == words.length;
          }
        }
        partialCount = keptCount;
      }
    }
  }

  /** A step compares about this many pairs of a document word and a phrase. */
  private static final int STEP_COMPARISON_COUNT = 1024;

  /** The number of bytes that take as long to skip as one comparison takes. */
  private static final int BYTES_PER_COMPARISON = 16;

  private final TextAnalyzer analyzer;
  private final List<PhraseState> phrases = new ArrayList<>();

  /** The phrases that may occur in the current value. */
  private final List<PhraseState> activePhrases = new ArrayList<>();

  private final BooleanSupplier condition;
  private final TermList terms = new TermList();

  /** Null if the index excludes the current document. */
  private @Nullable StringValueCursor cursor;

  private byte[] documentId = {};

  public QueryMatcher(TextAnalyzer analyzer, Query query) {
    this.analyzer = analyzer;
    this.condition = compileQuery(query);
  }

  /** Evaluates {@code document} in one call. */
  public boolean matchesDocument(Document document) {
    startDocument(document);
    boolean isFinished = false;
    while (!isFinished) {
      isFinished = runStep();
    }
    return isMatch();
  }

  public void startDocument(Document document) {
    cursor = analyzer.openCursor(document);
    documentId = document.id();
    activePhrases.clear();
    phrases.forEach(phrase -> phrase.isFound = false);
  }

  /** Reads a part of the current document, and returns whether it has reached its end. */
  public boolean runStep() {
    StringValueCursor values = cursor;
    if (values == null) {
      return true;
    }
    int startOffset = values.getOffset();
    int comparisonCount = 0;
    while (comparisonCount + (values.getOffset() - startOffset) / BYTES_PER_COMPARISON
        < STEP_COMPARISON_COUNT) {
      if (values.isInsideValue() && !activePhrases.isEmpty()) {
        terms.clear();
        values.readWords(terms, Math.ceilDiv(STEP_COMPARISON_COUNT, activePhrases.size()));
        terms.expandWords();
        comparisonCount += terms.count * activePhrases.size();
        activePhrases.forEach(phrase -> phrase.acceptTerms(terms));
        activePhrases.removeIf(phrase -> phrase.isFound);
      } else if (values.advanceValue()) {
        startValue(values.getFieldHash());
        comparisonCount += phrases.size();
      } else {
        return true;
      }
    }
    return false;
  }

  /** Returns the result for the current document, after {@link #runStep} has returned true. */
  public boolean isMatch() {
    return cursor != null && condition.getAsBoolean();
  }

  private void startValue(long fieldHash) {
    activePhrases.clear();
    for (PhraseState phrase : phrases) {
      if (phrase.needsValue(fieldHash)) {
        phrase.partialCount = 0;
        activePhrases.add(phrase);
      }
    }
  }

  private BooleanSupplier compileQuery(Query query) {
    return switch (query) {
      case TermQuery word when PartitionTerms.isPartitionTerm(word) ->
          () -> PartitionTerms.matchesId(word, documentId);
      case TermQuery word -> compileQuery(new Query.Phrase(List.of(word)));
      case Query.Phrase(List<TermQuery> words) -> {
        PhraseState phrase = new PhraseState(words);
        phrases.add(phrase);
        yield () -> phrase.isFound;
      }
      case Query.All() -> () -> true;
      case Query.Not(Query clause) -> {
        BooleanSupplier operand = compileQuery(clause);
        yield () -> !operand.getAsBoolean();
      }
      case Query.And(List<Query> clauses) -> {
        List<BooleanSupplier> operands = clauses.stream().map(this::compileQuery).toList();
        yield () -> operands.stream().allMatch(BooleanSupplier::getAsBoolean);
      }
      case Query.Or(List<Query> clauses) -> {
        List<BooleanSupplier> operands = clauses.stream().map(this::compileQuery).toList();
        yield () -> operands.stream().anyMatch(BooleanSupplier::getAsBoolean);
      }
    };
  }
}
