package io.purgedb.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.storage.StoreConfig;
import io.purgedb.storage.log.Log;
import io.purgedb.storage.log.LogFiles;
import io.purgedb.testing.KnownBugs;
import io.purgedb.testing.SimulatedFileSystem;
import java.io.IOException;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FullDiskStoreTest {
  private static final long SEED = Long.getLong("storage.firstSeed", 1);
  private static final int SEGMENT_BYTES = 16 << 10;
  private static final String LARGE_TEXT = "x".repeat(6 * SEGMENT_BYTES);

  private final StoreFixture fixture = StoreFixture.createWithShard(SEED, SEGMENT_BYTES);
  private final SimulatedFileSystem disk = fixture.fileSystem;

  @Test
  void compactsPastARecordThatIsLargerThanThreeSegments() {
    fixture.write("large", LARGE_TEXT);
    writeDocuments(400);
    fillDisk();

    purgeDocuments(0, 400);

    assertThat(disk.containsText("secret")).isFalse();
    assertThat(fixture.store.hasSpaceForWrites()).isTrue();
    fixture.restart();
    assertThat(fixture.load("large").leaves()).hasSize(1);
  }

  @Test
  void commitsPurgesWhileNoReadySpaceHoldsTheOldestRecord() {
    disk.setCapacityBytes(10L * SEGMENT_BYTES + SEGMENT_BYTES / 2);
    fixture.write("large", LARGE_TEXT);
    writeDocuments(5);
    CompletableFuture<Void> compaction = fixture.store.compact();
    fixture.runMaintenance();
    assertThat(compaction).isNotDone();

    purgeDocuments(0, 5);
    assertThat(disk.containsText("secret")).isFalse();

    fixture.purge("large");
    fixture.runMaintenance();
    assertThat(compaction).isCompleted();
  }

  @Test
  void admitsASmallRewriteOfAPurgeWhileNoReadySpaceHoldsTheLargestRecord() {
    disk.setCapacityBytes(10L * SEGMENT_BYTES + SEGMENT_BYTES / 2);
    fixture.write("large", LARGE_TEXT);
    writeDocuments(5);

    assertThat(fixture.store.hasReadySpaceForPurge(1000)).isTrue();
    assertThat(fixture.store.hasSpaceForWrites()).isFalse();
    boolean admitsLargeRewrite = fixture.store.hasReadySpaceForPurge(LARGE_TEXT.length());
    KnownBugs.expectFailure("N121", () -> assertThat(admitsLargeRewrite).isTrue());
  }

  @Test
  void admitsSmallOrderRecordsAfterAStartWithoutSpaceForTheLargestRecord() {
    disk.setCapacityBytes(10L * SEGMENT_BYTES + SEGMENT_BYTES / 2);
    fixture.write("large", LARGE_TEXT);
    writeDocuments(5);
    fixture.restart();
    fixture.runMaintenance();

    assertThat(fixture.store.hasReadySpace(1000)).isTrue();
    assertThat(fixture.store.hasReadySpace(LARGE_TEXT.length())).isFalse();

    for (int index = 0;
        index < 2 * SEGMENT_BYTES / 1000 && !fixture.store.isOverloaded();
        index++) {
      fixture.write("order", "x".repeat(1000));
      fixture.runMaintenance();
    }
    KnownBugs.expectFailure("N153", () -> assertThat(fixture.store.isOverloaded()).isFalse());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void purgesFreeTheSegmentsBehindARecordThatHasNoSpace(int freeQuarterCount) throws IOException {
    fixture.write("large", LARGE_TEXT);
    writeDocuments(600);
    removeSpaceOfLargestRecord(freeQuarterCount * SEGMENT_BYTES / 4);
    assertThat(fixture.store.hasReadySpaceForPurge(LARGE_TEXT.length())).isFalse();

    purgeDocuments(0, 600);

    assertThat(disk.containsText("secret")).isFalse();
    assertThat(fixture.store.hasReadySpaceForPurge(LARGE_TEXT.length())).isTrue();
    fixture.restart();
    assertThat(fixture.store.hasDamagedLog()).isFalse();
    assertThat(fixture.load("large").leaves()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void crashesBehindARecordThatHasNoSpaceLoseNothing(long seed) throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    fixture.write("large", LARGE_TEXT);
    writeDocuments(600);
    removeSpaceOfLargestRecord(0);

    for (int index = 0; index < 400; index += 10) {
      for (int purged = index; purged < index + 10; purged++) {
        waitUntilAdmitted();
        fixture.purge("id" + purged);
      }
      fixture.sync();
      disk.crashAtOperation(random.nextInt(1, 80), fixture.process::crash);
      fixture.runMaintenance();
      fixture.kill();
      disk.cancelFaults();
      disk.losePower();
      fixture.open();
      assertThat(fixture.store.hasDamagedLog()).isFalse();
      fixture.runMaintenance();
    }

    assertThat(fixture.getShard().getStatistics().documentCount()).isEqualTo(201);
    assertThat(fixture.load("large").leaves()).hasSize(1);
    purgeDocuments(400, 600);
    assertThat(disk.containsText("secret")).isFalse();
  }

  /** Restarts on a full disk with three ready segments, as release 0.3.0 left it. */
  private void removeSpaceOfLargestRecord(int freeBytes) throws IOException {
    Log log = ((SegmentStore) fixture.store).log;
    int readyCount =
        fixture.listSegments().size()
            - log.getFiles().listSegments(log.getEndPosition()).size()
            - 1;
    fixture.kill();
    LogFiles.deleteReadySegments(disk, readyCount - 3);
    disk.delete(StoreFixture.DIRECTORY.resolve("snapshot"));
    disk.setCapacityBytes(disk.getUsedBytes() + freeBytes);
    fixture.open();
    fixture.runMaintenance();
    assertThat(fixture.store.hasDamagedLog()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {1000, 5 * SEGMENT_BYTES})
  void writesThatPrecedeAFailedAllocationLeaveSpaceToRewriteTheLargestRecord(int textLength) {
    fixture.write("large", LARGE_TEXT);
    writeDocuments(5);
    disk.setCapacityBytes(disk.getUsedBytes());

    for (int index = 0; fixture.store.hasReadySpace(textLength); index++) {
      fixture.write("insert" + index, "x".repeat(textLength));
    }
    fixture.runMaintenance();

    assertThat(fixture.store.hasReadySpaceForPurge(LARGE_TEXT.length())).isTrue();
  }

  @Test
  void smallOrderRecordsLeaveTheAllocatedSpaceForTheLargestRecord() {
    fixture.write("large", LARGE_TEXT);
    writeDocuments(5);
    fillDisk();

    for (int index = 0; fixture.store.hasReadySpace(1000); index++) {
      fixture.write("order" + index, "x".repeat(1000));
    }
    CompletableFuture<Void> compaction = fixture.store.compact();
    fixture.runMaintenance();

    assertThat(compaction).isCompleted();
  }

  @Test
  void admitsSmallOrderRecordsThroughoutARoundOfCompaction() {
    writeDocuments(100);
    fillDisk();

    CompletableFuture<Void> compaction = fixture.store.compact();
    fixture.scheduler.runUntil(() -> compaction.isDone() || !fixture.store.hasReadySpace(100));

    assertThat(compaction).isCompleted();
  }

  @Test
  void reclaimsReadySpaceWhenLessThanATwentiethOfTheLogIsObsolete() {
    writeDocuments(8000);
    fillDisk();

    for (int index = 0; index < 400; index++) {
      waitUntilAdmitted();
      fixture.store.setAttribute("cursor", new byte[1000]);
      fixture.sync();
    }

    purgeDocuments(7999, 8000);
  }

  /** The links and the padding of the copies exceed the three ready segments. */
  @ParameterizedTest
  @CsvSource({"30000, 200, 64", "100000, 1, 1024"})
  void reclaimsReadySpaceBehindManySmallLiveRecords(
      int documentCount, int textLength, int batchSize) {
    writeSmallDocuments(documentCount, textLength, batchSize);
    fillDisk();

    // The later passes start after the first one has used the space for the links.
    writeObsoleteRecords(1200);

    purgeDocuments(0, 100);
  }

  @Test
  void reclaimsReadySpaceAfterRestartsDuringThePass() {
    writeSmallDocuments(30_000, 200, 64);
    fillDisk();

    for (int restartCount = 0; restartCount < 8; restartCount++) {
      for (int count = 0; count < 400 && !fixture.store.isOverloaded(); count++) {
        writeObsoleteRecords(1);
      }
      fixture.scheduler.runFor(StoreFixture.MAINTENANCE_PERIOD);
      fixture.restart();
      fixture.scheduler.runUntil(fixture.store::isDiskFull);
    }

    writeObsoleteRecords(400);
    purgeDocuments(0, 100);
    assertThat(fixture.getShard().getStatistics().documentCount()).isEqualTo(29_900);
  }

  @Test
  void admitsSmallOrderRecordsAndStopsCompactionAfterAPassHasUsedItsReserve() {
    writeSmallDocuments(100_000, 1, 1024);
    fillDisk();

    fixture.scheduler.await(fixture.store.compact());
    fixture.runMaintenance();

    assertThat(fixture.store.hasReadySpace(1000)).isTrue();
    assertThat(fixture.store.isCompacting()).isFalse();
  }

  @Test
  void deletesTheSnapshotWhenAPurgeLacksSpaceForTheLargestRecord() {
    writeSmallDocuments(4000, 1, 64);
    fixture.scheduler.await(fixture.store.close());
    fixture.restart();
    fixture.runMaintenance();
    disk.setCapacityBytes(disk.getUsedBytes() + 5L * SEGMENT_BYTES);
    fixture.write("large", LARGE_TEXT);
    fixture.sync();
    fixture.scheduler.runUntil(fixture.store::isDiskFull);
    assertThat(fixture.store.hasReadySpaceForPurge(LARGE_TEXT.length())).isFalse();

    fixture.restart();
    fixture.runMaintenance();

    assertThat(fixture.store.hasReadySpaceForPurge(LARGE_TEXT.length())).isTrue();
    fixture.restart();
    assertThat(fixture.getShard().getStatistics().documentCount()).isEqualTo(4001);
  }

  @Test
  void purgesReturnTheirSpaceBelowTheReserve() {
    writeDocuments(280);
    StoreConfig config = fixture.config;
    disk.setCapacityBytes(disk.getUsedBytes() + config.minFreeBytes() / 2);
    fixture.runMaintenance();
    assertThat(fixture.store.hasSpaceForWrites()).isFalse();

    purgeDocuments(224, 280);

    assertThat(fixture.store.hasSpaceForWrites()).isTrue();
  }

  private void writeDocuments(int count) {
    for (int index = 0; index < count; index++) {
      fixture.write("id" + index, "secret" + "x".repeat(1000));
      if (index % 16 == 0) {
        fixture.sync();
      }
    }
    fixture.sync();
    fixture.runMaintenance();
  }

  private void writeSmallDocuments(int count, int textLength, int batchSize) {
    for (int index = 0; index < count; index++) {
      // As in CopyWriter, a write waits for the allocation of its ready space.
      while (!fixture.store.hasReadySpace(textLength)) {
        fixture.scheduler.await(fixture.store.awaitAllocation(textLength));
      }
      fixture.write("id" + index, "x".repeat(textLength));
      if (index % batchSize == 0) {
        fixture.sync();
      }
    }
    fixture.sync();
  }

  private void writeObsoleteRecords(int count) {
    for (int index = 0; index < count; index++) {
      waitUntilAdmitted();
      fixture.store.setAttribute("cursor", new byte[1000]);
      fixture.sync();
    }
  }

  private void fillDisk() {
    disk.setCapacityBytes(disk.getUsedBytes());
    fixture.runMaintenance();
  }

  private void purgeDocuments(int startIndex, int endIndex) {
    for (int index = startIndex; index < endIndex; index++) {
      waitUntilAdmitted();
      fixture.purge("id" + index);
      fixture.sync();
    }
    fixture.runMaintenance();
  }

  private void waitUntilAdmitted() {
    fixture.scheduler.runUntil(() -> !fixture.store.isOverloaded());
  }
}
