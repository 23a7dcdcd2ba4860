package io.purgedb.storage.segment;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.model.Document;
import io.purgedb.model.ShardId;
import io.purgedb.storage.ShardStore;
import io.purgedb.storage.StoreConfig;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The rewrite after a dropped copy, beside a steady stream of writes, in simulated time. */
class DroppedCopyTest {
  private static final ShardId DROPPED_SHARD = new ShardId(1, 1);
  private static final int DOCUMENT_COUNT = 120_000;
  private static final String TEXT = "x".repeat(1000);
  private static final Duration WRITE_PERIOD = Duration.ofMillis(1);

  /** Has the large segments and the commit interval of a large log under load. */
  private static final StoreConfig LARGE_LOG_CONFIG =
      new StoreConfig(
          8 << 20,
          8 << 20,
          Duration.ofMillis(5).toNanos(),
          StoreConfig.DEFAULT.maintenancePeriodNanos(),
          Long.MAX_VALUE,
          0,
          StoreConfig.DEFAULT.maxUnsyncedBytes(),
          StoreConfig.DEFAULT.compactionBytesPerSecond(),
          StoreConfig.DEFAULT.registryFlushCount());

  private final LongArrayList writeNanos = new LongArrayList();
  private StoreFixture fixture;
  private long initialBytes;
  private long peakBytes;

  @Test
  void rewriteNeedsNoFurtherSpaceAndReleasesThatOfTheCopy() {
    dropCopy(StoreConfig.DEFAULT, 3, 1000 << 20);
    assertThat(peakBytes).isLessThanOrEqualTo(initialBytes);
    assertThat(fixture.store.getDiskUsage().logBytes()).isLessThan(initialBytes * 4 / 5);
  }

  @Test
  void fastDiskRewritesNearTheConfiguredRate() {
    assertThat(dropCopy(LARGE_LOG_CONFIG, 8, 1000 << 20))
        .isGreaterThan(0.8 * LARGE_LOG_CONFIG.compactionBytesPerSecond());
  }

  @Test
  void slowDiskKeepsItsCommitsShort() {
    dropCopy(LARGE_LOG_CONFIG, 8, 30 << 20);
    long medianNanos = writeNanos.longStream().sorted().toArray()[writeNanos.size() / 2];
    assertThat(Duration.ofNanos(medianNanos)).isLessThan(Duration.ofMillis(15));
  }

  /**
   * Drops one document in {@code period}, and returns the bytes that the rewrite passed a second.
   */
  private double dropCopy(StoreConfig config, int period, long diskBytesPerSecond) {
    fixture = new StoreFixture(1, config);
    ShardStore retained = fixture.store.createShard(StoreFixture.SHARD);
    ShardStore dropped = fixture.store.createShard(DROPPED_SHARD);
    for (int index = 0; index < DOCUMENT_COUNT; index++) {
      putDocument(index % period == 0 ? dropped : retained, "document" + index);
      if (index % 500 == 0) {
        fixture.sync();
      }
    }
    fixture.scheduler.runFor(Duration.ofSeconds(3));
    fixture.process.limitWriteRate(fixture.fileSystem::getWrittenBytes, diskBytesPerSecond);
    initialBytes = fixture.store.getDiskUsage().logBytes();

    long startNanos = fixture.scheduler.getNanos();
    CompletableFuture<Void> rewrite = fixture.store.dropShard(DROPPED_SHARD);
    for (int index = 0; !rewrite.isDone(); index++) {
      long writeStartNanos = fixture.scheduler.getNanos();
      putDocument(retained, "later" + index);
      retained
          .awaitSync()
          .thenRun(() -> writeNanos.add(fixture.scheduler.getNanos() - writeStartNanos));
      fixture.scheduler.runFor(WRITE_PERIOD);
      peakBytes = Math.max(peakBytes, fixture.store.getDiskUsage().logBytes());
    }
    return initialBytes * 1e9 / (fixture.scheduler.getNanos() - startNanos);
  }

  private static void putDocument(ShardStore copy, String id) {
    Document absent = Document.createAbsent(StoreFixture.toKey(id));
    Document document =
        StoreFixture.applyEdit(
            absent, StoreFixture.createUpdate(absent, id, StoreFixture.createContent(TEXT)));
    copy.put(absent, document, id.getBytes(UTF_8));
  }
}
