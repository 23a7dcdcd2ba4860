package io.purgedb.storage.segment;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.purgedb.model.DatabaseException;
import io.purgedb.testing.KnownBugs;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class UnreadableSectorTest {
  private static final String PADDING = "x".repeat(10_000);

  private final StoreFixture fixture = StoreFixture.createWithShard(1, 256 << 10);

  @BeforeEach
  void writeDocuments() {
    fixture.process.setHaltHandler(_ -> {});
    for (String id : List.of("a", "b", "c")) {
      fixture.write(id, PADDING + "body-" + id + PADDING);
      fixture.sync();
    }
  }

  @Test
  void readReportsDamageWithoutHalting() {
    long integrityId = fixture.getShard().getIntegrityId();
    injectReadError("body-a");

    assertThatThrownBy(() -> fixture.load("a")).isInstanceOf(DatabaseException.class);

    assertThat(fixture.process.isCrashed()).isFalse();
    assertThat(fixture.getShard().getIntegrityId()).isNotEqualTo(integrityId);
    assertThat(fixture.load("b").leaves()).hasSize(1);
    fixture.write("a", "repaired");
    fixture.runMaintenance();
    fixture.restart();
    assertThat(fixture.load("a").leaves()).hasSize(1);
    assertThat(fixture.fileSystem.findFilesContaining("body-a")).isEmpty();
  }

  @Test
  void scrubberContinuesAfterAReadError() {
    injectReadError("body-a");
    fixture.flipBitAt("body-c".getBytes(ISO_8859_1), 100);

    fixture.scheduler.runFor(Duration.ofMinutes(6));

    assertThat(fixture.fileSystem.findFilesContaining("body-a")).isEmpty();
    assertThat(fixture.fileSystem.findFilesContaining("body-c")).isEmpty();
    assertThat(fixture.load("b").leaves()).hasSize(1);
  }

  @Test
  void opensWithAnUnreadableSectorBeforeTheLastCommit() {
    injectReadError("body-a");

    fixture.restart();

    assertThatThrownBy(() -> fixture.load("a")).isInstanceOf(DatabaseException.class);
    assertThat(fixture.load("c").leaves()).hasSize(1);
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

  private void injectReadError(String text) {
    Path path = fixture.fileSystem.findFilesContaining(text).getFirst();
    String content = new String(fixture.fileSystem.readAllBytes(path), ISO_8859_1);
    fixture.fileSystem.injectReadError(path, content.indexOf(text));
  }
}
