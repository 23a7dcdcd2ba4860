package io.purgedb.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import io.purgedb.model.Document;
import io.purgedb.storage.PurgeCheckpoint;
import io.purgedb.storage.PurgeLog;
import io.purgedb.storage.log.Log;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compaction strips the segments of frequent updates, and leaves unchanged documents in place. */
class StrippedSegmentTest {
  private static final int UNCHANGED_COUNT = 200;
  private static final int UPDATED_COUNT = 8;

  private final Map<String, Document> expectedDocuments = new HashMap<>();
  private StoreFixture fixture;
  private SplittableRandom random;

  @Test
  void unchangedDocumentsAreNotCopied() {
    createStore(1);
    long liveBytes = fixture.getShard().getStatistics().liveBytes();

    while (getLog().getEndPosition() < 4 * liveBytes) {
      updateDocuments(1);
    }

    assertThat(getLog().getFiles().getStartPosition()).isLessThan(liveBytes / 4);
    assertThat(fixture.store.getDiskUsage().logBytes()).isLessThan(5 * liveBytes / 2);
    fixture.restart();
    assertThat(fixture.store.hasDamagedLog()).isFalse();
    checkDocuments();
  }

  @Test
  void headerFilesDoNotAccumulate() {
    createStore(1);
    updateDocuments(4000);

    long liveBytes = fixture.getShard().getStatistics().liveBytes();
    assertThat(fixture.fileSystem.getUsedBytes()).isLessThan(5 * liveBytes / 2);
    assertThat(getStore().state.liveBytes.countLiveBytes(0, getLog().getEndPosition()))
        .isEqualTo(liveBytes);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void purgeErasesBodiesInReplacedFilesAndBehindHeaderFilesAcrossCrashes(long seed) {
    createStore(seed);
    fixture.fileSystem.setUnerasedReleaseListener("body", () -> fail("a deleted file has a body"));
    int strippedRoundCount = 0;
    for (int round = 0; round < 30; round++) {
      fixture.write("unchanged" + round, "superseding");
      updateDocuments(random.nextInt(1, 100));
      if (random.nextBoolean()) {
        crashDuringCompaction();
      }
      strippedRoundCount += fixture.listHeaderFiles().isEmpty() ? 0 : 1;
      int index = random.nextInt(UPDATED_COUNT);

      for (String id : List.of("updated" + index, "unchanged" + round)) {
        expectedDocuments.put(id, fixture.purge(id));
      }
      awaitErasure();

      assertThat(fixture.fileSystem.hasSyncedText("body" + index)).isFalse();
      assertThat(fixture.fileSystem.hasSyncedText("<old" + round + ">")).isFalse();
    }
    assertThat(strippedRoundCount).isGreaterThan(15);
    assertThat(getStore().state.damagedPosition).isZero();
    checkDocuments();
  }

  @Test
  void chainsOfFrequentlyUpdatedDocumentsStayBounded() {
    createStore(1);
    long liveBytes = fixture.getShard().getStatistics().liveBytes();

    for (int round = 0; round < 1000; round++) {
      writeDocument("updated0", "x".repeat(3000));
      fixture.sync();
      fixture.scheduler.runUntil(() -> !fixture.store.isCompacting());

      assertThat(getLog().getEndPosition() - getLog().getFiles().getStartPosition())
          .isLessThan(7 * liveBytes);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void purgesFreeADiskThatFillsDuringARound(long seed) {
    createStrippedStore(seed);
    updateUntilCompacting();
    fixture.scheduler.runFor(Duration.ofNanos(random.nextInt(5_000_000)));
    fixture.fileSystem.setCapacityBytes(fixture.fileSystem.getUsedBytes());

    for (int index = 0; index < UNCHANGED_COUNT; index += 2) {
      fixture.scheduler.runUntil(() -> !fixture.store.isOverloaded());
      expectedDocuments.put("unchanged" + index, fixture.purge("unchanged" + index));
      fixture.sync();
    }
    awaitErasure();

    fixture.scheduler.runUntil(fixture.store::hasSpaceForWrites);
    fixture.restart();
    checkDocuments();
  }

  @Test
  void requestedCompactionErasesHeaderFiles() {
    createStrippedStore(1);
    fixture.write("updated0", "replaced");

    fixture.scheduler.await(fixture.store.compact());

    assertThat(fixture.listHeaderFiles()).isEmpty();
    assertThat(fixture.fileSystem.hasSyncedText("body0")).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 40, 130})
  void damagedHeaderFileHidesNoBodyFromErasure(int fileOffset) {
    createStore(fileOffset);
    fixture.write("unchanged0", "second");
    updateDocuments(30);
    fixture.write("unchanged0", "third");
    updateDocuments(30);
    fixture.write("unchanged0", "fourth");
    updateDocuments(300);
    assertThat(fixture.listHeaderFiles()).isNotEmpty();
    fixture.listHeaderFiles().stream()
        .filter(path -> fixture.fileSystem.readAllBytes(path).length > fileOffset)
        .forEach(path -> fixture.fileSystem.flipBit(path, fileOffset));

    fixture.restart();

    assertThat(fixture.store.hasDamagedLog()).isTrue();
    fixture.purge("unchanged0");
    awaitErasure();
    assertThat(fixture.fileSystem.hasSyncedText("<old0>")).isFalse();
  }

  @Test
  void logWhoseRemainsEndInAHeaderFileReportsTheLossAndAcceptsWrites() throws IOException {
    createStrippedStore(1);
    fixture.kill();
    Path lastHeaderFile = fixture.listHeaderFiles().getLast();
    for (Path path : fixture.listSegments()) {
      if (path.compareTo(lastHeaderFile) > 0) {
        fixture.fileSystem.delete(path);
      }
    }

    fixture.open();

    assertThat(fixture.store.hasDamagedLog()).isTrue();
    Document written = fixture.write("later", "text");
    fixture.sync();
    fixture.restart();
    assertThat(fixture.load("later").computeDigest()).isEqualTo(written.computeDigest());
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void startAfterALostSegmentKeepsNoKeyWhoseBodyIsStripped(long seed) throws IOException {
    createStrippedStore(seed);
    fixture.kill();
    Path lastHeaderFile = fixture.listHeaderFiles().getLast();
    for (Path path : fixture.listSegments()) {
      if (path.compareTo(lastHeaderFile) > 0) {
        fixture.fileSystem.delete(path);
      }
    }

    fixture.open();
    long integrityId = fixture.getShard().getIntegrityId();
    fixture.scheduler.await(fixture.store.compact());

    assertThat(fixture.getShard().getIntegrityId()).as("no second loss").isEqualTo(integrityId);
    assertThat(fixture.load("unchanged100").leaves()).hasSize(1);
  }

  private void createStore(long seed) {
    fixture = StoreFixture.createWithShard(seed, 4096);
    random = new SplittableRandom(seed);
    for (int index = 0; index < UNCHANGED_COUNT; index++) {
      writeDocument("unchanged" + index, ("<old" + index + ">").repeat(80));
    }
    fixture.sync();
  }

  private void createStrippedStore(long seed) {
    createStore(seed);
    updateDocuments(300);
    assertThat(fixture.listHeaderFiles()).isNotEmpty();
  }

  /** Some records are larger than a segment. */
  private void updateDocuments(int updateCount) {
    for (int update = 0; update < updateCount; update++) {
      int index = random.nextInt(UPDATED_COUNT);
      writeDocument(
          "updated" + index,
          ("body" + index).repeat(random.nextInt(1, 1 << random.nextInt(4, 11))));
      fixture.sync();
      fixture.scheduler.runUntil(() -> !fixture.store.isCompacting());
    }
  }

  private void updateUntilCompacting() {
    while (!fixture.store.isCompacting()) {
      writeDocument("padding", "x".repeat(1000));
      fixture.sync();
    }
  }

  private void crashDuringCompaction() {
    updateUntilCompacting();
    fixture.fileSystem.crashAtOperation(random.nextInt(1, 60), fixture.process::crash);
    fixture.runMaintenance();
    fixture.kill();
    if (random.nextBoolean()) {
      fixture.fileSystem.losePower();
    }
    fixture.open();
    assertThat(fixture.store.hasDamagedLog()).isFalse();
  }

  private void writeDocument(String id, String text) {
    expectedDocuments.put(id, fixture.write(id, text));
  }

  private void awaitErasure() {
    PurgeLog purgeLog = fixture.getShard().getPurgeLog();
    fixture.scheduler.runUntil(
        () -> purgeLog.findCheckpoint(PurgeCheckpoint.ERASER).sequence() == purgeLog.getSequence());
  }

  private void checkDocuments() {
    expectedDocuments.forEach(
        (id, expected) ->
            assertThat(StoreFixture.encode(fixture.load(id)))
                .isEqualTo(StoreFixture.encode(expected)));
  }

  private SegmentStore getStore() {
    return (SegmentStore) fixture.store;
  }

  private Log getLog() {
    return getStore().log;
  }
}
