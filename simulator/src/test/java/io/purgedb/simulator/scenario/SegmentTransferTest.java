package io.purgedb.simulator.scenario;

import static io.purgedb.simulator.scenario.IndexPairFixture.ERASURE_DEADLINE;
import static io.purgedb.simulator.scenario.IndexPairFixture.OTHER_SHARD;
import static io.purgedb.simulator.scenario.IndexPairFixture.SHARD;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.cluster.IndexDefinition;
import io.purgedb.index.feed.SegmentProtocol;
import io.purgedb.index.view.ViewDefinition;
import io.purgedb.script.Script;
import io.purgedb.simulator.cluster.Messages;
import io.purgedb.simulator.scenario.IndexPairFixture.Peer;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** An imported segment gives the same index as a batch of the copy's own documents. */
class SegmentTransferTest {
  private static final String ID = "visit";

  /** It sorts first and shares no prefix, so a segment's first chunk holds it in one piece. */
  private static final String OLD_WORD = "aqzold";

  private static final String NEW_WORD = "bqznew";
  private static final String LAST_WORD = "zqzlast";
  private static final long VIEW_INDEX = 9;
  private static final int OTHER_COUNT = 31;

  private IndexPairFixture fixture;
  private Peer source;
  private Peer target;

  @SeededTest
  void targetIndexesNoDocumentThatTheSourceHasIndexed(long seed) {
    startWithDocuments(seed);

    receiveAllDocuments();
    target.isReceivingRecords = false;
    fixture.runForSeconds(2);

    // The JSON index excludes every document, and has no segment to send.
    assertThat(target.indexes.getImportedDocumentCount()).isEqualTo(2 * (OTHER_COUNT + 1));
    assertThat(target.indexDisk.findFilesContaining(OLD_WORD)).hasSize(1);
    assertThat(target.searchIds(OLD_WORD)).containsExactly(ID);
    target.assertIndexesMatchDocuments();
    target.restartAfterPowerLoss();
    fixture.runForSeconds(2);
    target.assertIndexesMatchDocuments();
  }

  @SeededTest
  void sourceSendsNoTermOfADocumentThatTheTargetHasPurged(long seed) {
    startWithDocuments(seed);
    receiveAllDocuments();

    target.purgeDocument(ID);
    finishTransfer();

    assertOldWordWasNeverSent();
  }

  @SeededTest
  void sourceSendsNoTermOfAnIdThatTheTargetHasRecreated(long seed) {
    startWithDocuments(seed);
    receiveAllDocuments();

    target.purgeDocument(ID);
    target.writeText(ID, NEW_WORD);
    finishTransfer();

    assertOldWordWasNeverSent();
    assertThat(target.searchIds(NEW_WORD)).containsExactly(ID);
  }

  @SeededTest
  void sourceSendsNoSupersededTerm(long seed) {
    startWithDocuments(seed);
    source.writeText(ID, NEW_WORD);
    fixture.runForSeconds(2);

    receiveAllDocuments();
    finishTransfer();

    assertOldWordWasNeverSent();
    assertThat(target.searchIds(NEW_WORD)).containsExactly(ID);
  }

  @SeededTest
  void sourceSendsNoStateThatItHasYetToIndex(long seed) {
    startWithDocuments(seed);
    receiveAllDocuments();
    target.purgeDocument(ID);
    target.writeText(ID, NEW_WORD);
    holdCalls(SegmentProtocol.SELECT_DOCUMENTS.id());

    source.receiveDocument(target, ID);
    finishTransfer();

    assertOldWordWasNeverSent();
    assertThat(target.searchIds(NEW_WORD)).containsExactly(ID);
  }

  @SeededTest
  void changeDuringTheTransferReplacesTheImportedState(long seed) {
    startWithDocuments(seed);
    receiveAllDocuments();
    holdCalls(SegmentProtocol.READ_CHUNK.id());

    target.purgeDocument(ID);
    target.writeText(ID, NEW_WORD);
    finishTransfer();

    assertThat(target.searchIds(OLD_WORD)).isEmpty();
    assertThat(target.searchIds(NEW_WORD)).containsExactly(ID);
  }

  @SeededTest
  void purgeDuringTheTransferIsErasedByTheDeadline(long seed) {
    startWithDocuments(seed);
    // The first pass after a purge rewrites every segment with a removed document.
    target.writeText("earlier", "text");
    target.purgeDocument("earlier");
    fixture.scheduler.await(target.indexes.getErasure().compact(SHARD.databaseId()));
    receiveAllDocuments();
    holdCalls(SegmentProtocol.READ_CHUNK.id());

    target.purgeDocument(ID);
    finishTransfer();
    assertThat(target.searchIds(OLD_WORD)).isEmpty();
    assertThat(target.indexDisk.containsText(OLD_WORD)).isTrue();
    fixture.scheduler.runFor(ERASURE_DEADLINE);

    assertThat(target.indexDisk.containsText(OLD_WORD)).isFalse();
  }

