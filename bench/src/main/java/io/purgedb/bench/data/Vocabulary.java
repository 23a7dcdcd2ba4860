package io.purgedb.bench.data;

/**
 * 100,000 distinct lowercase words of 6 to 10 letters. One word in ten has a non-ASCII letter. No
 * two words are equal after case or accent folding.
 */
public final class Vocabulary {
  public static final int WORD_COUNT = 100_000;

  private static final Alphabet LATIN = new Alphabet("bcdfghklmnprstvz", "aeiou");
  private static final Alphabet ACCENTED = new Alphabet("bçdfghklmñprštvz", "äéíöü");
  private static final Alphabet CYRILLIC = new Alphabet("бвгджзклмнпрстфх", "аеиоу");
  private static final int SYLLABLE_COUNT = 80;

  private record Alphabet(String consonants, String vowels) {}

  private Vocabulary() {}

  /** Returns the word of frequency rank {@code rank}; rank 0 is the most frequent. */
  public static String getWord(int rank) {
    Alphabet alphabet =
        switch (rank % 20) {
          case 7 -> ACCENTED;
          case 17 -> CYRILLIC;
          default -> LATIN;
        };
    // The multiplier is coprime to 80, so the first three syllables identify the rank.
    long digits = (rank + 1) * 2_654_435_761L;
    StringBuilder word = new StringBuilder();
    for (int remaining = 3 + (rank + 1) % 3; remaining > 0; remaining--) {
      int syllable = (int) (digits % SYLLABLE_COUNT);
      digits /= SYLLABLE_COUNT;
      word.append(alphabet.consonants().charAt(syllable / 5));
      word.append(alphabet.vowels().charAt(syllable % 5));
    }
    return word.toString();
  }
}
