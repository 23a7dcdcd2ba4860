package io.purgedb.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.selector.JsonTrees;
import org.junit.jupiter.api.Test;

class ImportLineTest {
  private static final String STORED =
      "'_attachments':{'x':{'content_type':'a/b','revpos':1,'digest':'md5-1','data':'QUJD'}}";

  @Test
  void stubEqualsTheStoredAttachmentThatItDescribes() {
    assertThat(matchesStub("x", ",'digest':'md5-1','content_type':'a/b','length':3")).isTrue();
    assertThat(matchesStub("x", "")).isTrue();

    assertThat(matchesStub("x", ",'digest':'md5-2'")).isFalse();
    assertThat(matchesStub("x", ",'digest':'md5-1','content_type':'c/d'")).isFalse();
    assertThat(matchesStub("y", ",'digest':'md5-1'")).isFalse();
    assertThat(hasEqualContent("'_attachments':{'x':{'stub':true}}", "'_attachments':{}"))
        .isFalse();
  }

  @Test
  void defaultValuesOfMetadataAreNoContent() {
    assertThat(hasEqualContent("'a':1,'_attachments':{},'_deleted':false", "'a':1")).isTrue();

    assertThat(hasEqualContent("'a':1,'_deleted':true", "'a':1")).isFalse();
    assertThat(hasEqualContent("'_attachments':{}", STORED)).isFalse();
  }

  private static boolean matchesStub(String name, String members) {
    return hasEqualContent(
        "'_attachments':{'%s':{'stub':true%s}}".formatted(name, members), STORED);
  }

  private static boolean hasEqualContent(String lineMembers, String storedMembers) {
    return ImportLine.parseLine(1, encodeDocument(lineMembers))
        .hasContentOf(JsonTrees.parseWithRawNumbers(encodeDocument(storedMembers)));
  }

  private static byte[] encodeDocument(String members) {
    return ("{'_id':'a'," + members + "}").replace('\'', '"').getBytes(UTF_8);
  }
}
