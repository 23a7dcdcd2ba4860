package io.purgedb.model;

import static io.purgedb.model.Documents.ABSENT;
import static io.purgedb.model.Documents.ID;
import static io.purgedb.model.Documents.REVS_LIMIT;
import static io.purgedb.model.Documents.applyEdits;
import static io.purgedb.model.Documents.createPurge;
import static io.purgedb.model.Documents.createReplicate;
import static io.purgedb.model.Documents.createRevision;
import static io.purgedb.model.Documents.createUpdate;
import static io.purgedb.model.Documents.getWinningRevision;
import static io.purgedb.model.ExternalLeafStatus.PURGED;
import static io.purgedb.model.ExternalLeafStatus.REFUSED;
import static io.purgedb.model.ExternalLeafStatus.VALID;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class ExternalLeafStatusTest {
  private final Revision root = createRevision(1, 1);
  private final Revision purgedLeaf = createRevision(2, 2);
  private final Revision validLeaf = createRevision(2, 3);

  @Test
  void siblingOfAPurgedLeafIsNotPurgedAfterARestoreDiscardedIt() {
    Document entry =
        applyEdits(
                ABSENT,
                createReplicate(purgedLeaf, root),
                createReplicate(validLeaf, root),
                createPurge(purgedLeaf))
            .toRegistryEntry();

    assertThat(classifyPath(entry, validLeaf, root)).isEqualTo(REFUSED);
    assertThat(classifyPath(entry, root)).isEqualTo(REFUSED);
    assertThat(classifyPath(entry, purgedLeaf, root)).isEqualTo(PURGED);
    assertThat(classifyPath(entry, createRevision(3, 4), purgedLeaf, root)).isEqualTo(PURGED);
  }

  @Test
  void ancestorOfAPurgedLeafIsPurgedUnlessARemainingLeafSharesIt() {
    Revision tip = createRevision(3, 4);
    Document document =
        applyEdits(
            ABSENT,
            createReplicate(tip, purgedLeaf, root),
            createReplicate(validLeaf, root),
            createPurge(tip));

    assertThat(classifyPath(document, purgedLeaf, root)).isEqualTo(PURGED);
    assertThat(classifyPath(document, root)).isEqualTo(VALID);
  }

  @Test
  void purgeOfAnUnknownIdDoesNotIncludeALaterDocument() {
    Document recreated =
        applyEdits(ABSENT.applyCovers(Covers.createClosed(0, 0)), createUpdate(null, 1));

    assertThat(classifyPath(recreated.toRegistryEntry(), getWinningRevision(recreated)))
        .isEqualTo(REFUSED);
  }

  @Test
  void legacyPurgeIncludesACompleteHistoryThatTheNewTreeLacks() {
    Covers legacyCovers = new Covers(Covers.toPosition(0, Integer.MAX_VALUE), List.of());
    Document recreated = applyEdits(ABSENT.applyCovers(legacyCovers), createUpdate(null, 1));

    assertThat(classifyPath(recreated, purgedLeaf, root)).isEqualTo(PURGED);
    assertThat(classifyPath(recreated, purgedLeaf)).isEqualTo(REFUSED);
    assertThat(classifyPath(recreated, getWinningRevision(recreated))).isEqualTo(VALID);
  }

  @Test
  void namedRevisionIsPurgedAlthoughItsDescendantRemains() {
    Document document = applyEdits(ABSENT, createReplicate(validLeaf, root), createPurge(root));

    assertThat(classifyPath(document, root)).isEqualTo(PURGED);
    assertThat(classifyPath(document, validLeaf, root)).isEqualTo(VALID);
  }

  private static ExternalLeafStatus classifyPath(Document document, Revision... path) {
    Edit.Replicate leaf = new Edit.Replicate(ID, List.of(path), Documents.createContent(0));
    return ExternalLeafStatus.classifyLeaf(document, leaf, REVS_LIMIT);
  }
}
