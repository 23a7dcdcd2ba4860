package io.purgedb.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.purgedb.storage.PurgeCheckpoint;
import io.purgedb.storage.PurgeLog;
import io.purgedb.storage.UnreadableRecords;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UnreadableSectorTest {
  private static final String PADDING = "x".repeat(10_000);

  private final StoreFixture fixture = StoreFixture.createWithShard(1, 256 << 10);
  private final List<Throwable> haltCauses = new ArrayList<>();

  @BeforeEach
  void writeDocuments() {
    fixture.process.setHaltHandler(haltCauses::add);
    for (String id : List.of("a", "b", "c")) {
      fixture.write(id, PADDING + "body-" + id + PADDING);
      fixture.sync();
    }
  }

  @Test
  void failedReadDiscardsNoRecordWithoutIntactPeers() {
    long integrityId = fixture.getShard().getIntegrityId();
    injectReadError("body-a");

    assertThatThrownBy(() -> fixture.load("a")).matches(UnreadableRecords::isUnreadable);

    assertThat(fixture.getShard().getIntegrityId()).isEqualTo(integrityId);
    assertThat(fixture.fileSystem.findFilesContaining("body-a")).isNotEmpty();
    assertThat(haltCauses).isEmpty();
    assertThat(fixture.load("b").leaves()).hasSize(1);
    fixture.fileSystem.clearReadErrors();
    assertThat(fixture.load("a").leaves()).hasSize(1);
  }

  @Test
  void compactionWithoutIntactPeersWaitsAtAnUnreadableBlock() {
    injectReadError("body-b");

    CompletableFuture<Void> compaction = fixture.store.compact();
    fixture.scheduler.runFor(Duration.ofSeconds(30));
    fixture.write("d", "body-d");
    fixture.sync();

    assertThat(haltCauses).isEmpty();
    assertThat(compaction).isNotDone();
    fixture.fileSystem.clearReadErrors();
    fixture.scheduler.await(compaction);
    fixture.restart();
    assertThat(fixture.store.hasDamagedLog()).isFalse();
    assertThat(fixture.getShard().getStatistics().documentCount()).isEqualTo(4);
  }

  /** The first word shares a block with the header of its record. */
  @ParameterizedTest
  @ValueSource(strings = {"first-word", "last-word"})
  void eraserWithoutIntactPeersConfirmsNoErasureBehindAnUnreadableBlock(String word) {
    for (String text : List.of("oldest-word", "first-word" + PADDING + "last-word", "successor")) {
      fixture.write("purged", text);
      fixture.sync();
    }
    fixture.fileSystem.setPageBytes(4096);
    Path path = fixture.fileSystem.findFilesContaining(word).getFirst();
    int offset = fixture.fileSystem.readPlaintext(path).indexOf(word);
    fixture.fileSystem.injectReadError(path, offset);
    PurgeLog purgeLog = fixture.getShard().getPurgeLog();

    fixture.purge("purged");
    fixture.purge("a");
    fixture.scheduler.runFor(Duration.ofSeconds(30));

    assertThat(haltCauses).isEmpty();
    assertThat(fixture.fileSystem.containsText("body-a")).isFalse();
    assertThat(purgeLog.findCheckpoint(PurgeCheckpoint.ERASER).sequence()).isZero();
    connectPeers();
    fixture.scheduler.runUntil(
        () -> purgeLog.findCheckpoint(PurgeCheckpoint.ERASER).sequence() == purgeLog.getSequence());
    assertThat(fixture.fileSystem.containsText("-word")).isFalse();
    assertThat(haltCauses).isEmpty();
  }

  @Test
  void unreadableLastBatchIsNotDiscardedAsTorn() {
    injectReadError("body-c");
    fixture.kill();
    fixture.fileSystem.losePower(0);

    fixture.open();
    fixture.scheduler.runFor(Duration.ofSeconds(30));

    assertThat(fixture.fileSystem.findFilesContaining("body-c")).isNotEmpty();
    assertThat(fixture.store.isAwaitingStartPermit()).isTrue();
  }

  @Test
  void failedReadLosesOnlyItsRecordWithIntactPeers() {
    long integrityId = fixture.getShard().getIntegrityId();
    connectPeers();
    injectReadError("body-a");

    assertThatThrownBy(() -> fixture.load("a")).hasMessageContaining("damaged");
    fixture.runMaintenance();

    assertThat(haltCauses).isEmpty();
    assertThat(fixture.getShard().getIntegrityId()).isNotEqualTo(integrityId);
    assertThat(fixture.load("b").leaves()).hasSize(1);
    assertThat(fixture.fileSystem.findFilesContaining("body-a")).isEmpty();
    assertThat(fixture.store.getScrubReadErrorCount()).isEqualTo(1);
  }

  @Test
  void eraserOverwritesABodyThatEndsInAnUnreadableBlock() {
    connectPeers();
    fixture.write("purged", "first-word" + PADDING + "last-word");
    fixture.sync();
    fixture.write("purged", "successor");
    fixture.sync();
    fixture.fileSystem.setPageBytes(4096);
    injectReadError("last-word");

    fixture.purge("purged");
    fixture.runMaintenance();

    assertThat(haltCauses).isEmpty();
    assertThat(fixture.fileSystem.containsText("-word")).isFalse();
    assertThat(fixture.load("c").leaves()).hasSize(1);
  }

  @Test
  void storeWithAnUnreadableLastBatchStartsAndRecoversFromIntactPeers() {
    long continuityId = fixture.getShard().getContinuityId();
    injectReadError("body-c");
    fixture.kill();
    fixture.fileSystem.losePower(0);
    fixture.hasIntactPeers = true;

    fixture.open();
    fixture.scheduler.runUntil(() -> !fixture.store.isAwaitingStartPermit());

    // No commit has run yet, so only the cleanup of the start can have erased the record.
    assertThat(fixture.fileSystem.findFilesContaining("body-c")).isEmpty();
    fixture.runMaintenance();
    assertThat(fixture.getShard().getContinuityId()).isNotEqualTo(continuityId);
    assertThat(fixture.load("b").leaves()).hasSize(1);
    assertThat(fixture.fileSystem.findFilesContaining("body-c")).isEmpty();
  }

  @Test
  void deviceWithManyUnreadableBlocksStopsTheNode() {
    connectPeers();
    fixture.write("large", "x".repeat(600_000));
    fixture.sync();
    for (Path path : fixture.listSegments()) {
      for (int offset = fixture.fileSystem.readAllBytes(path).length - 1;
          offset > 0;
          offset -= 4096) {
        fixture.fileSystem.injectReadError(path, offset);
      }
    }
    long integrityId = fixture.getShard().getIntegrityId();

    assertThatThrownBy(() -> fixture.load("large"));

    assertThat(haltCauses).hasSize(1);
    assertThat(fixture.getShard().getIntegrityId()).isEqualTo(integrityId);
  }

  private void connectPeers() {
    fixture.hasIntactPeers = true;
    fixture.runMaintenance();
  }

  @Test
  void scrubberReportsAnUnreadableSector() {
    fixture.scheduler.runFor(Duration.ofMinutes(6));
    assertThat(fixture.store.getScrubReadErrorCount()).isZero();

    injectReadError("body-a");
    fixture.scheduler.runFor(Duration.ofMinutes(11));

    assertThat(fixture.store.getScrubReadErrorCount()).isEqualTo(1);
    assertThat(haltCauses).isEmpty();
  }

  private void injectReadError(String text) {
    Path path = fixture.fileSystem.findFilesContaining(text).getFirst();
    String content = fixture.fileSystem.readPlaintext(path);
    fixture.fileSystem.injectReadError(path, content.indexOf(text));
  }
}
