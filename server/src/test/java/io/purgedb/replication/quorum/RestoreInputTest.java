package io.purgedb.replication.quorum;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.model.Content;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Edit;
import io.purgedb.model.EditRules;
import io.purgedb.model.Verdict;
import io.purgedb.rule.HoldScope;
import io.purgedb.rule.HoldSet;
import io.purgedb.rule.LegalHold;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A promoted database changes between the computation of a handed-over state and its merge. */
final class RestoreInputTest {
  private static final byte[] HASH_KEY = new byte[16];
  private static final byte[] ID = "a".getBytes(UTF_8);
  private static final Document ABSENT = Document.createAbsent(DocumentKey.compute(HASH_KEY, ID));
  private static final Document CREATED =
      applyEdit(
          ABSENT, new Edit.Update(ID, null, new Content(false, "{}".getBytes(UTF_8), new byte[0])));
  private static final Document PURGED = applyEdit(CREATED, new Edit.PurgeAll(ID));

  @Test
  void purgeIsOutdatedAfterTheCreationOfItsDocument() {
    assertThat(new RestoreInput(PURGED, ABSENT, false).isOutdated(CREATED, HoldSet.NONE)).isTrue();
    assertThat(new RestoreInput(PURGED, CREATED, false).isOutdated(CREATED, HoldSet.NONE))
        .isFalse();
  }

  @Test
  void purgeIsOutdatedAfterALegalHold() {
    HoldScope scope = HoldScope.createForIds(HASH_KEY, List.of("a"));
    HoldSet holds =
        new HoldSet(HASH_KEY, 1, List.of(new LegalHold("case", "", "", "", false, 1, scope)));

    assertThat(new RestoreInput(PURGED, CREATED, false).isOutdated(CREATED, holds)).isTrue();
    assertThat(new RestoreInput(PURGED, CREATED, true).isOutdated(CREATED, holds)).isFalse();
  }

  private static Document applyEdit(Document document, Edit edit) {
    return ((Verdict.Admitted) EditRules.evaluate(document, edit, 1000))
        .mutation()
        .applyTo(document);
  }
}
