package io.purgedb.model;

import static io.purgedb.model.Documents.ABSENT;
import static io.purgedb.model.Documents.ID;
import static io.purgedb.model.Documents.REVS_LIMIT;
import static io.purgedb.model.Documents.applyEdits;
import static io.purgedb.model.Documents.applyMutation;
import static io.purgedb.model.Documents.createPurge;
import static io.purgedb.model.Documents.createReplicate;
import static io.purgedb.model.Documents.createRevision;
import static io.purgedb.model.Documents.createUpdate;
import static io.purgedb.model.Documents.encodeDocument;
import static io.purgedb.model.Documents.getLeafRevisions;
import static io.purgedb.model.Documents.getWinningRevision;
import static io.purgedb.model.EditRulesTest.assertRefused;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.purgedb.shard.StateScan;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class PurgeRulesTest {
  private final Document created = applyEdits(ABSENT, createUpdate(null, 1));
  private final Revision root = getWinningRevision(created);
  private final Document updated = applyEdits(created, createUpdate(root, 2));
  private final Revision tip = getWinningRevision(updated);
  private final Document withChild = applyEdits(updated, createUpdate(tip, 3));
  private final Revision sibling = createRevision(2, 7);
  private final Document conflicted = applyEdits(updated, createReplicate(sibling, root));

  @Test
  void refusesOnlyANewBranchDirectlyFromANamedRevision() {
    Document document = applyEdits(withChild, createPurge(tip));
    Revision child = getWinningRevision(document);
    Revision grandchild = createRevision(4, 1);

    assertRefused(document, createReplicate(createRevision(3, 1), tip, root), 403);
    assertRefused(document, createReplicate(grandchild, createRevision(3, 1), tip), 403);
    assertThat(
            getLeafRevisions(
                applyEdits(
                    document,
                    createReplicate(sibling, root),
                    createReplicate(grandchild, child, tip, root))))
        .containsExactly(grandchild, sibling);
  }

  @Test
  void newRootOutranksEveryPurgedRevision() {
    Document forked = applyEdits(withChild, createReplicate(sibling, root));
    Edit purgeChild = createPurge(getWinningRevision(withChild));
    Edit purgeAll = new Edit.PurgeAll(ID);
    for (Document purged :
        List.of(
            applyEdits(withChild, purgeChild),
            applyMutation(withChild, purgeChild, REVS_LIMIT),
            applyEdits(withChild, purgeAll, purgeAll),
            applyEdits(forked, purgeChild, createPurge(sibling)),
            applyEdits(forked, purgeChild, purgeAll),
            applyEdits(withChild, createPurge(createRevision(900, 1)), purgeChild),
            withChild.applyCovers(new Covers(3, List.of())),
            applyEdits(withChild.applyCovers(new Covers(3, List.of())), purgeAll))) {
      Document recreated = applyEdits(purged, createUpdate(null, 1));
      assertThat(getWinningRevision(recreated).generation()).isEqualTo(4);
      assertThat(
              EditRules.findStoredRevision(
                  recreated, createUpdate(null, 1), purged.computeRemovalDigest()))
          .isEqualTo(getWinningRevision(recreated));
    }
  }

  @Test
  void newRootHasAValidGenerationAfterAPurgeOfTheHighestOne() {
    Revision highest = createRevision(Revision.MAX_GENERATION, 1);
    Revision newRoot =
        getWinningRevision(
            applyEdits(
                ABSENT, createReplicate(highest), createPurge(highest), createUpdate(null, 1)));
    assertThat(Revision.parse(newRoot.toString())).isEqualTo(newRoot);
  }

  @Test
  void localDocumentStartsAtGenerationOneAfterAPurge() {
    byte[] id = "_local/checkpoint".getBytes(UTF_8);
    Edit create = new Edit.Update(id, null, Documents.createContent(1));
    Document recreated = applyEdits(ABSENT, create, new Edit.PurgeAll(id), create);
    assertThat(getWinningRevision(recreated).generation()).isEqualTo(1);
  }

  @Test
  void registryEntryHoldsNoRevisionId() {
    Document entry = applyEdits(conflicted, createPurge(tip)).toRegistryEntry();
    Document legacyEntry =
        ABSENT.applyCovers(new Covers(0, List.of(root, tip)).hashLegacyRevisions(ABSENT.id()));
    for (Document each : List.of(entry, legacyEntry)) {
      assertThat(HexFormat.of().formatHex(encodeDocument(each)))
          .doesNotContain(root.formatHash(), tip.formatHash());
      assertThat(getLeafRevisions(conflicted.merge(each))).containsExactly(sibling);
      assertThat(created.merge(each).leaves()).isEmpty();
    }
    assertThat(entry.covers().coversExactly("other".getBytes(UTF_8), tip)).isFalse();
  }

  @ParameterizedTest
  @EnumSource(names = {"ERASURE_RECORDS", "DEVICES"})
  void scanOfErasureRecordsExportsNoCoverOfADocument(StateScan.Scope scope) {
    Document stored = conflicted.applyCovers(new Covers(0, List.of(root, tip)));

    assertThat(StateScan.projectStates(List.of(stored), scope)).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(
      mode = EnumSource.Mode.EXCLUDE,
      names = {"ERASURE_RECORDS", "DEVICES", "LEAF_MARKERS"})
  void exportedLegacyCoverConfirmsARevisionOnlyWithItsDocumentId(StateScan.Scope scope) {
    Document stored = conflicted.applyCovers(new Covers(0, List.of(root, tip)));

    Document exported = StateScan.projectStates(List.of(stored), scope).getFirst();

    assertThat(HexFormat.of().formatHex(encodeDocument(exported))).doesNotContain(tip.formatHash());
    assertThat(exported.covers().coversExactly("other".getBytes(UTF_8), tip)).isFalse();
    Document restored = conflicted.merge(exported);
    assertThat(getLeafRevisions(restored)).containsExactly(sibling);
    assertRefused(restored, createReplicate(tip, root), 403);
    assertThat(applyEdits(restored, createReplicate(createRevision(2, 8), root)).leaves())
        .hasSize(2);
  }

  @Test
  void watermarkDropsOnlyExactCoversOfAClosedEpoch() {
    Revision unknown = createRevision(4, 1);
    Revision legacy = createRevision(4, 2);
    Document partlyPurged =
        applyEdits(conflicted, createPurge(tip, unknown))
            .applyCovers(new Covers(0, List.of(legacy)));
    Document recreated =
        applyEdits(partlyPurged, createPurge(sibling), createUpdate(null, 1)).merge(partlyPurged);

    assertThat(recreated.covers().getExactCount()).isEqualTo(2);
    assertRefused(recreated, createReplicate(unknown, getWinningRevision(recreated)), 403);
    assertRefused(recreated, createReplicate(legacy, getWinningRevision(recreated)), 403);
  }

  @Test
  void repeatedPurgeOfAClosedEpochAddsNoCover() {
    assertThat(
            EditRules.evaluate(applyEdits(updated, createPurge(tip)), createPurge(tip), REVS_LIMIT))
        .isEqualTo(new Verdict.Unchanged(new EditResult(List.of(), List.of())));
  }

  @Test
  void limitsUnknownRevisionsButNeverAPurgeOfStoredOnes() {
    Edit unknownPurge =
        createPurge(
            IntStream.range(0, PurgeRules.MAX_UNKNOWN_REVISION_COUNT)
                .mapToObj(index -> createRevision(9, index))
                .toArray(Revision[]::new));
    Document document = applyEdits(updated, unknownPurge);

    assertRefused(document, createPurge(createRevision(9, -1)), 413);
    assertThat(EditRules.evaluate(document, unknownPurge, REVS_LIMIT))
        .isInstanceOf(Verdict.Unchanged.class);
    assertThat(applyEdits(document, createPurge(tip)).leaves()).isEmpty();
    assertThat(applyEdits(document, new Edit.PurgeAll(ID)).leaves()).isEmpty();
  }

  @Test
  void legacyWatermarkIsNeverWidened() {
    Document purged = updated.applyCovers(new Covers(2, List.of()));
    Document otherBranch = applyEdits(conflicted, createUpdate(sibling, 3));

    assertThat(getLeafRevisions(purged.merge(withChild))).isEqualTo(getLeafRevisions(withChild));
    assertThat(getLeafRevisions(applyEdits(purged, createPurge(tip)).merge(otherBranch)))
        .containsExactly(getWinningRevision(otherBranch));
  }

  @Test
  void legacyCoverCountsAsUnnamed() {
    Document document = updated.applyCovers(new Covers(0, List.of(root)));
    assertThat(applyEdits(document, createReplicate(sibling, root)).leaves()).hasSize(2);
    assertRefused(applyEdits(document, createPurge(root)), createReplicate(sibling, root), 403);
  }

  @Test
  void purgeOfAnUnknownRevisionCoversItsUnsavedDescendants() {
    assertThat(applyEdits(ABSENT, createPurge(root)).merge(withChild).leaves()).isEmpty();
  }

  @Test
  void purgeOfABranchCoversItsUnsavedChildAlthoughTheRemainingLeafIsStemmed() {
    Document stemmed = Documents.updateWinner(applyEdits(conflicted, createUpdate(tip, 3)), 50, 1);
    Document truncated = applyEdits(conflicted, createReplicate(createRevision(9, 1)));

    for (Document document : List.of(stemmed, truncated)) {
      Document withUnsavedChild = applyEdits(document, createUpdate(sibling, 4));
      Document firstPhase = applyMutation(document, createPurge(sibling), REVS_LIMIT);

      for (Document state : List.of(document, firstPhase)) {
        Document purged = applyEdits(state, createPurge(sibling));
        assertThat(getLeafRevisions(purged.merge(withUnsavedChild)))
            .isEqualTo(getLeafRevisions(purged));
        assertThat(purged.computeRemovalDigest()).isEqualTo(firstPhase.computeRemovalDigest());
        assertThat(EditRules.evaluate(purged, createPurge(sibling), REVS_LIMIT))
            .isInstanceOf(Verdict.Unchanged.class);
      }
    }
  }

  @Test
  void purgeOfAStemmedAncestorSparesEveryRevisionInTheHistoryOfItsDescendant() {
    int updateCount = 50;
    Document stemmed = Documents.updateWinner(updated, updateCount, 1);
    Document purged = applyEdits(stemmed, createPurge(root));

    for (int distance = 0; distance <= stemmed.getWinner().getAncestorCount(); distance++) {
      // A backup or another copy holds this revision with a history that includes the root.
      Document unstemmed = Documents.updateWinner(updated, updateCount - distance, REVS_LIMIT);

      assertThat(getLeafRevisions(unstemmed.applyCovers(purged.covers())))
          .containsExactly(stemmed.getWinner().getAncestor(distance));
      assertThat(getLeafRevisions(purged.merge(unstemmed))).isEqualTo(getLeafRevisions(stemmed));
    }
  }

  @Test
  void secondPhaseDoesNotInvalidateAForwardedCreate() {
    for (Document document : List.of(updated, conflicted)) {
      assertThat(applyMutation(document, createPurge(tip), REVS_LIMIT).computeRemovalDigest())
          .isEqualTo(applyEdits(document, createPurge(tip)).computeRemovalDigest())
          .isNotEqualTo(document.computeRemovalDigest());
    }
  }

  @Test
  void readsAndSkipsEveryFormOfCovers() {
    ByteBuf formatTwo =
        Unpooled.wrappedBuffer(HexFormat.of().parseHex("01ffffffff0700" + "030200"));
    assertThat(DocumentCodec.readCovers(formatTwo))
        .isEqualTo(LegacyCovers.upgradeCovers(Covers.createClosed(1, 0)));
    assertThat(DocumentCodec.readCovers(formatTwo).watermark()).isEqualTo(Covers.toPosition(3, 2));

    Covers legacy = new Covers(Covers.toPosition(0, 1), List.of(sibling));
    Covers firstPhase = applyMutation(updated, createPurge(tip), REVS_LIMIT).covers();
    for (Covers covers :
        List.of(
            Covers.NONE,
            legacy,
            legacy.hashLegacyRevisions(ABSENT.id()),
            legacy.merge(firstPhase),
            firstPhase.closePendingEpochs())) {
      ByteBuf buffer = Unpooled.buffer();
      DocumentCodec.writeCovers(buffer, covers);
      assertThat(DocumentCodec.readCovers(buffer.duplicate())).isEqualTo(covers);
      DocumentCodec.skipCovers(buffer);
      assertThat(buffer.isReadable()).isFalse();
    }
  }
}
