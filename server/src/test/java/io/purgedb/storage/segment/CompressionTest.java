package io.purgedb.storage.segment;

import static io.purgedb.storage.segment.StoreFixture.encode;
import static io.purgedb.storage.segment.StoreFixture.toKey;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.model.Document;
import io.purgedb.storage.Compression;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CompressionTest {
  private static final String FIRST_TEXT = "first-diagnosis ".repeat(100);
  private static final String SECOND_TEXT = "second-diagnosis ".repeat(100);

  private final StoreFixture fixture = StoreFixture.createWithShard(1, 64 << 10);

  @ParameterizedTest
  @CsvSource({"NONE,false,false,false", "COMPACTION,true,false,true", "COMMIT,true,true,true"})
  void settingSelectsTheCompressedRecords(
      Compression compression,
      boolean compressesCreation,
      boolean compressesUpdate,
      boolean compressesCopy) {
    restartWith(compression);
    fixture.write("a", FIRST_TEXT);
    Document updated = fixture.write("a", SECOND_TEXT);
    fixture.sync();
    assertThat(isCompressed(FIRST_TEXT)).isEqualTo(compressesCreation);
    assertThat(isCompressed(SECOND_TEXT)).isEqualTo(compressesUpdate);

    fixture.scheduler.await(fixture.store.compact());

    assertThat(isCompressed(SECOND_TEXT)).isEqualTo(compressesCopy);
    assertThat(encode(fixture.load("a"))).isEqualTo(encode(updated));
    restartWith(Compression.NONE);
    assertThat(encode(fixture.load("a"))).isEqualTo(encode(updated));
  }

  @Test
  void scannerFindsACompressedBodyUntilItIsPurged() {
    restartWith(Compression.COMMIT);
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
    restartWith(Compression.COMPACTION);

    fixture.scheduler.await(fixture.store.compact());

    assertThat(fixture.getShard().getStatistics().liveBytes()).isLessThan(4000);
    assertThat(fixture.getShard().getRecordSizeBytes(toKey("a"))).isGreaterThan(5000);
    fixture.restart();
    assertThat(fixture.getShard().getRecordSizeBytes(toKey("a"))).isGreaterThan(5000);
  }

  private void restartWith(Compression compression) {
    fixture.config = fixture.config.withCompression(compression);
    fixture.restart();
  }

  /** Requires that the decoding scanner finds {@code text}. */
  private boolean isCompressed(String text) {
    assertThat(fixture.fileSystem.findFilesContaining(text)).isNotEmpty();
    return fixture.listSegments().stream()
        .map(path -> new String(fixture.fileSystem.readAllBytes(path), ISO_8859_1))
        .noneMatch(content -> content.contains(text));
  }
}
