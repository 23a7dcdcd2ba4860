package io.purgedb.storage.segment;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.purgedb.testing.KnownBugs;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class UnreadableSectorTest {
  private static final String PADDING = "x".repeat(10_000);

  private final StoreFixture fixture = StoreFixture.createWithShard(1, 256 << 10);
  private final List<Throwable> haltCauses = new ArrayList<>();

  @BeforeEach
  void writeDocuments() {
    fixture.process.setHaltHandler(haltCauses::add);
    for (String id : List.of("a", "b", "c")) {
      fixture.write(id, PADDING + "body-" + id + PADDING);
      fixture.sync();
    }
  }

  @Test
  void failedReadDiscardsNoRecordWithoutIntactPeers() {
    long integrityId = fixture.getShard().getIntegrityId();
    injectReadError("body-a");

    assertThatThrownBy(() -> fixture.load("a"));

    assertThat(fixture.getShard().getIntegrityId()).isEqualTo(integrityId);
    assertThat(fixture.fileSystem.findFilesContaining("body-a")).isNotEmpty();
    KnownBugs.expectFailure("N123", () -> assertThat(haltCauses).isEmpty());
  }

  @Test
  void unreadableLastBatchIsNotDiscardedAsTorn() {
    injectReadError("body-c");
    fixture.kill();
    fixture.fileSystem.losePower(0);

    Throwable failure = catchThrowableOfType(UncheckedIOException.class, fixture::open);

    assertThat(fixture.fileSystem.findFilesContaining("body-c")).isNotEmpty();
    KnownBugs.expectFailure("N123", () -> assertThat(failure).isNull());
  }

  @Test
  void failedReadLosesOnlyItsRecordWithIntactPeers() {
    long integrityId = fixture.getShard().getIntegrityId();
    connectPeers();
    injectReadError("body-a");

    assertThatThrownBy(() -> fixture.load("a")).hasMessageContaining("damaged");
    fixture.runMaintenance();

    assertThat(haltCauses).isEmpty();
    assertThat(fixture.getShard().getIntegrityId()).isNotEqualTo(integrityId);
    assertThat(fixture.load("b").leaves()).hasSize(1);
    assertThat(fixture.fileSystem.findFilesContaining("body-a")).isEmpty();
    assertThat(fixture.store.getScrubReadErrorCount()).isEqualTo(1);
  }

  @Test
  void eraserOverwritesABodyThatEndsInAnUnreadableBlock() {
    connectPeers();
    fixture.write("purged", "first-word" + PADDING + "last-word");
    fixture.sync();
    fixture.write("purged", "successor");
    fixture.sync();
    fixture.fileSystem.setPageBytes(4096);
    injectReadError("last-word");

    fixture.purge("purged");
    fixture.runMaintenance();

    assertThat(haltCauses).isEmpty();
    assertThat(fixture.fileSystem.containsText("-word")).isFalse();
    assertThat(fixture.load("c").leaves()).hasSize(1);
  }

  @Test
  void storeWithAnUnreadableLastBatchStartsAndRecoversFromIntactPeers() {
    long continuityId = fixture.getShard().getContinuityId();
    injectReadError("body-c");
    fixture.kill();
    fixture.fileSystem.losePower(0);
    fixture.hasIntactPeers = true;

    fixture.open();
    fixture.scheduler.runUntil(() -> !fixture.store.isAwaitingStartPermit());

    // No commit has run yet, so only the cleanup of the start can have erased the record.
    assertThat(fixture.fileSystem.findFilesContaining("body-c")).isEmpty();
    fixture.runMaintenance();
    assertThat(fixture.getShard().getContinuityId()).isNotEqualTo(continuityId);
    assertThat(fixture.load("b").leaves()).hasSize(1);
    assertThat(fixture.fileSystem.findFilesContaining("body-c")).isEmpty();
  }

  @Test
  void deviceWithManyUnreadableBlocksStopsTheNode() {
    connectPeers();
    fixture.write("large", "x".repeat(600_000));
    fixture.sync();
    for (Path path : fixture.listSegments()) {
      for (int offset = fixture.fileSystem.readAllBytes(path).length - 1;
          offset > 0;
          offset -= 4096) {
        fixture.fileSystem.injectReadError(path, offset);
      }
    }
    long integrityId = fixture.getShard().getIntegrityId();

    assertThatThrownBy(() -> fixture.load("large"));

    assertThat(haltCauses).hasSize(1);
    assertThat(fixture.getShard().getIntegrityId()).isEqualTo(integrityId);
  }

  private void connectPeers() {
    fixture.hasIntactPeers = true;
    fixture.runMaintenance();
  }

  @Test
  void scrubberReportsAnUnreadableSector() {
    fixture.scheduler.runFor(Duration.ofMinutes(6));
    assertThat(fixture.store.getScrubReadErrorCount()).isZero();

    injectReadError("body-a");
    fixture.scheduler.runFor(Duration.ofMinutes(11));

    assertThat(fixture.store.getScrubReadErrorCount()).isEqualTo(1);
    assertThat(haltCauses).isEmpty();
  }

  private void injectReadError(String text) {
    Path path = fixture.fileSystem.findFilesContaining(text).getFirst();
    String content = new String(fixture.fileSystem.readAllBytes(path), ISO_8859_1);
    fixture.fileSystem.injectReadError(path, content.indexOf(text));
  }
}
