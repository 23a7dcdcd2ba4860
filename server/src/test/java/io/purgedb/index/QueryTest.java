package io.purgedb.index;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.purgedb.index.analysis.JsonStrings;
import io.purgedb.index.analysis.Query;
import io.purgedb.index.analysis.TermList;
import io.purgedb.index.analysis.TextAnalyzer;
import io.purgedb.index.analysis.WordTokenizer;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.Edit;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Tests the query parser and the text analysis together, as users see them. */
class QueryTest {
  private static final String BODY =
      """
      {"name":"Zoë MÜLLER-Straße","age":42,"empty":{},"list":[[],{"tag":"inner"},"outer",null],
       "n\\u006Fte":"line\\nbreak \\"quoted\\" \\\\ \\u00C9cole Rene\\u0301 snake_case",
       "world":{"ru":"Привет","el":"ΟΔΌΣ","zh":"a漢字b","astral":"\\uD801\\uDC00 😀 \\uD800x"}}""";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "*:*",
        "zoë",
        "ZOË",
        "müller",
        "STRASSE",
        "müller-straße",
        "\"zoë müller\"",
        "name:\"Müller Stra\"*",
        "name:(\"absent word\" OR zoë.müller)",
        "\"break \\\"quoted\\\" / école\"",
        "zoë NOT straße-müller",
        "a漢字b",
        "break",
        "quoted",
        "école",
        "rené",
        "snake_case",
        "привет",
        "οδός",
        "漢",
        "漢字",
        "b",
        "𐐨",
        "x",
        "name:zoë",
        "note:line",
        "list:outer",
        "list.tag:inner",
        "list:inner",
        "world.ru:прив*",
        "mül*",
        "muller~1",
        "name:mlüer~",
        "прывет~1",
        "zoë AND inner",
        "absent OR zoë",
        "absent zoë",
        "zoë NOT absent",
        "NOT absent",
        "zoë OR absent AND missing",
        "name:(absent OR zoë)",
        " ( zoë ) ",
        "\\\"quoted\\\""
      })
  void matchesDocument(String query) {
    assertThat(matchesBody(query, BODY, "*")).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "zoe",
        "42",
        "name",
        "null",
        "nbreak",
        "snake",
        "mül",
        "müller-absent",
        "straße-müller",
        "zoë-straße",
        "zoë-zoë",
        "note:müller-straße",
        "\"inner outer\"",
        "\"zoë OR müller\"",
        "mül-straße*",
        "NOT müller-straße",
        "字漢",
        "list.tag:outer",
        "name:inner",
        "zoë AND absent",
        "zoë NOT inner",
        "NOT *:*",
        "and",
        "(zoë OR absent) AND missing",
        "üll*",
        "mlüer~1",
        "muller~0",
        "note:muller~"
      })
  void doesNotMatchDocument(String query) {
    assertThat(matchesBody(query, BODY, "*")).isFalse();
  }

  @ParameterizedTest
  @CsvSource({
    "name,zoë,true",
    "name,inner,false",
    "world,привет,true",
    "world.el,привет,false",
    "list.tag,inner,true",
    "list.tag,outer,false",
    "absent,*:*,true"
  })
  void indexesOnlySelectedFields(String field, String query, boolean expected) {
    assertThat(matchesBody(query, BODY, field)).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        " ",
        "a AND",
        "OR a",
        "a AND OR b",
        "(a",
        "a)",
        "()",
        "\"a b",
        "\"a b\\",
        "\"a b\"~",
        "\"a b\"~1001",
        "\"a b\"~2x",
        "\"a\"b",
        "\"a\":b",
        "\"\"",
        "a~3",
        "a~1x",
        "/a/",
        "~",
        "a*~",
        "a^",
        "a^0",
        "a^-1",
        "a^2b",
        "(a^1000)^2",
        "^2",
        "a?",
        "*a",
        "a*b",
        "*",
        "f:*",
        "f:*:*",
        "time:10:30",
        "f:NOT g:a",
        "f:",
        "f:[a TO b]",
        "-a",
        "+a",
        "a && b",
        "NOT",
        "..."
      })
  void refusesInvalidOrUnsupportedSyntax(String query) {
    assertThatThrownBy(() -> Query.parse(query))
        .isInstanceOfSatisfying(
            DatabaseException.class, error -> assertThat(error.getStatus()).isEqualTo(400));
  }

  @Test
  void refusesOversizedQueries() {
    assertThatThrownBy(() -> Query.parse("a ".repeat(257))).hasMessageContaining("256 words");
    assertThatThrownBy(() -> Query.parse("(".repeat(50_000))).hasMessageContaining("depth");
    assertThatThrownBy(() -> Query.parse("NOT ".repeat(50_000))).hasMessageContaining("depth");
  }

  @Test
  void handlesLongWordsAndDeepNesting() {
    String word = "é".repeat(5000);
    String body = "{\"a\":" + "[".repeat(256) + "\"" + word + " z\"" + "]".repeat(256) + "}";
    assertThat(matchesBody("a:" + word + " AND z", body, "*")).isTrue();
    assertThat(matchesBody("é".repeat(100), body, "*")).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 1023, 1024, 1025, 100_000})
  void findsPhraseAfterOverlappingPartialOccurrences(int wordCount) {
    String body = "{\"f\":[\"" + "a ".repeat(wordCount) + "b c\",\"d\"]}";
    assertThat(matchesBody("f:a-a-b-c", body, "*")).isTrue();
    assertThat(matchesBody("f:a-c OR f:c-d OR b-a", body, "*")).isFalse();
  }

  @Test
  void tokenizerAgreesWithRegularExpression() {
    SplittableRandom random = new SplittableRandom(1);
    int[] alphabet = "abcdefAZaz09 _/:@[`{\"\\\u007fÉжЖ—𐐀😀".codePoints().toArray();
    Pattern wordPattern = Pattern.compile("[\\p{L}\\p{Nd}_]+");
    for (int round = 0; round < 20_000; round++) {
      StringBuilder text = new StringBuilder();
      int alphabetSize = random.nextInt(1, alphabet.length + 1);
      random
          .ints(random.nextInt(40), 0, alphabetSize)
          .forEach(index -> text.appendCodePoint(alphabet[index]));
      TermList terms = new TermList();
      byte[] json = JsonStrings.encodeContent(text.toString());
      assertThat(WordTokenizer.tokenizeWords(json, 0, 0, terms, 100)).isEqualTo(json.length - 1);
      terms.expandWords();
      List<String> words = new ArrayList<>();
      for (int index = 0; index < terms.count; index++) {
        words.add(
            new String(
                terms.content.bytes, terms.getOffset(index), terms.getLength(index) - 9, UTF_8));
      }
      assertThat(words)
          .isEqualTo(
              wordPattern
                  .matcher(text.toString().toLowerCase(Locale.ROOT))
                  .results()
                  .map(MatchResult::group)
                  .toList());
    }
  }

  @Test
  void parserAcceptsOrRefusesRandomInput() {
    SplittableRandom random = new SplittableRandom(1);
    List<String> tokens =
        List.of(
            "a", "é", " ", " AND ", " OR ", "NOT ", "(", ")", ":", "*", "\\", "\"", "~", "^", "2");
    int acceptedCount = 0;
    for (int round = 0; round < 20_000; round++) {
      StringBuilder text = new StringBuilder();
      random.ints(random.nextInt(8), 0, tokens.size()).forEach(i -> text.append(tokens.get(i)));
      try {
        matchesBody(text.toString(), BODY, "*");
        acceptedCount++;
      } catch (DatabaseException exception) {
        assertThat(exception.getStatus()).isEqualTo(400);
      }
    }
    assertThat(acceptedCount).isGreaterThan(500);
  }

  private static boolean matchesBody(String query, String body, String field) {
    Document document =
        IndexFixture.applyEdit(
            Document.createAbsent(IndexFixture.toKey("a")),
            new Edit.Update("a".getBytes(UTF_8), null, IndexFixture.createContent(body)));
    return IndexFixture.matchesDocument(new TextAnalyzer(List.of(field)), query, document);
  }
}
