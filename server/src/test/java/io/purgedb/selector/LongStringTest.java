package io.purgedb.selector;

import static org.assertj.core.api.Assertions.assertThat;

import com.ibm.icu.text.Collator;
import com.ibm.icu.util.ULocale;
import java.io.ByteArrayOutputStream;
import java.text.Normalizer;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tools.jackson.databind.node.StringNode;

/** Quadratic work on these strings takes hours. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LongStringTest {
  private static final int MARK_COUNT = 2_000_000;

  private final Random random = new Random(1);

  @Test
  void collatesLongRunOfCombiningMarks() {
    StringNode lower = StringNode.valueOf("\u0F71".repeat(MARK_COUNT) + "a");
    StringNode higher = StringNode.valueOf("\u0F71".repeat(MARK_COUNT + 1));

    assertThat(Collation.UNICODE.compare(lower, higher)).isNegative();
    assertThat(computeKeyPrefix(lower.stringValue()))
        .isEqualTo(computeKeyPrefix(higher.stringValue()));
  }

  @Test
  void normalizesLongRunOfUnorderedCombiningMarks() {
    String expected = "q" + "\u0316".repeat(MARK_COUNT) + "\u0301".repeat(MARK_COUNT);

    assertThat(NfcTrees.normalizeText("q" + "\u0301\u0316".repeat(MARK_COUNT)).equals(expected))
        .isTrue();
  }

  @Test
  void normalizesAsTheJdkDoes() {
    for (int textCount = 0; textCount < 2000; textCount++) {
      String marks = "\u0301\u0302\u0316\u0323\u0344\u0F71\u0F73\u1ADD\uD834\uDD65";
      String text = generateText("aệ" + marks.repeat(8), 200);

      assertThat(NfcTrees.normalizeText(text))
          .isEqualTo(Normalizer.normalize(text, Normalizer.Form.NFC));
    }
  }

  @Test
  void keyStartsAsTheKeyOfTheWholeString() {
    for (int ignorableCount = 0; ignorableCount < 300; ignorableCount += 30) {
      String text = generateText("aZи\u0306เก😀患" + "\u0001".repeat(ignorableCount), 400_000);
      byte[] expected = Collator.getInstance(ULocale.ROOT).getCollationKey(text).toByteArray();

      assertThat(expected).startsWith(computeKeyPrefix(text));
    }
  }

  private String generateText(String alphabet, int length) {
    int[] codePoints = alphabet.codePoints().toArray();
    return random
        .ints(length, 0, codePoints.length)
        .mapToObj(index -> Character.toString(codePoints[index]))
        .collect(Collectors.joining());
  }

  private static byte[] computeKeyPrefix(String text) {
    ByteArrayOutputStream key = new ByteArrayOutputStream();
    SortKeys.appendKey(key, FieldPath.parse("a"), StringNode.valueOf(text));
    return Arrays.copyOfRange(key.toByteArray(), 1, 4096);
  }
}
