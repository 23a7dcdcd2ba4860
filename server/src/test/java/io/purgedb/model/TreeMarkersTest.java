package io.purgedb.model;

import static io.purgedb.model.Documents.ABSENT;
import static io.purgedb.model.Documents.ID;
import static io.purgedb.model.Documents.applyEdits;
import static io.purgedb.model.Documents.createUpdate;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class TreeMarkersTest {
  private static final Edit PURGE = new Edit.PurgeAll(ID);
  private static final Edit CREATION =
      new Edit.Update(
          ID,
          null,
          createUpdate(null, 1).content(),
          null,
          TreeMarkers.hashCreationToken(ID, "token"));

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void purgeOfAnEditedCreationRecordsOnlyItsToken(boolean namesRevision) {
    Document edited = Documents.updateWinner(applyThroughMessages(ABSENT, CREATION, true), 200, 5);
    assertThat(TreeMarkers.isCreationPurged(edited.covers(), ID, "token")).isFalse();

    Covers covers =
        applyEdits(
                edited,
                namesRevision ? Documents.createPurge(edited.getWinner().revision()) : PURGE)
            .covers();

    assertThat(TreeMarkers.isCreationPurged(covers, ID, "token")).isTrue();
    assertThat(TreeMarkers.isCreationPurged(covers, ID, "other")).isFalse();
  }

  @Test
  void onlyLevel7MarksATreeAndOnlyOnceItIsStemmed() {
    Document atLevel6 = ABSENT;
    Document atLevel7 = ABSENT;
    for (int value = 0; value < 40; value++) {
      Edit edit = createUpdate(Documents.getWinningRevision(atLevel6), value);
      atLevel6 = applyThroughMessages(atLevel6, edit, false);
      atLevel7 = applyThroughMessages(atLevel7, edit, true);

      assertThat(atLevel6.getWinner().lineage().rootHash()).isZero();
      assertThat(atLevel7.computeDigest() != atLevel6.computeDigest())
          .isEqualTo(atLevel7.getWinner().getOldestGeneration() > 1);
    }
    assertThat(atLevel7.getWinner().getOldestGeneration()).isGreaterThan(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repeatedPurgesOfAnIdRecordAtMostOneRoot(boolean hasLevel7) {
    Document document = ABSENT;
    for (int value = 0; value < 10; value++) {
      document = applyThroughMessages(document, createUpdate(null, value), hasLevel7);
      document = applyThroughMessages(document, PURGE, hasLevel7);
    }

    assertThat(document.covers().timelines().removedLives()).hasSize(hasLevel7 ? 1 : 0);
  }

  private static Document applyThroughMessages(Document document, Edit edit, boolean hasLevel7) {
    ByteBuf buffer = Unpooled.buffer();
    EditCodec.writeEdit(buffer, edit);
    Verdict verdict = EditRules.evaluate(document, EditCodec.readEdit(buffer), 5, hasLevel7);
    EditCodec.writeMutation(buffer, ((Verdict.Admitted) verdict).mutation());
    return EditCodec.readMutation(buffer).applyTo(document);
  }
}
