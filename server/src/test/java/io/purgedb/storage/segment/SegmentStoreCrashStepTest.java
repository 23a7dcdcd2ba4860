package io.purgedb.storage.segment;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.model.Document;
import io.purgedb.storage.PurgeCheckpoint;
import io.purgedb.storage.PurgeLog;
import io.purgedb.storage.erasure.ChainEraser;
import java.time.Duration;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Scripted crashes at the steps that random workloads seldom reach. */
class SegmentStoreCrashStepTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  @Test
  void erasesOriginalOfMovedRecordAfterCrashAtAnyStepOfCompaction() {
    for (int step = 1; step <= 20; step++) {
      StoreFixture fixture = createFixtureWithSecret(step);
      fixture.fileSystem.crashAtOperation(step, fixture.process::crash);
      fixture.store.compact();
      fixture.scheduler.tryRunUntil(fixture.process::isCrashed, TIMEOUT);
      fixture.kill();
      // The restarted compaction is too slow to wipe the original before the eraser reports.
      fixture.config = StoreFixture.createConfig(4096, Long.MAX_VALUE, 100);
      fixture.open();
      fixture.purge("a");
      checkErasedAtCheckpoint(fixture);
    }
  }

  @Test
  void holdsEraserCheckpointWhileSkippedRecordsAwaitTheirWipe() {
    for (int seed = 0; seed < 20; seed++) {
      StoreFixture fixture = StoreFixture.createWithShard(seed, 4096);
      fixture.write("a", "older-secret");
      Document middle = fixture.write("a", "middle");
      fixture.write("a", "newer");
      fixture.runMaintenance();
      fixture.flipHeaderBit(middle);
      fixture.purge("a");
      checkErasedAtCheckpoint(fixture);
    }
  }

  @Test
  void erasesOtherDocumentsBeforeLongChainAndHoldsCheckpointUntilItsEnd() {
    StoreFixture fixture = createFixtureWithPurgedLongChain();
    fixture.write("b", "later-body");
    fixture.purge("b");
    fixture.sync();
    fixture.scheduler.runUntil(() -> !fixture.fileSystem.hasSyncedText("later-body"));
    assertThat(fixture.fileSystem.hasSyncedText("secret")).isTrue();
    PurgeLog purgeLog = fixture.getShard().getPurgeLog();
    fixture.scheduler.runUntil(
        () -> purgeLog.findCheckpoint(PurgeCheckpoint.ERASER).sequence() > 0);
    assertThat(fixture.fileSystem.hasSyncedText("secret")).isFalse();
  }

  @Test
  void erasesLongChainAfterCrashAtItsMiddle() {
    StoreFixture fixture = createFixtureWithPurgedLongChain();
    fixture.fileSystem.crashAtOperation(100, fixture.process::crash);
    fixture.scheduler.runUntil(fixture.process::isCrashed);
    fixture.restart();
    assertThat(fixture.fileSystem.findFilesContaining("secret")).isNotEmpty();
    checkErasedAtCheckpoint(fixture);
  }

  @Test
  void keepsReplayedBatchThroughLaterPowerLoss() {
    StoreFixture fixture = crashBeforeSync(each -> each.write("b", "unsynced"));
    fixture.restart();
    assertThat(fixture.load("b").leaves()).hasSize(1);
    fixture.kill();
    fixture.fileSystem.losePower(0);
    fixture.open();
    assertThat(fixture.load("b").leaves()).hasSize(1);
  }

  @Test
  void dropsAndZeroesTornBatch() {
    StoreFixture fixture =
        crashBeforeSync(
            each -> {
              each.write("b", "x".repeat(500) + "torn-first");
              each.write("c", "torn-second");
            });
    fixture.flipBitAt("torn-second".getBytes(UTF_8), 0);
    assertThat(fixture.fileSystem.findFilesContaining("torn-first")).isNotEmpty();
    long continuityId = fixture.store.getContinuityId();
    fixture.restart();
    assertThat(fixture.fileSystem.findFilesContaining("torn-first")).isEmpty();
    assertThat(fixture.getShard().getStatistics().documentCount()).isEqualTo(1);
    assertThat(fixture.store.getContinuityId()).isEqualTo(continuityId);
  }

  private static StoreFixture createFixtureWithSecret(long seed) {
    StoreFixture fixture = StoreFixture.createWithShard(seed, 4096);
    fixture.write("a", "secret");
    fixture.runMaintenance();
    return fixture;
  }

  /** Returns a store whose segments are too large for compaction to wipe the chain. */
  private static StoreFixture createFixtureWithPurgedLongChain() {
    StoreFixture fixture = StoreFixture.createWithShard(1, 1 << 20);
    fixture.write("a", "secret");
    for (int index = 0; index < 10 * ChainEraser.MAX_FIRST_PASS_RECORD_COUNT; index++) {
      fixture.write("a", "update");
    }
    fixture.sync();
    fixture.purge("a");
    return fixture;
  }

  /** Returns a store that crashed after writing the batch of {@code changes}, before its sync. */
  private static StoreFixture crashBeforeSync(Consumer<StoreFixture> changes) {
    StoreFixture fixture = createFixtureWithSecret(1);
    fixture.fileSystem.crashAtOperation(2, fixture.process::crash);
    changes.accept(fixture);
    fixture.scheduler.runUntil(fixture.process::isCrashed);
    return fixture;
  }

  private static void checkErasedAtCheckpoint(StoreFixture fixture) {
    PurgeLog purgeLog = fixture.getShard().getPurgeLog();
    fixture.scheduler.runUntil(
        () -> purgeLog.findCheckpoint(PurgeCheckpoint.ERASER).sequence() == 1);
    assertThat(fixture.fileSystem.findFilesContaining("secret")).isEmpty();
  }
}
