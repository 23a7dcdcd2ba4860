package io.purgedb.selector;

import com.ibm.icu.lang.UCharacter;
import com.ibm.icu.text.Normalizer2;
import com.ibm.icu.text.UnicodeSet;
import com.ibm.icu.text.UnicodeSet.SpanCondition;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;

/**
 * Prepares runs of combining marks that are longer than any language needs. Normalizing or
 * collating such a run as it is takes quadratic time.
 */
final class CombiningMarks {
  /** The limit of Unicode's Stream-Safe Text Format. */
  private static final int MAX_RUN_LENGTH = 30;

  /** Has no collation weight, but ends the search for a contraction. */
  private static final char COMBINING_GRAPHEME_JOINER = 0x034F;

  /** The characters whose decomposition starts with a mark that normalization may reorder. */
  private static final UnicodeSet MARKS = new UnicodeSet("[:^lccc=0:]").freeze();

  /** The JDK, which normalizes, implements an earlier version of Unicode than ICU. */
  private static final UnicodeSet JDK_MARKS =
      MARKS
          .codePointStream()
          .filter(Character::isDefined)
          .collect(UnicodeSet::new, UnicodeSet::add, UnicodeSet::addAll)
          .freeze();

  private CombiningMarks() {}

  /** Returns a canonical equivalent of {@code text} whose long runs are in canonical order. */
  static String sortLongRuns(String text) {
    return replaceLongRuns(text, JDK_MARKS, CombiningMarks::sortRun);
  }

  /** Returns {@code text} with an ignorable character between the parts of each long run. */
  static String splitLongRuns(String text) {
    return replaceLongRuns(text, MARKS, CombiningMarks::splitRun);
  }

  private static String replaceLongRuns(
      String text, UnicodeSet marks, UnaryOperator<String> replacement) {
    StringBuilder result = new StringBuilder();
    int copiedLength = 0;
    for (int end = 0; text.length() - end > MAX_RUN_LENGTH; ) {
      int start = marks.span(text, end, SpanCondition.NOT_CONTAINED);
      end = marks.span(text, start, SpanCondition.SIMPLE);
      if (end - start > MAX_RUN_LENGTH) {
        result.append(text, copiedLength, start);
        result.append(replacement.apply(text.substring(start, end)));
        copiedLength = end;
      }
    }
    return copiedLength == 0 ? text : result.append(text, copiedLength, text.length()).toString();
  }

  private static String sortRun(String run) {
    Map<Integer, StringBuilder> marksByClass = new TreeMap<>();
    run.codePoints()
        .flatMap(
            mark -> Normalizer2.getNFDInstance().normalize(Character.toString(mark)).codePoints())
        .forEach(
            mark ->
                marksByClass
                    .computeIfAbsent(UCharacter.getCombiningClass(mark), _ -> new StringBuilder())
                    .appendCodePoint(mark));
    return String.join("", marksByClass.values());
  }

  private static String splitRun(String run) {
    StringBuilder result = new StringBuilder();
    for (int offset = 0, count = 0; offset < run.length(); count++) {
      if (count > 0 && count % MAX_RUN_LENGTH == 0) {
        result.append(COMBINING_GRAPHEME_JOINER);
      }
      result.appendCodePoint(run.codePointAt(offset));
      offset = run.offsetByCodePoints(offset, 1);
    }
    return result.toString();
  }
}
