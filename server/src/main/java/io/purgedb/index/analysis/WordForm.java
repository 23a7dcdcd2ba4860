package io.purgedb.index.analysis;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.apache.commons.codec.language.ColognePhonetic;
import org.apache.commons.codec.language.DoubleMetaphone;
import org.jspecify.annotations.Nullable;
import org.tartarus.snowball.SnowballStemmer;
import org.tartarus.snowball.ext.DutchStemmer;
import org.tartarus.snowball.ext.EnglishStemmer;
import org.tartarus.snowball.ext.FrenchStemmer;
import org.tartarus.snowball.ext.GermanStemmer;
import org.tartarus.snowball.ext.ItalianStemmer;
import org.tartarus.snowball.ext.PortugueseStemmer;
import org.tartarus.snowball.ext.RussianStemmer;
import org.tartarus.snowball.ext.SpanishStemmer;

/** The form in which an analyzer of a text index stores the tokenized words. */
@SuppressWarnings("ImmutableEnumChecker") // The stemmer only caches its results.
public enum WordForm {
  STANDARD(null, null),
  SIMPLE_ASCIIFOLDING(null, null),
  PHONETIC(null, createDoubleMetaphone()::encode),
  PHONETIC_GERMAN(null, new ColognePhonetic()::encode),
  DUTCH(DutchStemmer::new, null),
  ENGLISH(EnglishStemmer::new, null),
  FRENCH(FrenchStemmer::new, null),
  GERMAN(GermanStemmer::new, null),
  ITALIAN(ItalianStemmer::new, null),
  PORTUGUESE(PortugueseStemmer::new, null),
  RUSSIAN(RussianStemmer::new, null),
  SPANISH(SpanishStemmer::new, null);

  /** No word, and no term of a partition, starts with it. */
  private static final String CODE_PREFIX = TermList.INTERNAL_MARKER + "~";

  /** With the library's default of 4, Anderson and Andrews would have one code. */
  private static final int MAX_CODE_LENGTH = 12;

  private final @Nullable Stemmer stemmer;
  private final @Nullable UnaryOperator<String> phoneticEncoder;

  WordForm(
      @Nullable Supplier<SnowballStemmer> createStemmer,
      @Nullable UnaryOperator<String> phoneticEncoder) {
    this.stemmer = createStemmer == null ? null : new Stemmer(createStemmer);
    this.phoneticEncoder = phoneticEncoder;
  }

  private static DoubleMetaphone createDoubleMetaphone() {
    DoubleMetaphone encoder = new DoubleMetaphone();
    encoder.setMaxCodeLen(MAX_CODE_LENGTH);
    return encoder;
  }

  /** Returns the form of the analyzer {@code name} in a design document, or null. */
  public static @Nullable WordForm findByName(String name) {
    int index = listNames().indexOf(name);
    return index < 0 ? null : values()[index];
  }

  public static List<String> listNames() {
    return Arrays.stream(values()).map(form -> form.name().toLowerCase(Locale.ROOT)).toList();
  }

  boolean hasStems() {
    return stemmer != null;
  }

  /** Returns whether the index has the phonetic code of each word, in addition to the word. */
  boolean hasCodes() {
    return phoneticEncoder != null;
  }

  /** Returns the form before any stemming. */
  WordForm getUnstemmedForm() {
    return hasStems() ? SIMPLE_ASCIIFOLDING : this;
  }

  void normalizeTerm(TermList terms, int termIndex) {
    if (stemmer != null) {
      stemmer.stemTerm(terms, termIndex);
    } else if (this != STANDARD && terms.mayBeNonAscii(termIndex)) {
      terms.setWord(termIndex, AccentFolder.foldWord(terms.getWord(termIndex)));
    }
  }

  /**
   * Replaces the normalized words by their phonetic codes. A word with a digit or a letter of
   * another script than Latin has none, and becomes a separator.
   *
   * @return whether every word has a code
   */
  boolean encodeTerms(TermList terms, int start) {
    boolean isComplete = true;
    for (int index = start; index < terms.count; index++) {
      String word = terms.getWord(index);
      String code =
          phoneticEncoder != null && hasOnlyLatinLetters(word) ? phoneticEncoder.apply(word) : "";
      if (code.isBlank()) {
        terms.setSeparator(index);
        isComplete = false;
      } else {
        terms.setWord(index, CODE_PREFIX + code);
      }
    }
    return isComplete;
  }

  private static boolean hasOnlyLatinLetters(String word) {
    for (int index = 0; index < word.length(); index++) {
      if (word.charAt(index) < 'a' || word.charAt(index) > 'z') {
        return false;
      }
    }
    return true;
  }
}
