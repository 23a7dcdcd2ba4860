package io.purgedb.index;

import static io.purgedb.index.IndexFixture.TEXT_INDEX;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.index.search.IdRange;
import io.purgedb.index.segment.IndexConfig;
import io.purgedb.storage.PurgeLog;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Compares the indexes with a naive model. No fault here justifies a rebuild, and a rebuild would
 * fail a query with 503, so these tests also show that no checkpoint is ahead of its commit.
 */
class IndexModelTest {
  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("purgedb.index.seeds", 30));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void agreesWithModelThroughCrashesAndWriteErrors(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    IndexConfig config = drawConfig(random);
    IndexFixture fixture = new IndexFixture(seed, config);
    fixture.indexDisk.setCacheMissRate(random.nextDouble() / 2);
    fixture.storeDisk.setCacheMissRate(random.nextDouble() / 2);
    IndexModel model = new IndexModel(fixture, 8 << random.nextInt(7));
    for (int round = 0; round < 25; round++) {
      applyChanges(model, random.nextInt(80));
      switch (random.nextInt(5)) {
        case 0 -> {
          fixture.crash(random.nextBoolean());
          fixture.open();
        }
        case 1 -> fixture.indexDisk.failAtOperation(random.nextInt(1, 20));
        case 2 -> model.verifyConcurrentSearch();
        default -> model.verifyIndexes();
      }
    }
    model.verifyIndexes();
    fixture.await(fixture.manager.close());
    assertThat(fixture.indexDisk.getOpenHandleCount()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recoversFromCrashAtEveryFileOperation(boolean losesPower) {
    int operationNumber = 0;
    boolean hasCrashed = true;
    while (hasCrashed) {
      IndexFixture fixture = new IndexFixture(1, IndexFixture.createConfig(6, 200, 1000));
      IndexModel model = new IndexModel(fixture, 24);
      fixture.indexDisk.crashAtOperation(++operationNumber, fixture.process::crash);
      applyChanges(model, 60);
      if (!fixture.process.isCrashed()) {
        fixture.await(fixture.compactIndexes());
      }
      hasCrashed = fixture.process.isCrashed();
      if (hasCrashed) {
        fixture.crash(losesPower);
        fixture.open();
        model.verifyIndexes();
        verifyErasureOfAll(model);
      }
    }
    assertThat(operationNumber).isGreaterThan(100);
  }

  @ParameterizedTest
  @CsvSource({"4096, 25000", "60000, 55000"})
  void agreesWithModelOnLargeSegments(int bufferDocumentCount, int changeCount) {
    IndexConfig defaults = IndexConfig.DEFAULT;
    IndexConfig config =
        new IndexConfig(
            defaults.erasureDeadlineNanos(),
            defaults.pollIntervalNanos(),
            defaults.commitIntervalNanos(),
            defaults.batchIntervalNanos(),
            defaults.bufferBudgetBytes(),
            bufferDocumentCount,
            defaults.maxBatchDocumentCount(),
            defaults.maxInlineBytes(),
            defaults.mergeFactor(),
            defaults.blockSizeBytes(),
            defaults.maxAwaitedBuildCount(),
            defaults.maxOpenFileCount());
    IndexFixture fixture = new IndexFixture(1, config);
    IndexModel model = new IndexModel(fixture, 24_000);
    for (int round = 0; round < 2; round++) {
      for (int count = 0; count < changeCount; count++) {
        model.applyRandomChange();
        if (count % 1000 == 0) {
          fixture.countHits("w3");
          fixture.listIds(IdRange.ALL);
        }
      }
      model.verifyIndexes();
      fixture.await(fixture.compactIndexes());
    }
    assertThat(fixture.getStatus(TEXT_INDEX).segmentCount()).isPositive();
    model.verifyIndexes();
  }

  static IndexConfig drawConfig(SplittableRandom random) {
    return new IndexConfig(
        Duration.ofSeconds(1).toNanos(),
        10_000_000,
        random.nextLong(1, 100_000_000),
        random.nextLong(1, 100_000_000),
        1 << random.nextInt(10, 18),
        1 << random.nextInt(8),
        1 << random.nextInt(6),
        random.nextBoolean() ? 0 : 1000,
        random.nextInt(2, 5),
        1 << random.nextInt(10),
        Integer.MAX_VALUE,
        IndexConfig.DEFAULT.maxOpenFileCount());
  }

  private static void applyChanges(IndexModel model, int changeCount) {
    for (int count = 0; count < changeCount && !model.fixture.process.isCrashed(); count++) {
      model.applyRandomChange();
      model.fixture.scheduler.runFor(Duration.ofNanos(model.random.nextLong(6_000_000)));
    }
  }

  private static void verifyErasureOfAll(IndexModel model) {
    IndexFixture fixture = model.fixture;
    model.ids.forEach(fixture::purge);
    fixture.await(fixture.compactIndexes());
    assertThat(fixture.indexDisk.listAllFiles())
        .allMatch(path -> path.getFileName().toString().equals("manifest"));
    PurgeLog purgeLog = fixture.copy.getPurgeLog();
    assertThat(purgeLog.findCheckpoint("index/7").sequence()).isEqualTo(purgeLog.getSequence());
    assertThat(purgeLog.findCheckpoint("index/ids").sequence()).isEqualTo(purgeLog.getSequence());
  }
}
