package io.purgedb.index.analysis;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AccentFolderTest {
  @ParameterizedTest
  @CsvSource({
    "æœøłđðþħŧŋǿệ,aeoeolddthhtnoe",
    "ɗɓƙƴɛɔƒɲʉ,dbkyeofnu",
    "ёжик,ежик",
    "άγγελος,αγγελος",
    "أحمـد,احمد",
    "فاطمة,فاطمه",
    "کریم,كريم",
    "مصطفى,مصطفي",
    "۱٢३๔𐒥,12345",
    "バイ,バイ",
    "हिंदी,हिंदी"
  })
  void foldsVariantsAndKeepsDistinctLetters(String word, String expected) {
    assertThat(AccentFolder.foldWord(word)).isEqualTo(expected);
  }

  @Test
  void foldedLetterIsAWordThatFoldsToItself() {
    for (int codePoint = 0x80; codePoint < 0x10000; codePoint++) {
      if (CharacterClasses.getCharacterClass(codePoint) == codePoint) {
        String folded = AccentFolder.foldWord(Character.toString(codePoint));
        assertThat(folded).as("U+%X", codePoint).matches("[\\p{L}\\p{Nd}\\p{M}]+");
        assertThat(AccentFolder.foldWord(folded)).as("U+%X", codePoint).isEqualTo(folded);
      }
    }
  }
}
