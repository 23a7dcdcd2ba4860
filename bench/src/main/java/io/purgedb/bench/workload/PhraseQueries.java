package io.purgedb.bench.workload;

import io.purgedb.bench.check.ExpectedState;
import io.purgedb.bench.check.Operation;
import io.purgedb.bench.check.OperationKind;
import io.purgedb.bench.check.ReadOperations;
import io.purgedb.bench.data.DocumentGenerator;
import io.purgedb.bench.data.DocumentId;
import io.purgedb.bench.data.Language;
import io.purgedb.bench.data.Vocabulary;
import java.util.List;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/** The searches of the clinical workload whose terms have several words. */
public final class PhraseQueries {
  private static final double COMMON_PHRASE_SHARE = 0.02;
  private static final int COMMON_WORD_COUNT = 10;
  private static final int MAX_SAMPLE_COUNT = 32;

  private enum Source {
    CODE,
    BIRTH_DATE,
    SURNAME,
    EUROPEAN_NOTES,
    OTHER_NOTES
  }

  private final ExpectedState state;
  private final ReadOperations reads;
  private final DocumentGenerator generator;
  private final boolean findsUnspacedWords;

  /** Without {@code findsUnspacedWords}, a search may miss a word in a text without spaces. */
  public PhraseQueries(
      ExpectedState state,
      ReadOperations reads,
      DocumentGenerator generator,
      boolean findsUnspacedWords) {
    this.state = state;
    this.reads = reads;
    this.generator = generator;
    this.findsUnspacedWords = findsUnspacedWords;
  }

  Operation createQuery(RandomGenerator random) {
    if (random.nextDouble() < COMMON_PHRASE_SHARE) {
      String phrase = sampleCommonWord(random) + " " + sampleCommonWord(random);
      return reads.createQuery(OperationKind.COMMON_PHRASE, List.of(phrase));
    }
    Source source = Source.values()[random.nextInt(Source.values().length)];
    DocumentId id =
        sampleId(
            random,
            language ->
                source
                    != (language == Language.EUROPEAN
                        ? Source.OTHER_NOTES
                        : Source.EUROPEAN_NOTES));
    int generation = state.getMinGeneration(id);
    boolean hasSpaces = generator.getLanguage(id).hasSpaces();
    String term =
        switch (source) {
          case CODE -> generator.getCode(id, random.nextInt(DocumentGenerator.CODES_PER_DOCUMENT));
          case BIRTH_DATE -> generator.getBirthDate(id);
          case SURNAME -> generator.getSurname(id);
          case EUROPEAN_NOTES, OTHER_NOTES ->
              generator.sampleExcerpt(random, id, generation, hasSpaces ? 2 : 1);
        };
    return hasSpaces || findsUnspacedWords
        ? reads.createPhraseQuery(term, id, generation)
        : reads.createQuery(OperationKind.PHRASE, List.of(term));
  }

  private static String sampleCommonWord(RandomGenerator random) {
    return Vocabulary.getWord(random.nextInt(COMMON_WORD_COUNT));
  }

  /** Selects uniformly, and prefers a live document whose language passes {@code filter}. */
  private DocumentId sampleId(RandomGenerator random, Predicate<Language> filter) {
    for (int count = 1; ; count++) {
      DocumentId id = state.getCurrentId(random.nextInt(state.getSlotCount()));
      if (count == MAX_SAMPLE_COUNT
          || (filter.test(generator.getLanguage(id)) && state.isLive(id.slot()))) {
        return id;
      }
    }
  }
}
