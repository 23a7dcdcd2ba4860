package io.purgedb.model;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.Base64;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;

/** Reads states that release 0.4.0 encoded, and compares the results that it computed for them. */
class FormatFourStatesTest {
  private static final int REVS_LIMIT = 4;

  /** {@code encoded} is a keyed document, and a list of histories with whether each is refused. */
  @ParameterizedTest(name = "{0}")
  @CsvFileSource(resources = "states-0.4.0.csv", maxCharsPerColumn = -1)
  void stateRetainsItsDigestAndVerdicts(
      String name, long digest, boolean blocksEdits, String encoded) {
    ByteBuf buffer = Unpooled.wrappedBuffer(Base64.getDecoder().decode(encoded));
    Document document = DocumentCodec.readKeyedDocument(buffer);

    assertThat(document.computeDigest()).isEqualTo(digest);
    assertThat(Documents.recodeDocument(document).computeDigest()).isEqualTo(digest);
    assertThat(document.merge(Documents.recodeDocument(document)).computeDigest())
        .isEqualTo(digest);
    assertThat(UnresolvedPurges.blocksEdit(document, Documents.createUpdate(null, 0)))
        .isEqualTo(blocksEdits);
    for (int count = Encoding.readVarInt(buffer); count > 0; count--) {
      Edit.Replicate push =
          new Edit.Replicate(
              Documents.ID, DocumentCodec.readRevisions(buffer), Documents.createContent(0));
      // 0.4.0 admitted this child of the remaining leaf, which was G1.
      boolean mayBeStemmedAncestor =
          name.equals("purged stemmed branch")
              && push.path().getFirst().equals(new Revision(4, 0, 0x1b));
      assertThat(EditRules.evaluate(document, push, REVS_LIMIT) instanceof Verdict.Refused)
          .as("%s refuses %s", name, push.path().getFirst())
          .isEqualTo(buffer.readBoolean() || mayBeStemmedAncestor);
    }
  }
}
