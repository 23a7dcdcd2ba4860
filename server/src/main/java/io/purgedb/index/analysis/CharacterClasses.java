package io.purgedb.index.analysis;

import com.ibm.icu.lang.UCharacter;
import com.ibm.icu.lang.UCharacter.DecompositionType;
import com.ibm.icu.lang.UCharacter.LineBreak;
import com.ibm.icu.lang.UProperty;
import com.ibm.icu.text.Normalizer2;
import java.util.Arrays;

/**
 * The role of each character in {@link WordTokenizer}. A class is 0 for a separator, and otherwise
 * the folded code point and flags.
 */
final class CharacterClasses {
  static final int CODE_POINT_MASK = 0x1FFFFF;
  static final int NEEDS_NORMALIZATION = 1 << 21;

  /** A letter of a script without spaces. */
  static final int IS_WHOLE_WORD = 1 << 22;

  static final int IS_NON_STARTER = 1 << 23;
  static final int IS_MARK = 1 << 24;
  static final int IS_IGNORABLE = 1 << 25;

  /** A compatibility form, which stands for the result of {@link #decomposeCharacter}. */
  static final int IS_REPLACED = 1 << 26;

  /** A compatibility form that is a symbol, or stands for more than a part of one word. */
  static final int ENDS_WORD = 1 << 27;

  /** A superscript, fraction or enclosed number, which is no part of the word before it. */
  static final int STARTS_WORD = 1 << 28;

  private static final int QUICK_CHECK_YES = 1;

  /** The complement of each computed class in the first plane. Threads write equal values. */
  private static final int[] CACHE = new int[0x10000];

  private CharacterClasses() {}

  static int getCharacterClass(int codePoint) {
    if (codePoint >= CACHE.length) {
      return classifyCharacter(codePoint);
    }
    int complement = CACHE[codePoint];
    if (complement == 0) {
      complement = ~classifyCharacter(codePoint);
      CACHE[codePoint] = complement;
    }
    return ~complement;
  }

  static String decomposeCharacter(int codePoint) {
    return Normalizer2.getNFKDInstance().getDecomposition(codePoint);
  }

  private static int classifyCharacter(int codePoint) {
    if (UCharacter.hasBinaryProperty(codePoint, UProperty.DEFAULT_IGNORABLE_CODE_POINT)) {
      return IS_IGNORABLE;
    }
    if (!isNormalized(codePoint, UProperty.NFKD_QUICK_CHECK)
        && !decomposeCharacter(codePoint)
            .equals(Normalizer2.getNFDInstance().getDecomposition(codePoint))) {
      return classifyCompatibilityForm(codePoint);
    }
    int characterClass = classifyCategory(codePoint);
    if (characterClass == 0) {
      return 0;
    }
    return characterClass
        | (isNormalized(codePoint, UProperty.NFC_QUICK_CHECK) ? 0 : NEEDS_NORMALIZATION)
        | (Normalizer2.getNFDInstance().hasBoundaryBefore(codePoint) ? 0 : IS_NON_STARTER);
  }

  private static boolean isNormalized(int codePoint, int quickCheckProperty) {
    return UCharacter.getIntPropertyValue(codePoint, quickCheckProperty) == QUICK_CHECK_YES;
  }

  private static int classifyCompatibilityForm(int codePoint) {
    int[] parts =
        decomposeCharacter(codePoint)
            .codePoints()
            .map(CharacterClasses::getCharacterClass)
            .toArray();
    if (parts[0] == 0
        && Arrays.stream(parts).allMatch(part -> part == 0 || (part & IS_NON_STARTER) != 0)) {
      return 0;
    }
    int characterClass =
        codePoint | (parts[0] & ~CODE_POINT_MASK) | NEEDS_NORMALIZATION | IS_REPLACED;
    int type = UCharacter.getIntPropertyValue(codePoint, UProperty.DECOMPOSITION_TYPE);
    int category = Character.getType(codePoint);
    if ((type == DecompositionType.SUPER && !Character.isLetter(codePoint))
        || (category == Character.OTHER_NUMBER && type != DecompositionType.SUB)) {
      return characterClass | STARTS_WORD | ENDS_WORD;
    }
    boolean isSymbol = category == Character.OTHER_SYMBOL || category == Character.CURRENCY_SYMBOL;
    boolean hasBoundary =
        Arrays.stream(parts).anyMatch(part -> part == 0 || (part & IS_WHOLE_WORD) != 0);
    return parts.length > 1 && (isSymbol || hasBoundary)
        ? characterClass | ENDS_WORD
        : characterClass;
  }

  private static int classifyCategory(int codePoint) {
    int category = Character.getType(codePoint);
    if (category == Character.NON_SPACING_MARK || category == Character.COMBINING_SPACING_MARK) {
      return codePoint | IS_MARK;
    }
    if (Character.isIdeographic(codePoint)
        || (Character.isLetter(codePoint) && isWrittenWithoutSpaces(codePoint))) {
      return codePoint | IS_WHOLE_WORD;
    }
    return Character.isLetterOrDigit(codePoint) || codePoint == '_'
        ? Character.toLowerCase(Character.toUpperCase(codePoint))
        : 0;
  }

  /** Unicode's line breaking permits a break between such letters, except for Buginese. */
  private static boolean isWrittenWithoutSpaces(int letter) {
    return switch (UCharacter.getIntPropertyValue(letter, UProperty.LINE_BREAK)) {
      case LineBreak.COMPLEX_CONTEXT,
          LineBreak.IDEOGRAPHIC,
          LineBreak.CONDITIONAL_JAPANESE_STARTER,
          LineBreak.NONSTARTER,
          LineBreak.AKSARA,
          LineBreak.AKSARA_PREBASE,
          LineBreak.AKSARA_START ->
          true;
      default -> Character.UnicodeScript.of(letter) == Character.UnicodeScript.BUGINESE;
    };
  }
}
