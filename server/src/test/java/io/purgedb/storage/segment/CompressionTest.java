package io.purgedb.storage.segment;

import static io.purgedb.storage.segment.StoreFixture.encode;
import static io.purgedb.storage.segment.StoreFixture.toKey;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.model.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CompressionTest {
  private static final String FIRST_TEXT = "first-diagnosis ".repeat(100);
  private static final String SECOND_TEXT = "second-diagnosis ".repeat(100);

  private final StoreFixture fixture = StoreFixture.createWithShard(1, 64 << 10);

  @Test
  void compressesNewAndMovedRecordsOnceTheLogReachesTheThreshold() {
    restartWithThreshold(100_000);
    Document written = fixture.write("a", FIRST_TEXT);
    fixture.write("large", "x".repeat(100_000));
    fixture.write("b", SECOND_TEXT);
    fixture.sync();
    assertThat(isCompressed(FIRST_TEXT)).isFalse();
    assertThat(isCompressed(SECOND_TEXT)).isTrue();

    fixture.scheduler.await(fixture.store.compact());
    fixture.restart();

    assertThat(isCompressed(FIRST_TEXT)).isTrue();
    assertThat(encode(fixture.load("a"))).isEqualTo(encode(written));
    restartWithThreshold(Long.MAX_VALUE);
    assertThat(encode(fixture.load("a"))).isEqualTo(encode(written));
  }

  @Test
  void scannerFindsACompressedBodyUntilItIsPurged() {
    restartWithThreshold(0);
    fixture.write("purged", FIRST_TEXT);
    fixture.write("retained", SECOND_TEXT);
    fixture.sync();
    assertThat(isCompressed(FIRST_TEXT)).isTrue();

    fixture.purge("purged");
    fixture.runMaintenance();

    assertThat(fixture.fileSystem.containsText(FIRST_TEXT)).isFalse();
    assertThat(fixture.fileSystem.containsText(SECOND_TEXT)).isTrue();
    assertThat(fixture.fileSystem.hasSyncedText(SECOND_TEXT)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 8, 26})
  void recordSizeBoundsTheLoadedSizeAfterCompactionAndRestart(int letterCount) {
    StringBuilder text = new StringBuilder();
    fixture
        .scheduler
        .createRandom()
        .ints(5000, 'a', 'a' + letterCount)
        .forEach(text::appendCodePoint);
    fixture.write("a", text.toString());
    fixture.sync();
    restartWithThreshold(0);

    fixture.scheduler.await(fixture.store.compact());

    assertThat(fixture.getShard().getStatistics().liveBytes()).isLessThan(4000);
    assertThat(fixture.getShard().getRecordSizeBytes(toKey("a"))).isGreaterThan(5000);
    fixture.restart();
    assertThat(fixture.getShard().getRecordSizeBytes(toKey("a"))).isGreaterThan(5000);
  }

  private void restartWithThreshold(long thresholdBytes) {
    fixture.config = fixture.config.withCompressionThreshold(thresholdBytes);
    fixture.restart();
  }

  /** Requires that the decoding scanner finds {@code text}. */
  private boolean isCompressed(String text) {
    assertThat(fixture.fileSystem.findFilesContaining(text)).isNotEmpty();
    return fixture.listSegments().stream()
        .map(path -> fixture.fileSystem.readPlaintext(path))
        .noneMatch(content -> content.contains(text));
  }
}
