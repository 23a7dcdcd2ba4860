package io.purgedb.selector;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.purgedb.model.DatabaseException;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class BoundedRegexTest {
  private static final List<String> ATOMS =
      List.of(
          "p", "P", "x", "é", "1", ".", "\\d", "\\|", "\\x50", "[Pp]", "[^p]", "[p-x]", "[|(]",
          "[]p]", "\\Q|\\E", "(?:P|p)");
  private static final List<String> GROUP_STARTS = List.of("(", "(?:", "(?i:", "(?-i:", "((?i)");
  private static final List<String> REPETITIONS = List.of("", "", "", "", "?", "*", "+", "{2}");
  private static final List<String> CHARACTERS = List.of("p", "P", "x", "X", "é", "É", "1", "|");

  private final Random random = new Random(1);

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          false; ^([Pp]x|P\\d)$; p1
          true; ^(P\\d|[Pp]x)$; px
          false; ^((?i:p){2}x|P{2}y)$; ppy
          true; ^[[:alpha:]|]\\p{^Greek}$; |a
          """)
  void keepsTheCaseOfEachAlternative(boolean expected, String pattern, String text) {
    assertThat(BoundedRegex.compile(pattern).occursIn(text)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          true; (?i)^m[a-z\\x{80}-\\x{FFFF}]+$; MÜLLERᲀ
          false; (?i)^m[a-z\\x{80}-\\x{FFFF}]+$; MÜLLER1
          false; (?i)[^a-z\\s\\x{80}-\\x{FFFF}]; MÜ LLERᲀ
          true; (?i)[^a-z\\s\\x{80}-\\x{FFFF}]; M1
          true; (?i)^[[:lower:]ᲀ]+$; aAᲀ
          true; (?i)^[]\\141ᲀ-]+$; ]A-ᲀ
          true; (?i)^[\\W\\x{100}-\\x{FFFF}]+$; ᲀ!
          true; (?i)^aᲀ\\x{1c81}+\\ᲂ\\Qbᲃ\\E+c$; AᲀᲁᲁᲂBᲃᲃC
          false; ^((?i)ᲀ)a$; ᲀA
          false; (?i)(?s-i)[aᲀ]; A
          true; (?i)(?P<i>(?-i)a)[bᲀ]; aB
          """)
  void foldsPatternWithHistoricCyrillicLetters(boolean expected, String pattern, String text) {
    assertThat(BoundedRegex.compile(pattern).occursIn(text)).isEqualTo(expected);
  }

  @Test
  void foldsEveryCasedCodePoint() {
    assertThat(
            IntStream.rangeClosed(0, Character.MAX_CODE_POINT)
                .filter(next -> Character.toUpperCase(next) != Character.toLowerCase(next))
                .mapToObj(Character::toString))
        .allMatch(text -> BoundedRegex.compile("(?i)" + text).occursIn("-" + text));
  }

  @ParameterizedTest
  @ValueSource(strings = {"a|*", "(?i)[ᲀ", "(?i)ᲀ)", "(?i)[ᲀ-a]", "(?i)[\\P{Lu}ᲀ]"})
  void refusesPatternThatHasNoCorrectRewrite(String pattern) {
    assertThatThrownBy(() -> BoundedRegex.compile(pattern)).isInstanceOf(DatabaseException.class);
  }

  @Test
  void agreesWithTheJdkOnGeneratedPatterns() {
    for (int patternCount = 0; patternCount < 10_000; patternCount++) {
      String pattern = "^(?:" + generateAlternatives(2) + ")$";
      BoundedRegex regex = BoundedRegex.compile(pattern);
      Pattern reference = Pattern.compile(pattern, Pattern.UNICODE_CASE);
      assertThat(Stream.generate(() -> joinGenerated("", () -> chooseValue(CHARACTERS))).limit(40))
          .as(pattern)
          .allMatch(text -> regex.occursIn(text) == reference.matcher(text).find());
    }
  }

  private String generateAlternatives(int depth) {
    return joinGenerated(
        "|", () -> joinGenerated("", () -> generateAtom(depth) + chooseValue(REPETITIONS)));
  }

  private String generateAtom(int depth) {
    return depth > 0 && random.nextInt(5) == 0
        ? chooseValue(GROUP_STARTS) + generateAlternatives(depth - 1) + ")"
        : chooseValue(ATOMS);
  }

  private String joinGenerated(String separator, Supplier<String> generator) {
    return Stream.generate(generator)
        .limit(1 + random.nextInt(3))
        .collect(Collectors.joining(separator));
  }

  private String chooseValue(List<String> values) {
    return values.get(random.nextInt(values.size()));
  }
}
