package io.purgedb.selector;

import com.ibm.icu.text.UnicodeSet;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Rewrites a valid pattern in RE2's syntax, so that it avoids two defects of RE2/J 1.8. The library
 * merges the first characters of adjacent alternatives although only one of them ignores case, and
 * it never finishes folding the case of the code points in {@link #UNFOLDABLE}.
 */
final class RegexRewriter {
  /** Historic Cyrillic letter forms that the library's tables lack. They match only themselves. */
  private static final UnicodeSet UNFOLDABLE = new UnicodeSet(0x1C80, 0x1C88).freeze();

  private static final String EMPTY_GROUP = "(?:)";
  private static final Set<String> ASSERTIONS = Set.of("^", "$", "\\A", "\\z", "\\b", "\\B");

  private static final String CHARACTER =
      "\\\\x\\{\\p{XDigit}+\\}|\\\\x\\p{XDigit}{2}|\\\\[0-7]{1,3}|\\\\.|.";
  private static final String ESCAPED_CLASS = "\\\\[pP](?:\\{[^}]*\\}|.)|\\\\[dDsSwW]";

  /** Group 1 is a character, and group 2 the end of its range. A named class has neither. */
  private static final Pattern CLASS_ITEM =
      Pattern.compile(
          "(?>\\[:\\^?[a-z]+:\\]|%s|(%2$s)(?:-(?!\\])(%2$s))?)".formatted(ESCAPED_CLASS, CHARACTER),
          Pattern.DOTALL);

  private static final Pattern FLAGS = Pattern.compile("\\(\\?[imsU-]*[:)]");

  private static final Pattern TOKEN =
      Pattern.compile(
          String.join(
              "|",
              "\\\\Q.*?(?:\\\\E|\\z)",
              "\\[\\^?+%1$s(?:(?!\\])%1$s)*+\\]".formatted(CLASS_ITEM.pattern()),
              FLAGS.pattern(),
              ESCAPED_CLASS,
              CHARACTER),
          Pattern.DOTALL);

  /** A separate class, so that only a pattern with an unfoldable code point computes it. */
  private static final class CasedCharacters {
    static final String TEXT = String.join("", new UnicodeSet("[:Case_Sensitive:]"));
  }

  private RegexRewriter() {}

  /**
   * Returns a pattern that folds no case, so the library can check its syntax. The replacing flag
   * only reverses the preference of repetitions.
   */
  static String disableCaseFolding(String pattern) {
    return FLAGS.matcher(pattern).replaceAll(flags -> flags.group().replace('i', 'U'));
  }

  /** Returns {@code pattern} without its anchors and word boundaries. */
  static String removeAssertions(String pattern) {
    return splitTokens(pattern).stream()
        .map(token -> ASSERTIONS.contains(token) ? EMPTY_GROUP : token)
        .collect(Collectors.joining());
  }

  /** Returns an equivalent of {@code pattern} that the library compiles correctly. */
  static String rewritePattern(String pattern) {
    StringBuilder result = new StringBuilder();
    Deque<Boolean> enclosingFlags = new ArrayDeque<>();
    boolean foldsCase = false;
    for (String token : splitTokens(pattern)) {
      if (token.equals(")")) {
        foldsCase = enclosingFlags.pop();
      } else if (token.startsWith("(")) {
        if (!token.endsWith(")")) {
          enclosingFlags.push(foldsCase);
        }
        if (token.contains("i")) {
          foldsCase = token.lastIndexOf('-', token.lastIndexOf('i')) < 0;
        }
      }
      result.append(foldsCase ? rewriteFoldedToken(token) : token);
      if (token.equals("|")) {
        // The library merges no alternative that starts with an empty expression.
        result.append(EMPTY_GROUP);
      }
    }
    return result.toString();
  }

  private static List<String> splitTokens(String pattern) {
    return TOKEN.matcher(pattern).results().map(MatchResult::group).toList();
  }

  private static String rewriteFoldedToken(String token) {
    if (token.startsWith("\\Q")) {
      return token
          .codePoints()
          .mapToObj(next -> (UNFOLDABLE.contains(next) ? "\\E(?-i:%c)\\Q" : "%c").formatted(next))
          .collect(Collectors.joining());
    }
    String negation = token.startsWith("[^") ? "^" : "";
    String items =
        token.startsWith("[") ? token.substring(1 + negation.length(), token.length() - 1) : token;
    UnicodeSet characters = new UnicodeSet();
    StringBuilder namedClasses = new StringBuilder();
    for (Matcher item = CLASS_ITEM.matcher(items); item.find(); ) {
      if (item.group(1) == null) {
        namedClasses.append(item.group());
      } else {
        int first = decodeCharacter(item.group(1));
        characters.add(first, item.group(2) == null ? first : decodeCharacter(item.group(2)));
      }
    }
    return characters.containsSome(UNFOLDABLE)
        ? "(?-i:[" + negation + foldItems(namedClasses.toString(), characters) + "])"
        : token;
  }

  /** Returns the items of a case-sensitive class that matches the arguments in any case. */
  private static String foldItems(String namedClasses, UnicodeSet characters) {
    String foldableItems =
        namedClasses + formatRanges(new UnicodeSet(characters).removeAll(UNFOLDABLE));
    if (foldableItems.isEmpty()) {
      return formatRanges(characters);
    }
    UnicodeSet exactMatches = selectCasedMatches("[" + foldableItems + "]");
    UnicodeSet foldedMatches = selectCasedMatches("(?i)[" + foldableItems + "]");
    if (!foldedMatches.containsAll(exactMatches)) {
      throw BoundedRegex.createError(
          "a case-insensitive class cannot combine U+1C80 to U+1C88 with " + namedClasses);
    }
    return namedClasses + formatRanges(foldedMatches.removeAll(exactMatches).addAll(characters));
  }

  private static UnicodeSet selectCasedMatches(String characterClass) {
    String mismatches =
        com.google.re2j.Pattern.compile(characterClass + "+")
            .matcher(CasedCharacters.TEXT)
            .replaceAll("");
    return UnicodeSet.fromAll(CasedCharacters.TEXT).removeAll(mismatches);
  }

  private static String formatRanges(UnicodeSet characters) {
    return characters
        .rangeStream()
        .map(range -> "\\x{%x}-\\x{%x}".formatted(range.codepoint, range.codepointEnd))
        .collect(Collectors.joining());
  }

  private static int decodeCharacter(String text) {
    if (!text.startsWith("\\")) {
      return text.codePointAt(0);
    }
    return switch (text.charAt(1)) {
      case 'x' -> Integer.parseInt(text.substring(2).replace("{", "").replace("}", ""), 16);
      case '0', '1', '2', '3', '4', '5', '6', '7' -> Integer.parseInt(text.substring(1), 8);
      case 'a' -> 0x07;
      case 't' -> '\t';
      case 'n' -> '\n';
      case 'v' -> 0x0B;
      case 'f' -> '\f';
      case 'r' -> '\r';
      default -> text.codePointAt(1);
    };
  }
}
