package io.purgedb.selector;

import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import io.purgedb.model.DatabaseException;

/**
 * A regular expression in RE2's syntax, which has no backreferences or lookaround. A match takes at
 * most one step for each pair of an instruction and a character.
 */
public final class BoundedRegex {
  static final int MAX_INSTRUCTION_COUNT = 2000;
  private static final int MAX_PATTERN_LENGTH = 1000;
  private static final int MAX_REWRITTEN_LENGTH = 50_000;
  private static final long MAX_EXPANDED_LENGTH = 1_000_000;
  private static final long MAX_STEP_COUNT = 100_000_000;

  /** Group 1 is not empty if the repetition may apply to an expression with other repetitions. */
  private static final Pattern REPETITION =
      Pattern.compile("(\\)|\\\\E|)\\{(?:[0-9]+,)?([0-9]{1,9}),?\\}");

  private final Pattern pattern;

  private BoundedRegex(Pattern pattern) {
    this.pattern = pattern;
  }

  static BoundedRegex compile(String text) {
    if (text.length() > MAX_PATTERN_LENGTH) {
      throw createError("the pattern exceeds " + MAX_PATTERN_LENGTH + " characters");
    }
    if (estimateExpandedLength(text) > MAX_EXPANDED_LENGTH) {
      throw createError("the repetition counts are too large");
    }
    try {
      Pattern _ = Pattern.compile(RegexRewriter.disableCaseFolding(text));
      String rewritten = RegexRewriter.rewritePattern(text);
      if (rewritten.length() > MAX_REWRITTEN_LENGTH) {
        throw createError("the case-insensitive classes are too large");
      }
      return new BoundedRegex(Pattern.compile(rewritten));
    } catch (PatternSyntaxException exception) {
      throw createError(exception.getDescription());
    }
  }

  /** Returns whether every match of the valid pattern {@code text} has at least one character. */
  public static boolean requiresCharacter(String text) {
    return !Pattern.matches(
        RegexRewriter.removeAssertions(RegexRewriter.disableCaseFolding(text)), "");
  }

  /** Returns an upper bound. The compiler expands repetitions, and has no limit of its own. */
  private static double estimateExpandedLength(String text) {
    double groupFactor = 1;
    int atomFactor = 1;
    Matcher matcher = REPETITION.matcher(text);
    while (matcher.find()) {
      int count = Math.max(1, Integer.parseInt(matcher.group(2)));
      if (matcher.group(1).isEmpty()) {
        atomFactor = Math.max(atomFactor, count);
      } else {
        groupFactor *= count;
      }
    }
    return groupFactor * atomFactor * text.length();
  }

  int getInstructionCount() {
    return pattern.programSize();
  }

  boolean occursIn(String text) {
    if ((long) getInstructionCount() * text.length() > MAX_STEP_COUNT) {
      throw createError(
          "the pattern is too large for a string of " + text.length() + " characters");
    }
    return pattern.matcher(text).find();
  }

  static DatabaseException createError(String cause) {
    return SelectorParser.createArgumentError("$regex", cause);
  }
}
