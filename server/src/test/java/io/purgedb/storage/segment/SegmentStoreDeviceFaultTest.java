package io.purgedb.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.runtime.io.FileHandle;
import io.purgedb.storage.log.FileHeader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Failed syncs that leave the page cache ahead of the device, torn blocks, and freed blocks. */
class SegmentStoreDeviceFaultTest {
  private static final int BLOCK_BYTES = 4096;
  private static final int SEGMENT_BYTES = 128 << 10;
  private static final int SEED_COUNT = 20;
  private static final int DOCUMENT_COUNT = 42;

  @Test
  void keepsWriteThatFollowsFailedSyncThroughPowerLoss() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      StoreFixture fixture = StoreFixture.createWithShard(seed, SEGMENT_BYTES);
      fixture.runMaintenance();
      fixture.process.setHaltHandler(_ -> {});
      fixture.write("a", "x".repeat(5000));
      fixture.fileSystem.failAtOperation(2);
      fixture.scheduler.runUntil(fixture.process::isCrashed);
      fixture.restart();
      if (fixture.load("a").leaves().isEmpty()) {
        fixture.write("a", "x".repeat(5000));
      }
      fixture.sync();
      reboot(fixture);
      assertThat(fixture.load("a").leaves()).hasSize(1);
      assertThat(fixture.getShard().getLossId()).isZero();
    }
  }

  @Test
  void erasesFromDeviceAfterIoErrorAtAnyOperationOfCompaction() {
    for (int seed = 0; seed < 5 * SEED_COUNT; seed++) {
      StoreFixture fixture = StoreFixture.createWithShard(seed, 4096);
      fixture.write("a", "secret".repeat(500));
      fixture.runMaintenance();
      fixture.process.setHaltHandler(_ -> {});
      fixture.store.dropShard(StoreFixture.SHARD);
      fixture.sync();
      fixture.fileSystem.failAtOperation(1 + seed % SEED_COUNT);
      fixture.runMaintenance();
      fixture.restart();
      fixture.scheduler.await(fixture.store.dropShard(StoreFixture.SHARD));
      assertThat(fixture.fileSystem.hasSyncedText("secret")).isFalse();
    }
  }

  @Test
  void tornCommitDamagesNoEarlierCommit() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      StoreFixture fixture = createFixtureWithDocuments(seed);
      fixture.fileSystem.crashAtOperation(2, fixture.process::crash);
      fixture.write("id0", "unacknowledged");
      fixture.scheduler.runUntil(fixture.process::isCrashed);
      fixture.fileSystem.tearUnsyncedBlocks(BLOCK_BYTES);
      fixture.fileSystem.losePower();
      fixture.open();
      checkNothingLost(fixture);
    }
  }

  @Test
  void endsBatchOfAnySizeAtBlockBoundary() {
    StoreFixture fixture = StoreFixture.createWithShard(1, SEGMENT_BYTES);
    for (int sizeBytes = 0; sizeBytes < BLOCK_BYTES + 200; sizeBytes++) {
      fixture.store.setAttribute("value", new byte[sizeBytes]);
      fixture.sync();
      long endOffset =
          ((SegmentStore) fixture.store).log.getSyncedPosition() + FileHeader.SIZE_BYTES;
      assertThat(endOffset % BLOCK_BYTES).isZero();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lastBlockOfIdleOrClosedLogHoldsNoAcknowledgedWrite(boolean isClosed) throws IOException {
    StoreFixture fixture = createFixtureWithDocuments(1);
    if (isClosed) {
      fixture.scheduler.await(fixture.store.close());
    } else {
      fixture.runMaintenance();
    }
    zeroLastUsedBlock(fixture);
    reboot(fixture);
    checkNothingLost(fixture);
  }

  @Test
  void reportsLossOfBatchThatAnEarlierStartReplayed() throws IOException {
    StoreFixture fixture = createFixtureWithDocuments(1);
    fixture.restart();
    zeroLastUsedBlock(fixture);
    reboot(fixture);
    assertThat(fixture.getShard().getLossId()).isNotZero();
  }

  @Test
  void overwritesRegistryFilesAndSnapshotsBeforeUnlinkingThem() {
    StoreFixture fixture = new StoreFixture(1, StoreFixture.createConfig(1 << 20, 1, 64 << 20, 1));
    fixture.store.createShard(StoreFixture.SHARD);
    AtomicInteger unerasedFileCount = new AtomicInteger();
    // Every file starts with this magic number, and the test is too short to delete a segment.
    fixture.fileSystem.setUnerasedReleaseListener("PGDB", unerasedFileCount::incrementAndGet);
    for (int index = 0; index < 4; index++) {
      fixture.purge("id" + index);
      fixture.runMaintenance();
    }
    assertThat(fixture.listRegistryFiles()).isNotEmpty();
    assertThat(fixture.fileSystem.exists(StoreFixture.DIRECTORY.resolve("snapshot"))).isTrue();
    fixture.scheduler.await(fixture.store.dropShard(StoreFixture.SHARD));
    assertThat(fixture.listRegistryFiles()).isEmpty();
    assertThat(unerasedFileCount).hasValue(0);
  }

  private static StoreFixture createFixtureWithDocuments(int seed) {
    StoreFixture fixture = StoreFixture.createWithShard(seed, SEGMENT_BYTES);
    for (int index = 0; index < DOCUMENT_COUNT; index++) {
      fixture.write("id" + index, "x".repeat(seed));
      fixture.sync();
    }
    return fixture;
  }

  private static void checkNothingLost(StoreFixture fixture) {
    assertThat(fixture.getShard().getLossId()).isZero();
    for (int index = 0; index < DOCUMENT_COUNT; index++) {
      assertThat(fixture.load("id" + index).leaves()).hasSize(1);
    }
  }

  private static void reboot(StoreFixture fixture) {
    fixture.kill();
    fixture.fileSystem.losePower(0);
    fixture.open();
  }

  private static void zeroLastUsedBlock(StoreFixture fixture) throws IOException {
    fixture.kill();
    for (Path path : fixture.listSegments().reversed()) {
      byte[] content = fixture.fileSystem.readAllBytes(path);
      for (int offset = content.length - 1; offset >= FileHeader.SIZE_BYTES; offset--) {
        if (content[offset] != 0) {
          try (FileHandle file = fixture.fileSystem.open(path)) {
            file.write(ByteBuffer.allocate(BLOCK_BYTES), offset - offset % BLOCK_BYTES);
            file.sync();
          }
          return;
        }
      }
    }
    throw new AssertionError("the log is empty");
  }
}
