package io.purgedb.bench.search;

import io.purgedb.bench.data.DocumentGenerator;
import io.purgedb.bench.data.Language;
import io.purgedb.bench.data.Vocabulary;
import io.purgedb.bench.data.Zipf;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The documents of the search workload. Each word of a note is drawn separately, so no text
 * repeats; a fifth of them are the fixed successor of the previous word. Every tenth document has a
 * second revision with other notes. Immutable.
 */
final class PatientCorpus {
  static final int UPDATE_INTERVAL = 10;

  private static final int DEPARTMENT_COUNT = 40;
  private static final int NAME_COUNT = 20_000;
  private static final int FIELD_BYTES = 200;
  private static final int MEAN_WORD_BYTES = 10;
  private static final double LENGTH_SIGMA = 0.8;
  private static final int MAX_AGE = 95;
  private static final LocalDate REFERENCE_DATE = LocalDate.of(2025, 1, 1);

  final int documentCount;

  /** The number of documents in each partition, or 0 for a database without partitions. */
  final int partitionSize;

  private final int meanBodyBytes;
  private final Map<Language, List<String>> wordsByLanguage = new EnumMap<>(Language.class);

  PatientCorpus(int documentCount, int meanBodyBytes, int partitionSize) {
    this.documentCount = documentCount;
    this.meanBodyBytes = meanBodyBytes;
    this.partitionSize = partitionSize;
    for (Language language : Language.values()) {
      wordsByLanguage.put(
          language,
          IntStream.range(0, language.getWordCount()).mapToObj(language::getWord).toList());
    }
  }

  /** Returns a name that is equal only for equal documents. */
  String formatName() {
    return "search-" + documentCount + "-" + meanBodyBytes + "-" + partitionSize;
  }

  @Nullable String findPartition(int number) {
    return partitionSize == 0 ? null : "clinic" + number / partitionSize;
  }

  Patient createCurrentPatient(int number) {
    return createPatient(number, number % UPDATE_INTERVAL == 0);
  }

  Patient createPatient(int number, boolean isUpdate) {
    SplittableRandom fields = new SplittableRandom(number).split();
    SplittableRandom firstNotes = fields.split();
    SplittableRandom secondNotes = fields.split();
    Language language = Language.sampleClinical(fields);
    int dayCount = fields.nextInt(MAX_AGE * 365);
    return new Patient(
        (partitionSize == 0 ? "" : findPartition(number) + ":") + "patient" + number,
        "mrn" + number,
        sampleName(fields),
        sampleName(fields),
        REFERENCE_DATE.minusDays(dayCount).toString(),
        dayCount / 365,
        sampleDepartment(fields),
        Stream.generate(() -> DocumentGenerator.sampleCode(fields))
            .limit(DocumentGenerator.CODES_PER_DOCUMENT)
            .toList(),
        sampleNotes(isUpdate ? secondNotes : firstNotes, language),
        language.hasSpaces() ? " " : "");
  }

  static String sampleWord(RandomGenerator random) {
    return Vocabulary.getWord(Zipf.sampleRank(random, Vocabulary.WORD_COUNT));
  }

  static String sampleDepartment(RandomGenerator random) {
    return "ward" + Zipf.sampleRank(random, DEPARTMENT_COUNT);
  }

  /** Names are Zipfian among the words that are rarest in notes. */
  private static String sampleName(RandomGenerator random) {
    return Vocabulary.getWord(Vocabulary.WORD_COUNT - 1 - Zipf.sampleRank(random, NAME_COUNT));
  }

  private List<String> sampleNotes(RandomGenerator random, Language language) {
    List<String> words = wordsByLanguage.getOrDefault(language, List.of());
    double factor = Math.exp(LENGTH_SIGMA * (random.nextGaussian() - LENGTH_SIGMA / 2));
    int wordCount = 1 + (int) (factor * Math.max(0, meanBodyBytes - FIELD_BYTES) / MEAN_WORD_BYTES);
    List<String> notes = new ArrayList<>(wordCount);
    for (int rank = Zipf.sampleRank(random, words.size()); notes.size() < wordCount; ) {
      notes.add(words.get(rank));
      rank =
          random.nextInt(5) == 0
              ? (2 * rank + 1) % words.size()
              : Zipf.sampleRank(random, words.size());
    }
    return notes;
  }
}
