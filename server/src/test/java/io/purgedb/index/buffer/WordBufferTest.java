package io.purgedb.index.buffer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.index.analysis.Analyzer;
import io.purgedb.index.analysis.JsonStrings;
import io.purgedb.index.analysis.Query;
import io.purgedb.index.analysis.StringValueCursor;
import io.purgedb.index.analysis.TermList;
import io.purgedb.index.analysis.TermQuery;
import io.purgedb.index.analysis.WordTokenizer;
import io.purgedb.index.postings.Bytes;
import io.purgedb.index.postings.DocumentSet;
import io.purgedb.index.postings.PostingCursor;
import io.purgedb.index.postings.PostingSink;
import io.purgedb.index.postings.TermIterator;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Words of every length that share their leading bytes, with short and long posting lists. */
class WordBufferTest {
  private static final int DOCUMENT_COUNT = 3000;
  private static final List<String> FIELDS = List.of("a", "b");

  private final SplittableRandom random = new SplittableRandom(1);
  private final WordBuffer buffer = new WordBuffer(1);
  private final Map<Term, TreeSet<Integer>> expectedPostings = new HashMap<>();

  private record Term(String word, String field) {}

  @BeforeEach
  void addDocuments() {
    for (int number = 0; number < DOCUMENT_COUNT; number++) {
      buffer.addDocument(
          0, number, Document.createAbsent(new DocumentKey(number, 0)), Analyzer.NO_VALUES);
      TermList terms = new TermList();
      for (int count = random.nextInt(300); count > 0; count--) {
        String word =
            "x".repeat(random.nextInt(40)) + (char) ('a' + Math.pow(random.nextDouble(), 9) * 26);
        String field = FIELDS.get(random.nextInt(50) == 0 ? 0 : 1);
        WordTokenizer.tokenizeWords(
            JsonStrings.encodeContent(word),
            0,
            StringValueCursor.computeFieldHash(field),
            terms,
            Integer.MAX_VALUE);
        expectedPostings.computeIfAbsent(new Term(word, field), _ -> new TreeSet<>()).add(number);
      }
      buffer.addTerms(terms, 0, terms.count);
    }
  }

  @Test
  void findsWordsAndPrefixesInOneFieldAndInAll() throws IOException {
    for (Term term : expectedPostings.keySet()) {
      verifyQuery(term.field + ":" + term.word, term::equals);
      if (random.nextInt(20) == 0) {
        verifyQuery(term.word, other -> other.word.equals(term.word));
        verifyQuery(term.word + "*", other -> other.word.startsWith(term.word));
        verifyQuery("absent:" + term.word, _ -> false);
      }
    }
  }

  @Test
  void iteratesEveryTermOnceInOrder() throws IOException {
    TermIterator iterator = buffer.iterateTerms(IntStream.range(0, DOCUMENT_COUNT).toArray());
    List<Integer> copiedNumbers = new ArrayList<>();
    PostingSink sink =
        new PostingSink() {
          @Override
          public void consumePage() {
            Arrays.stream(this.numbers, 0, count).forEach(copiedNumbers::add);
            count = 0;
            positions.clear();
          }
        };
    List<String> words = new ArrayList<>();
    while (iterator.advanceTerm()) {
      int wordLength = iterator.termLength - 1 - WordTokenizer.FIELD_HASH_BYTES;
      words.add(new String(iterator.term, iterator.termOffset, wordLength, UTF_8));
      long fieldHash = Bytes.getLong(iterator.term, iterator.termOffset + wordLength + 1);
      String field = fieldHash == StringValueCursor.computeFieldHash("a") ? "a" : "b";
      copiedNumbers.clear();
      iterator.copyPostings(PostingCursor.END, sink);
      sink.consumePage();
      assertThat(copiedNumbers)
          .isEqualTo(List.copyOf(expectedPostings.remove(new Term(words.getLast(), field))));
    }
    assertThat(words).isSorted();
    assertThat(expectedPostings).isEmpty();
  }

  private void verifyQuery(String text, Predicate<Term> isMatch) throws IOException {
    TreeSet<Integer> expected = new TreeSet<>();
    expectedPostings.forEach(
        (term, numbers) -> expected.addAll(isMatch.test(term) ? numbers : List.of()));
    DocumentSet.Builder union =
        DocumentSet.wrapBitmap(buffer.liveBits, DOCUMENT_COUNT, 0).createBuilder();
    buffer
        .openReader()
        .visitTerms((TermQuery) Query.parse(text), (_, postings) -> postings.addDocumentsTo(union));
    List<Integer> actual = new ArrayList<>();
    union.build().visitMembers(actual::add);
    assertThat(actual).as(text).isEqualTo(List.copyOf(expected));
  }
}
