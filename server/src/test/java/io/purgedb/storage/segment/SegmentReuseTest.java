package io.purgedb.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import io.purgedb.storage.PurgeCheckpoint;
import io.purgedb.storage.PurgeLog;
import io.purgedb.storage.log.LogSegmentFiles;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The erasure of records in files that compaction has retired without a wipe. */
class SegmentReuseTest {
  private static final int DOCUMENT_COUNT = 8;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void erasesEveryPartOfPurgedBodiesWhileCommitsOverwriteThem(long seed) {
    StoreFixture fixture = StoreFixture.createWithShard(seed, 4096);
    SplittableRandom random = new SplittableRandom(seed);
    int retiredRangeCount = 0;
    for (int round = 0; round < 30; round++) {
      updateDocuments(fixture, random, random.nextInt(100));
      if (random.nextInt(8) == 0) {
        fixture.restart();
      }
      retiredRangeCount += getRetiredBytes(fixture) > 0 ? 1 : 0;
      int index = random.nextInt(DOCUMENT_COUNT);
      fixture.fileSystem.setUnerasedReleaseListener(
          "body", () -> fail("a deleted segment has a body"));
      fixture.purge("id" + index);
      PurgeLog purgeLog = fixture.getShard().getPurgeLog();
      fixture.scheduler.runUntil(
          () ->
              purgeLog.findCheckpoint(PurgeCheckpoint.ERASER).sequence() == purgeLog.getSequence());
      assertThat(fixture.fileSystem.hasSyncedText("body" + index)).isFalse();
    }
    assertThat(retiredRangeCount).isGreaterThan(15);
    assertThat(((SegmentStore) fixture.store).state.damagedPosition).isZero();
  }

  @Test
  void requestedCompactionWipesRetiredRecords() {
    StoreFixture fixture = StoreFixture.createWithShard(1, 4096);
    updateDocuments(fixture, new SplittableRandom(1), 200);
    assertThat(getRetiredBytes(fixture)).isPositive();
    fixture.write("id0", "replaced");
    fixture.scheduler.await(fixture.store.compact());
    assertThat(fixture.fileSystem.hasSyncedText("body0")).isFalse();
  }

  private static void updateDocuments(
      StoreFixture fixture, SplittableRandom random, int updateCount) {
    for (int update = 0; update < updateCount; update++) {
      int index = random.nextInt(DOCUMENT_COUNT);
      fixture.write(
          "id" + index, ("body" + index).repeat(random.nextInt(1, 1 << random.nextInt(4, 11))));
      fixture.sync();
      fixture.scheduler.runUntil(() -> !fixture.store.isCompacting());
    }
  }

  private static long getRetiredBytes(StoreFixture fixture) {
    LogSegmentFiles files = ((SegmentStore) fixture.store).log.getFiles();
    return files.getStartPosition() - files.getView().getReachablePosition();
  }
}
