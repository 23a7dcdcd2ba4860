package io.purgedb.index.analysis;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A library release that changes one of these terms needs a new tokenizer revision. */
class WordFormTest {
  @ParameterizedTest
  @CsvSource({
    "dutch, ontstekingen, ontsteking",
    "english, fractures, fractured",
    "english, electroencephalographies, electroencephalography",
    "french, fièvres, fievre",
    "german, Ärzte, Arzt",
    "italian, fratture, frattura",
    "portuguese, fraturas, fratura",
    "russian, переломы, переломов",
    "spanish, infecciones, infección"
  })
  void givesTheInflectionsOfAWordOneStem(String analyzer, String word, String inflection) {
    assertThat(computeTerm(analyzer, word)).isEqualTo(computeTerm(analyzer, inflection));
  }

  @ParameterizedTest
  @CsvSource({
    "english, fractures, fractur",
    "english, 20mgs, 20mgs",
    "german, Entzündungen, entzund",
    "phonetic, Catherine, :~K0RN",
    "phonetic, Müller, :~MLR",
    "phonetic, b12, :",
    "phonetic_german, Schmidt, :~862"
  })
  void storesTheExpectedTerm(String analyzer, String word, String expectedTerm) {
    // The second stem comes from the cache.
    assertThat(computeTerm(analyzer, word)).isEqualTo(expectedTerm);
    assertThat(computeTerm(analyzer, word)).isEqualTo(expectedTerm);
  }

  private static String computeTerm(String analyzer, String word) {
    WordForm form = WordForm.findByName(analyzer);
    TermList terms = new TermList();
    WordTokenizer.tokenizeWords(JsonStrings.encodeContent(word), 0, 0, terms, 1);
    form.normalizeTerm(terms, 0);
    if (form.hasCodes()) {
      form.encodeTerms(terms, 0);
    }
    return terms.getWord(0);
  }
}