  @SeededTest
  void erasurePassAwaitsThePartialSegmentOfADroppedCopy(long seed) {
    startWithPartialSegment(seed);

    target.shards = List.of(OTHER_SHARD);
    target.updateIndexes();
    fixture.scheduler.await(target.indexes.getErasure().compact(SHARD.databaseId()));

    assertThat(target.indexDisk.containsText(OLD_WORD)).isFalse();
  }

  @SeededTest
  void erasurePassesEndAlthoughTheTransferDoesNot(long seed) {
    startWithPartialSegment(seed);

    source.purgeDocument(ID);
    target.purgeDocument(ID);
    CompletableFuture<Void> passes =
        CompletableFuture.allOf(
            source.indexes.getErasure().compact(SHARD.databaseId()),
            target.indexes.getErasure().compact(SHARD.databaseId()));
    fixture.scheduler.runFor(ERASURE_DEADLINE.dividedBy(5));

    assertThat(passes).isCompleted();
    assertThat(source.indexDisk.containsText(OLD_WORD)).isFalse();
    assertThat(target.indexDisk.containsText(OLD_WORD)).isFalse();
    target.assertIndexesMatchDocuments();
  }

  @SeededTest
  void partialSegmentIsErasedAfterACrash(long seed) {
    startWithPartialSegment(seed);

    target.purgeDocument(ID);
    target.restartAfterPowerLoss();
    fixture.runForSeconds(2);

    assertThat(target.indexDisk.containsText(OLD_WORD)).isFalse();
    target.assertIndexesMatchDocuments();
  }

  @SeededTest
  void importReplacesTheStatesThatTheTargetHadIndexed(long seed) {
    startWithDocuments(seed);
    target.receiveDocument(source, ID);
    target.writeText("purged", OLD_WORD);
    fixture.runForSeconds(2);
    source.writeText(ID, NEW_WORD);
    fixture.runForSeconds(2);

    receiveAllDocuments();
    target.purgeDocument("purged");
    finishTransfer();
    assertThat(target.searchIds(OLD_WORD)).isEmpty();
    target.restartAfterPowerLoss();
    fixture.runForSeconds(2);

    assertThat(target.searchIds(OLD_WORD)).isEmpty();
    assertThat(target.searchIds(NEW_WORD)).containsExactly(ID);
  }

  @SeededTest
  void sourceWithAnotherTermVersionSendsNoSegment(long seed) {
    startCluster(seed);
    source.definitions = List.of();
    source.updateIndexes();
    source.definitions = IndexPairFixture.createDefinitions("text.0");
    source.updateIndexes();
    writeDocuments();

    receiveAllDocuments();
    target.isReceivingRecords = false;
    fixture.runForSeconds(2);

    assertThat(target.searchIds(OLD_WORD)).containsExactly(ID);
  }

  @SeededTest
  void targetTakesTheRowsOfAView(long seed) {
    startWithView(seed, "function (doc) { emit(doc.text, 1); emit(doc._id, 2); }");

    receiveAllDocuments();
    target.isReceivingRecords = false;
    fixture.runForSeconds(2);

    // Each document has an id and two rows.
    assertThat(target.indexes.getImportedDocumentCount()).isEqualTo(3 * (OTHER_COUNT + 1));
    target.assertIndexesMatchDocuments();
    target.purgeDocument(ID);
    fixture.scheduler.await(target.indexes.getErasure().compact(SHARD.databaseId()));
    assertThat(target.indexes.findStatus(target.getCopy(), VIEW_INDEX).documentCount())
        .isEqualTo(OTHER_COUNT);
    assertThat(target.indexDisk.containsText(ID)).isFalse();
  }

  @SeededTest
  void sourceSendsNoViewWhoseMapFunctionWasAborted(long seed) {
    startWithView(
        seed,
        "function (doc) { for (var n = doc._id == 'visit' ? 10001 : 1; n > 0; n--) emit(n, 1); }");

    receiveAllDocuments();
    target.isReceivingRecords = false;
    fixture.runForSeconds(2);

    assertThat(target.indexes.getImportedDocumentCount()).isEqualTo(OTHER_COUNT + 1);
  }

