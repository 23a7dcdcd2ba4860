package io.purgedb.bench.check;

import java.lang.Character.UnicodeScript;

/**
 * The words of a generated body or search term, as {@code docs/reference/search.md} defines them.
 */
public final class Tokens {
  /** Lowercase words between single spaces. A quotation mark is a word, and so ends a phrase. */
  private final String words;

  public Tokens(String text) {
    StringBuilder output = new StringBuilder(2 * text.length()).append(' ');
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      if (character == '"') {
        endWord(output).append("\" ");
      } else if (Character.getType(character) == Character.NON_SPACING_MARK) {
        output.append(character);
      } else if (!Character.isLetterOrDigit(character)) {
        endWord(output);
      } else if (isUnspaced(character)) {
        endWord(output).append(character);
      } else {
        output.append(Character.toLowerCase(character));
      }
    }
    words = endWord(output).toString();
  }

  /** Returns the words, separated by single spaces. */
  public String formatWords() {
    return words.strip();
  }

  /** Returns whether the words of {@code term} are adjacent and in order in one string value. */
  public boolean containsPhrase(String term) {
    return words.contains(new Tokens(term).words);
  }

  private static StringBuilder endWord(StringBuilder output) {
    return output.charAt(output.length() - 1) == ' ' ? output : output.append(' ');
  }

  private static boolean isUnspaced(char letter) {
    return letter > Byte.MAX_VALUE
        && switch (UnicodeScript.of(letter)) {
          case HAN, HIRAGANA, KATAKANA, THAI -> true;
          default -> false;
        };
  }
}
