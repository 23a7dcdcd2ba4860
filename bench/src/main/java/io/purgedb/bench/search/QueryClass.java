package io.purgedb.bench.search;

import static io.purgedb.bench.search.LuceneIndex.TEXT_FIELD;

import io.purgedb.bench.check.Tokens;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.apache.lucene.document.DoubleField;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.FuzzyQuery;
import org.apache.lucene.search.MultiTermQuery;
import org.apache.lucene.search.PhraseQuery;
import org.apache.lucene.search.PrefixQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.TermQuery;

/** The classes of the search workload. Query words are Zipfian, like those of the documents. */
enum QueryClass {
  UNIQUE,
  WORD,
  AND,
  OR,
  LONG_OR,
  NOT,
  CODE,
  DATE,
  PHRASE,
  LONG_PHRASE,
  UNSPACED,
  PREFIX_3,
  PREFIX_5,
  FUZZY_1,
  FUZZY_2,
  FIELD_FILTER,
  RANGE_FILTER,
  RANGE,
  SORT,
  COUNTS,
  RANGES;

  private static final int LONG_OR_WORD_COUNT = 20;
  private static final int LONG_PHRASE_WORD_COUNT = 4;
  private static final int MAX_SAMPLE_COUNT = 1000;

  String formatName() {
    return name().toLowerCase(Locale.ROOT);
  }

  List<Search> createSearches(PatientCorpus corpus, int count, long seed) {
    RandomGenerator random = new SplittableRandom(seed * values().length + name().hashCode());
    return Stream.generate(() -> sampleNumber(corpus, random))
        .limit(count)
        .map(
            number ->
                createSearch(corpus.createCurrentPatient(number), random)
                    .withPartition(corpus.findPartition(number)))
        .toList();
  }

  /** Prefers a document whose notes have spaces, except for {@link #UNSPACED}. */
  private int sampleNumber(PatientCorpus corpus, RandomGenerator random) {
    for (int count = 1; ; count++) {
      int number = random.nextInt(corpus.documentCount);
      if (count == MAX_SAMPLE_COUNT
          || corpus.createCurrentPatient(number).separator().isEmpty() == (this == UNSPACED)) {
        return number;
      }
    }
  }

  private Search createSearch(Patient patient, RandomGenerator random) {
    String word = PatientCorpus.sampleWord(random);
    return switch (this) {
      case UNIQUE -> createPhrase(patient.key());
      case WORD -> createPhrase(word);
      case AND -> combineWords(random, 2, "AND", Occur.MUST, Occur.MUST);
      case OR -> combineWords(random, random.nextInt(2, 5), "OR", Occur.SHOULD, Occur.SHOULD);
      case LONG_OR -> combineWords(random, LONG_OR_WORD_COUNT, "OR", Occur.SHOULD, Occur.SHOULD);
      case NOT -> combineWords(random, 2, "NOT", Occur.MUST, Occur.MUST_NOT);
      case CODE -> createPhrase(patient.codes().getFirst());
      case DATE -> createPhrase(patient.birthDate());
      case PHRASE -> createPhrase(sampleExcerpt(patient, random, 2));
      case LONG_PHRASE -> createPhrase(sampleExcerpt(patient, random, LONG_PHRASE_WORD_COUNT));
      case UNSPACED -> createPhrase(sampleExcerpt(patient, random, 1));
      case PREFIX_3 -> createPrefix(word.substring(0, 3));
      case PREFIX_5 -> createPrefix(word.substring(0, 5));
      case FUZZY_1 -> createFuzzyName(patient, random, 1);
      case FUZZY_2 -> createFuzzyName(patient, random, 2);
      case FIELD_FILTER ->
          addClause(
              word,
              new Search(
                  "department:" + patient.department(),
                  new TermQuery(new Term("department", patient.department()))),
              Occur.MUST);
      case RANGE_FILTER -> addClause(word, createAgeRange(patient.age()), Occur.FILTER);
      case RANGE -> createAgeRange(patient.age());
      case SORT -> createPhrase(word).withOutput(Search.Output.SORTED_BY_BIRTH_DATE);
      case COUNTS -> createPhrase(word).withOutput(Search.Output.DEPARTMENT_COUNTS);
      case RANGES -> createPhrase(word).withOutput(Search.Output.AGE_RANGES);
    };
  }

  private static Search createPhrase(String text) {
    String[] words = new Tokens(text).formatWords().split(" ", -1);
    return new Search(
        '"' + text + '"',
        words.length == 1 ? createTerm(words[0]) : new PhraseQuery(TEXT_FIELD, words));
  }

  private static Query createTerm(String word) {
    return new TermQuery(new Term(TEXT_FIELD, word));
  }

  private static Search combineWords(
      RandomGenerator random, int count, String operator, Occur first, Occur others) {
    List<String> words =
        Stream.generate(() -> PatientCorpus.sampleWord(random)).distinct().limit(count).toList();
    BooleanQuery.Builder query =
        new BooleanQuery.Builder().add(createTerm(words.getFirst()), first);
    words.stream().skip(1).forEach(word -> query.add(createTerm(word), others));
    return new Search(String.join(" " + operator + " ", words), query.build());
  }

  private static String sampleExcerpt(Patient patient, RandomGenerator random, int maxWordCount) {
    List<String> notes = patient.notes();
    int wordCount = Math.min(maxWordCount, notes.size());
    int start = random.nextInt(notes.size() - wordCount + 1);
    return String.join(patient.separator(), notes.subList(start, start + wordCount));
  }

  private static Search createPrefix(String prefix) {
    return new Search(prefix + "*", new PrefixQuery(new Term(TEXT_FIELD, prefix)));
  }

  /** The name has one wrong letter. */
  private static Search createFuzzyName(Patient patient, RandomGenerator random, int editCount) {
    StringBuilder name = new StringBuilder(patient.familyName());
    name.setCharAt(random.nextInt(name.length()), (char) random.nextInt('a', 'z' + 1));
    Term term = new Term("name.family", name.toString());
    return new Search(
        "name.family:" + name + "~" + editCount,
        new FuzzyQuery(
            term,
            editCount,
            0,
            FuzzyQuery.defaultMaxExpansions,
            true,
            MultiTermQuery.CONSTANT_SCORE_BLENDED_REWRITE),
        new FuzzyQuery(term, editCount),
        Search.Output.RANKED,
        null);
  }

  private static Search createAgeRange(int age) {
    return new Search(
        "age:[" + (age - 5) + " TO " + (age + 4) + "]",
        DoubleField.newRangeQuery("age", age - 5, age + 4));
  }

  private static Search addClause(String word, Search clause, Occur occur) {
    return new Search(
        word + " AND " + clause.text(),
        new BooleanQuery.Builder()
            .add(createTerm(word), Occur.MUST)
            .add(clause.query(), occur)
            .build());
  }
}
