package io.purgedb.index.analysis;

import com.ibm.icu.text.Normalizer2;
import java.util.Arrays;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Removes the accents of Latin and Greek letters, and the vowel marks of Arabic and Hebrew, from
 * case-folded words. The marks of other scripts distinguish letters, and stay.
 */
final class AccentFolder {
  /** The letters that Unicode does not decompose, or whose other forms are spelling variants. */
  private static final Map<Character, String> REPLACEMENTS =
      Arrays.stream("æae œoe øo łl đd ðd þth ħh ŧt ŋn ёе أا إا آا".split(" "))
          .collect(Collectors.toMap(pair -> pair.charAt(0), pair -> pair.substring(1)));

  /** No character from this one on changes. Threads write equal values. */
  private static final @Nullable String[] CACHE = new String[0x2000];

  private AccentFolder() {}

  static String foldWord(String word) {
    StringBuilder folded = new StringBuilder(word.length());
    for (int index = 0; index < word.length(); index++) {
      char character = word.charAt(index);
      if (character >= CACHE.length) {
        folded.append(character);
        continue;
      }
      String replacement = CACHE[character];
      if (replacement == null) {
        replacement = foldCharacter(character);
        CACHE[character] = replacement;
      }
      folded.append(replacement);
    }
    return folded.isEmpty() ? word : folded.toString();
  }

  private static String foldCharacter(char character) {
    if (Character.getType(character) == Character.NON_SPACING_MARK && character < 0x700) {
      return "";
    }
    Character.UnicodeScript script = Character.UnicodeScript.of(character);
    String parts =
        script == Character.UnicodeScript.LATIN || script == Character.UnicodeScript.GREEK
            ? Normalizer2.getNFDInstance().getDecomposition(character)
            : null;
    char base = parts == null ? character : parts.charAt(0);
    return REPLACEMENTS.getOrDefault(base, String.valueOf(base));
  }
}
