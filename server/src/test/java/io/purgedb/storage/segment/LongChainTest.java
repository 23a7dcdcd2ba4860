package io.purgedb.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.storage.PurgeCheckpoint;
import io.purgedb.storage.PurgeLog;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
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

  @Test
  void erasureWithoutPeersIgnoresAnUnreadableBlockBeforeTheChain() {
    List<Throwable> haltCauses = new ArrayList<>();
    fixture.process.setHaltHandler(haltCauses::add);
    fixture.write("other", "x".repeat(10_000) + "unreadable" + "x".repeat(5000));
    for (int index = 0; index < 10; index++) {
      fixture.write("hot", "secret" + index);
      fixture.sync();
    }
    Path path = fixture.fileSystem.findFilesContaining("unreadable").getFirst();
    String content = fixture.fileSystem.readPlaintext(path);
    fixture.fileSystem.injectReadError(path, content.indexOf("unreadable"));
    fixture.purge("hot");
    fixture.fileSystem.setCacheMissRate(1);

    PurgeLog purgeLog = fixture.getShard().getPurgeLog();
    fixture.scheduler.runUntil(
        () ->
            !haltCauses.isEmpty()
                || purgeLog.findCheckpoint(PurgeCheckpoint.ERASER).sequence()
                    == purgeLog.getSequence());

    assertThat(haltCauses).isEmpty();
    assertThat(fixture.fileSystem.hasSyncedText("secret")).isFalse();
  }
}
