package io.purgedb.index.analysis;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.ibm.icu.text.UnicodeSet;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WordTokenizerTest {
  private static final int[] CODE_POINTS =
      "abcxyzAZ09   .,@[`{_\"\\äÄßжЖµİ×\u0301漢ア😀".codePoints().toArray();

  /** An escaped character always takes the general path. */
  @Test
  void literalAndEscapedTextHaveTheSameWords() {
    SplittableRandom random = new SplittableRandom(1);
    for (int round = 0; round < 10_000; round++) {
      StringBuilder text = new StringBuilder();
      int alphabetSize = random.nextInt(1, CODE_POINTS.length + 1);
      for (int count = random.nextInt(200); count > 0; count--) {
        text.appendCodePoint(
            random.nextInt(30) == 0
                ? random.nextInt(' ', 0x900)
                : CODE_POINTS[random.nextInt(alphabetSize)]);
      }
      String escaped =
          text.chars()
              .mapToObj(unit -> "\\u" + HexFormat.of().toHexDigits((char) unit))
              .collect(Collectors.joining());
      String literal = new String(JsonStrings.encodeContent(text.toString()), UTF_8);
      String suffix = ",\"next\":12345678901234567890}".substring(0, random.nextInt(29));

      assertThat(listWords(literal + suffix, random.nextInt(1, 40)))
          .as(literal)
          .isEqualTo(listWords(escaped + '"', Integer.MAX_VALUE));
    }
  }

  @Test
  void canonicalEquivalentsHaveTheSameWords() {
    List<String> contexts =
        List.of("%s", "a%sb", "漢%s\u0323", " %s\u0301 x", "x".repeat(253) + "%sx");
    for (int codePoint = 0; codePoint <= Character.MAX_CODE_POINT; codePoint++) {
      String character = Character.toString(codePoint);
      if (Normalizer.isNormalized(character, Normalizer.Form.NFD)) {
        continue;
      }
      for (String context : contexts) {
        String text = context.formatted(character) + '"';
        assertThat(listWords(text, 100))
            .as("U+%X in %s", codePoint, context)
            .isEqualTo(listWords(Normalizer.normalize(text, Normalizer.Form.NFD), 100))
            .isEqualTo(listWords(Normalizer.normalize(text, Normalizer.Form.NFC), 100));
      }
    }
    assertThat(listWords("か\u3099\"", 100)).doesNotContainAnyElementsOf(listWords("か\"", 100));
  }

  @Test
  void compatibilityFormsHaveTheWordsOfTheirNormalization() {
    for (int codePoint = 0; codePoint <= Character.MAX_CODE_POINT; codePoint++) {
      String character = Character.toString(codePoint);
      String normalized = Normalizer.normalize(character, Normalizer.Form.NFKC);
      if (normalized.equals(character)) {
        continue;
      }
      boolean isPartOfWord =
          (character + normalized).codePoints().allMatch(Character::isLetterOrDigit);
      for (String context : isPartOfWord ? List.of("%s", "a%sb", "漢%s漢") : List.of("a %s b")) {
        String text = context.formatted(character);
        assertThat(tokenizeText(text))
            .as("U+%X in %s", codePoint, context)
            .isEqualTo(tokenizeText(Normalizer.normalize(text, Normalizer.Form.NFKC)));
      }
    }
  }

  @Test
  void ignorableCharactersChangeNoWord() {
    String template = "|As|th||ma| | e|\u0301 漢|字|";
    for (String character : new UnicodeSet("[:Default_Ignorable_Code_Point:]")) {
      assertThat(tokenizeText(template.replace("|", character)))
          .as("U+%X", character.codePointAt(0))
          .isEqualTo(tokenizeText(template.replace("|", "")));
    }
  }

  /** A query matches if its words are consecutive words of the text. */
  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
          true, fibrosis, cystic ﬁbrosis
          true, mrn123, ＭＲＮ１２３
          true, アレルギー, ｱﾚﾙｷﾞｰ性
          true, ショック, アナフィラキシーショック
          true, 会社, ㍿山田
          true, iv, stage Ⅳ
          true, co2, CO₂
          true, m2, kg/m²
          true, µm2, 5 µm²
          true, см2, 5 см²
          true, éé2, e\u0301e\u0301²
          false, мкм2, мкм²
          true, 5mg, 5㎎
          true, 5, №5
          true, aspirin, Aspirin™
          true, asthma, ①asthma¹
          false, 109, 10⁹
          false, 11, 1½
          true, เบาหวาน, ผู้ป่วยเป็นโรคเบาหวานมานาน
          true, น้ำ, ดื่มน้ำมาก
          false, นา, นี้า
          true, ເບົາຫວານ, ເປັນພະຍາດເບົາຫວານມາດົນ
          true, ទឹកនោម, ជំងឺទឹកនោមផ្អែម
          true, ဆီးချို, လူနာမှာဆီးချိုရောဂါရှိသည်
          true, ꦗꦮ, ꦧꦱꦗꦮꦏꦸꦤ
          true, ꉙ, ꆈꌠꉙ
          """)
  void textContainsTheWordsOfTheQuery(boolean expected, String query, String text) {
    assertThat(Collections.indexOfSubList(tokenizeText(text), tokenizeText(query)) >= 0)
        .isEqualTo(expected);
    assertThat(tokenizeText(query)).isNotEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          0.5 mg, 1,5 mg and 2.5mg.    | 0.5 mg 1,5 mg and 2.5mg
          1,000.5 IU (.25 mg)          | 1,000.5 iu 0.25 mg
          0·5 ０．５ ٠٫٥ 0.5㎎            | 0.5 0.5 ٠.٥ 0.5mg
          E11.9, J45.909,I10           | e11 .9 j45 .909 i10
          2x0,5 mg                     | 2x0 ,5 mg
          Day 2. 5 mg, 3, 4 ,5         | day 2 5 mg 3 4 5
          stop.5 mg wait...5 1..2      | stop 5 mg wait 5 1 2
          2001-03-04 120/80 2.5-5      | 2001 03 04 120 80 2.5 5
          血糖7，2型                    | 血 糖 7 2 型
          """)
  void pointOrCommaBetweenDigitsStaysInAWord(String text, String expected) {
    for (String padding : List.of("", " ".repeat(80))) {
      assertThat(tokenizeText(text + padding))
          .map(term -> term.substring(0, term.indexOf(0)))
          .containsExactly(expected.split(" "));
    }
  }

  private static List<String> tokenizeText(String text) {
    return listWords(new String(JsonStrings.encodeContent(text), UTF_8), 100);
  }

  private static List<String> listWords(String content, int termLimit) {
    byte[] json = content.getBytes(UTF_8);
    List<String> words = new ArrayList<>();
    for (int offset = 0; json[offset] != '"'; ) {
      TermList terms = new TermList();
      offset = WordTokenizer.tokenizeWords(json, offset, 7, terms, termLimit);
      // Both words of a fraction, or of a code, are appended together.
      boolean endsWithFraction =
          offset >= 2 && "¼½¾".contains(new String(json, offset - 2, 2, UTF_8));
      terms.expandWords();
      boolean endsWithCode =
          terms.count > 0
              && terms.content.bytes[terms.getOffset(terms.count - 1)] < '0'
              && terms.content.bytes[terms.getOffset(terms.count - 1)] > 0;
      assertThat(terms.count - (endsWithFraction || endsWithCode ? 1 : 0))
          .isLessThanOrEqualTo(termLimit);
      for (int index = 0; index < terms.count; index++) {
        words.add(
            new String(terms.content.bytes, terms.getOffset(index), terms.getLength(index), UTF_8));
      }
    }
    return words;
  }
}
