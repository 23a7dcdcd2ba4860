package io.purgedb.index.analysis;

import com.ibm.icu.text.Normalizer2;
import java.io.IOException;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.util.Locale;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.ar.ArabicNormalizationFilter;
import org.apache.lucene.analysis.core.DecimalDigitFilter;
import org.apache.lucene.analysis.core.KeywordTokenizer;
import org.apache.lucene.analysis.fa.PersianNormalizationFilter;
import org.apache.lucene.analysis.miscellaneous.ASCIIFoldingFilter;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.jspecify.annotations.Nullable;

/**
 * Folds the characters of case-folded words. It removes the accents of Latin and Greek letters and
 * the vowel marks of Arabic and Hebrew, and applies Lucene's filters for Latin letters, Arabic and
 * Persian variants, and digits. The marks of other scripts distinguish letters, and stay.
 */
final class AccentFolder {
  /** The result for each character of the first plane. Threads write equal values. */
  private static final @Nullable String[] CACHE = new String[0x10000];

  private AccentFolder() {}

  static String foldWord(String word) {
    StringBuilder folded = new StringBuilder(word.length());
    for (int index = 0; index < word.length(); ) {
      int codePoint = word.codePointAt(index);
      index += Character.charCount(codePoint);
      if (codePoint < CACHE.length) {
        String replacement = CACHE[codePoint];
        if (replacement == null) {
          replacement = foldCharacter(codePoint);
          CACHE[codePoint] = replacement;
        }
        folded.append(replacement);
      } else if (Character.isDigit(codePoint)) {
        folded.append(applyFilters(Character.toString(codePoint)));
      } else {
        folded.appendCodePoint(codePoint);
      }
    }
    return folded.isEmpty() ? word : folded.toString();
  }

  private static String foldCharacter(int codePoint) {
    if (Character.getType(codePoint) == Character.NON_SPACING_MARK && codePoint < 0x700) {
      return "";
    }
    Character.UnicodeScript script = Character.UnicodeScript.of(codePoint);
    String parts =
        script == Character.UnicodeScript.LATIN || script == Character.UnicodeScript.GREEK
            ? Normalizer2.getNFDInstance().getDecomposition(codePoint)
            : null;
    String base = parts == null ? Character.toString(codePoint) : parts.substring(0, 1);
    if (base.equals("ё")) {
      return "е";
    }
    String folded = applyFilters(base);
    if (folded.equals(base) && script == Character.UnicodeScript.LATIN) {
      // The table has some letters only as capitals.
      folded = applyFilters(base.toUpperCase(Locale.ROOT));
    }
    return script == Character.UnicodeScript.LATIN ? folded.toLowerCase(Locale.ROOT) : folded;
  }

  private static String applyFilters(String character) {
    KeywordTokenizer source = new KeywordTokenizer();
    source.setReader(new StringReader(character));
    try (TokenStream tokens =
        new PersianNormalizationFilter(
            new ArabicNormalizationFilter(
                new DecimalDigitFilter(new ASCIIFoldingFilter(source))))) {
      tokens.reset();
      tokens.incrementToken();
      return tokens.getAttribute(CharTermAttribute.class).toString();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
