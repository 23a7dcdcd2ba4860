package io.purgedb.erasure;

/** Removes what spreadsheets and editors add around an id. */
public final class IdPadding {
  private static final String QUOTES = "\"'‘’“”„";

  private IdPadding() {}

  /** Strips white space, invisible characters and one pair of enclosing quotes. */
  public static String stripPadding(String text) {
    return stripInvisibleCharacters(stripQuotes(text));
  }

  /** Returns the text inside one pair of enclosing quotes, or {@code text} if it has none. */
  public static String stripQuotes(String text) {
    String stripped = stripInvisibleCharacters(text);
    int lastIndex = stripped.length() - 1;
    return lastIndex > 0 && isQuote(stripped.charAt(0)) && isQuote(stripped.charAt(lastIndex))
        ? stripped.substring(1, lastIndex).replace("\"\"", "\"")
        : text;
  }

  private static String stripInvisibleCharacters(String text) {
    int start = 0;
    int end = text.length();
    while (start < end && isInvisible(text.charAt(start))) {
      start++;
    }
    while (start < end && isInvisible(text.charAt(end - 1))) {
      end--;
    }
    return text.substring(start, end);
  }

  private static boolean isQuote(char character) {
    return QUOTES.indexOf(character) >= 0;
  }

  private static boolean isInvisible(char character) {
    return Character.isSpaceChar(character)
        || Character.isISOControl(character)
        || Character.getType(character) == Character.FORMAT;
  }
}
