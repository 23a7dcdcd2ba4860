package io.purgedb.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.storage.PurgeCheckpoint;
import io.purgedb.storage.PurgeLog;
import org.junit.jupiter.api.Test;

/** Each read of a chain waits for the one before it, so their number decides the erasure time. */
class LongChainTest {
  private static final int UPDATE_COUNT = 1000;

  private final StoreFixture fixture = StoreFixture.createWithShard(1, 4 << 20);

  @Test
  void erasureOfAnUncachedHotDocumentReadsManyRecordsAtOnce() {
    for (int index = 0; index < UPDATE_COUNT; index++) {
      fixture.write("hot", "secret" + index);
      fixture.sync();
    }
    fixture.purge("hot");
    fixture.fileSystem.setCacheMissRate(1);
    long readCount = fixture.fileSystem.getBlockingReadCount();

    PurgeLog purgeLog = fixture.getShard().getPurgeLog();
    fixture.scheduler.runUntil(
        () -> purgeLog.findCheckpoint(PurgeCheckpoint.ERASER).sequence() == purgeLog.getSequence());

    assertThat(fixture.fileSystem.hasSyncedText("secret")).isFalse();
    assertThat(fixture.fileSystem.getBlockingReadCount() - readCount).isLessThan(UPDATE_COUNT / 8);
  }
}