  private void startWithView(long seed, String mapFunction) {
    startCluster(seed);
    ViewDefinition view = new ViewDefinition(mapFunction, Script.NO_MODULES, "_sum", true, false);
    for (Peer peer : List.of(source, target)) {
      peer.definitions =
          List.of(
              new IndexDefinition(
                  VIEW_INDEX, "_design/c", "view", IndexDefinition.Type.VIEW, view.formatFields()));
      peer.updateIndexes();
    }
    writeDocuments();
  }

  @SeededTest
  void randomChangesAndFaultsLeaveEveryIndexEqualToItsDocuments(long seed) {
    startCluster(seed);
    SplittableRandom random = fixture.scheduler.createRandom();
    fixture.network.setLatency(Duration.ofMillis(random.nextInt(1, 20)));
    for (int round = 0; round < 6; round++) {
      List<String> ids =
          random.ints(random.nextInt(4, 200), 0, 200).mapToObj(index -> "id" + index).toList();
      ids.forEach(id -> changeDocument(source, id, random));
      fixture.scheduler.runFor(Duration.ofMillis(random.nextInt(2000)));
      ids.forEach(id -> target.receiveDocument(source, id));
      for (int step = 0; step < 20; step++) {
        fixture.scheduler.runFor(Duration.ofMillis(random.nextInt(100)));
        Peer peer = random.nextBoolean() ? source : target;
        switch (random.nextInt(30)) {
          case 0 -> peer.restartAfterPowerLoss();
          case 1 -> peer.indexes.getErasure().compact(SHARD.databaseId());
          default -> changeDocument(peer, ids.get(random.nextInt(ids.size())), random);
        }
      }
      fixture.runForSeconds(random.nextInt(1, 8));
      target.restartAfterPowerLoss();
      fixture.runForSeconds(1);
      target.assertIndexesMatchDocuments();
    }
  }

  private static void changeDocument(Peer peer, String id, SplittableRandom random) {
    switch (random.nextInt(5)) {
      case 0 -> peer.purgeDocument(id);
      case 1, 2 -> peer.writeText(id, "word" + random.nextInt(30) + " word" + random.nextInt(5));
      default -> peer.writeJson(id, "{\"ward\":" + random.nextInt(9) + ",\"text\":\"in a ward\"}");
    }
  }

  private void startCluster(long seed) {
    fixture = new IndexPairFixture(seed);
    source = fixture.source;
    target = fixture.target;
    fixture.runForSeconds(1);
  }

  private void startWithDocuments(long seed) {
    startCluster(seed);
    writeDocuments();
  }

  private void writeDocuments() {
    source.writeText(ID, OLD_WORD);
    IntStream.range(0, OTHER_COUNT)
        .forEach(index -> source.writeText("other" + index, "text w" + index + " " + LAST_WORD));
    fixture.runForSeconds(2);
  }

  /** Holds a later chunk of the text segment, and lets the other indexes finish. */
  private void startWithPartialSegment(long seed) {
    startWithDocuments(seed);
    receiveAllDocuments();
    target.isReceivingRecords = false;
    fixture.network.holdMessagesContaining(LAST_WORD);
    fixture.runForSeconds(1);
    assertThat(fixture.network.hasHeldMessages()).isTrue();
    assertThat(target.indexDisk.containsText(OLD_WORD)).isTrue();
  }

  /** The target's indexes await further records. */
  private void receiveAllDocuments() {
    target.isReceivingRecords = true;
    target.receiveDocument(source, ID);
    IntStream.range(0, OTHER_COUNT)
        .forEach(index -> target.receiveDocument(source, "other" + index));
  }

  /** Returns when every index waits for its first call with {@code methodId}. */
  private void holdCalls(int methodId) {
    fixture.network.holdMessagesUnless(
        (_, _, message) -> Messages.getMethodId(message) != methodId);
    target.isReceivingRecords = false;
    fixture.runForSeconds(1);
    assertThat(fixture.network.hasHeldMessages()).isTrue();
  }

  private void finishTransfer() {
    target.isReceivingRecords = false;
    fixture.network.releaseHeldMessages();
    fixture.runForSeconds(2);
    assertThat(target.indexes.getImportedDocumentCount())
        .isGreaterThanOrEqualTo(2 * (OTHER_COUNT - 7));
    target.assertIndexesMatchDocuments();
  }

  private void assertOldWordWasNeverSent() {
    assertThat(fixture.traffic).contains("text").doesNotContain(OLD_WORD);
    assertThat(target.searchIds(OLD_WORD)).isEmpty();
  }
}
