package io.purgedb.bench.data;

import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** The languages of notes. Words are synthetic, with the letters and lengths of real ones. */
public enum Language {
  /** The words of {@link Vocabulary}. */
  EUROPEAN,
  CHINESE,
  JAPANESE,
  THAI,
  ARABIC;

  private static final int FIRST_IDEOGRAPH = 0x4E00;
  private static final int HANZI_COUNT = 3_500;
  private static final int KANJI_COUNT = 2_000;
  private static final String HIRAGANA = "いうかがきくけこさしすたちつてでとなにのはまみめもらりるれをん";
  private static final String KATAKANA = "アイウカキクグコサシジスタチテトドナニネハビピフプマミメラリルレロン";
  private static final String THAI_CONSONANTS = "กขคงจชดตทนบปผพมยรลวสหอ";
  private static final String THAI_VOWELS = "ะา\u0E31\u0E34\u0E35\u0E37\u0E38\u0E39";
  private static final String ARABIC_LETTERS = "ابتثجحخدذرزسشصضطظعغفقكلمنهوي";

  /** Each language but the European one has 5% of clinical documents. */
  public static Language sampleClinical(RandomGenerator random) {
    return switch (random.nextInt(20)) {
      case 0 -> CHINESE;
      case 1 -> JAPANESE;
      case 2 -> THAI;
      case 3 -> ARABIC;
      default -> EUROPEAN;
    };
  }

  /** Returns whether a space separates two words. */
  public boolean hasSpaces() {
    return this == EUROPEAN || this == ARABIC;
  }

  public int getWordCount() {
    return this == EUROPEAN ? Vocabulary.WORD_COUNT : 30_000;
  }

  /** Returns the word of frequency rank {@code rank}; rank 0 is the most frequent. */
  public String getWord(int rank) {
    RandomGenerator random = new SplittableRandom(31L * rank + name().hashCode());
    return switch (this) {
      case EUROPEAN -> Vocabulary.getWord(rank);
      case CHINESE -> sampleIdeographs(random, HANZI_COUNT, Math.max(2, random.nextInt(5)));
      case JAPANESE ->
          rank % 5 == 4
              ? sampleLetters(random, random.nextInt(3, 7), KATAKANA)
              : sampleIdeographs(random, KANJI_COUNT, 2)
                  + sampleLetters(random, random.nextInt(3), HIRAGANA);
      case THAI ->
          sampleLetters(
              random, random.nextInt(1, 4), THAI_CONSONANTS, THAI_VOWELS, THAI_CONSONANTS);
      case ARABIC -> sampleLetters(random, random.nextInt(3, 8), ARABIC_LETTERS);
    };
  }

  private static String sampleIdeographs(RandomGenerator random, int ideographCount, int length) {
    StringBuilder word = new StringBuilder();
    while (word.length() < length) {
      word.appendCodePoint(FIRST_IDEOGRAPH + Zipf.sampleRank(random, ideographCount));
    }
    return word.toString();
  }

  /** Returns {@code syllableCount} syllables, each with one letter of each alphabet. */
  private static String sampleLetters(
      RandomGenerator random, int syllableCount, String... alphabets) {
    StringBuilder word = new StringBuilder();
    for (int index = 0; index < syllableCount; index++) {
      for (String alphabet : alphabets) {
        word.append(alphabet.charAt(random.nextInt(alphabet.length())));
      }
    }
    return word.toString();
  }
}
