package io.purgedb.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import io.purgedb.index.feed.IndexStatus;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The erasure of replaced segment files that an index retains for reuse. */
class FileReuseTest {
  @ParameterizedTest
  @ValueSource(strings = {"compaction", "deadline", "restart"})
  void erasesPurgedTermFromSpareFiles(String trigger) {
    IndexFixture fixture = new IndexFixture(1, IndexFixture.createConfig(4, 1 << 20, 1000));
    fixture.indexDisk.setUnerasedReleaseListener(
        "ecretterm", () -> fail("a deleted file has the term"));
    // The size of the index bounds that of its spare files.
    for (int index = 0; index < 100; index++) {
      fixture.write("earlier" + index, "word" + index);
    }
    fixture.waitUntilIdle();
    fixture.scheduler.await(fixture.compactIndexes());
    fixture.write("purged", "secretterm");
    // Only one live segment has the term, so a second file with it is a spare one.
    for (int index = 0; fixture.indexDisk.findFilesContaining("ecretterm").size() < 2; index++) {
      assertThat(index).isLessThan(200);
      fixture.write("id" + index, "other");
      fixture.waitUntilIdle();
    }
    fixture.purge("purged");
    fixture.waitUntilIdle();
    if (trigger.equals("restart")) {
      fixture.crash(false);
      fixture.open();
    }
    if (trigger.equals("compaction")) {
      fixture.scheduler.await(fixture.compactIndexes());
    } else {
      fixture.scheduler.runFor(IndexFixture.ERASURE_DEADLINE);
    }
    assertThat(fixture.indexDisk.hasSyncedText("ecretterm")).isFalse();
  }

  @Test
  void diskSizeIncludesSpareFiles() {
    IndexFixture fixture = new IndexFixture(1, IndexFixture.createConfig(4, 1 << 20, 1000));
    for (int index = 0; index < 100; index++) {
      fixture.write("id" + index, "word" + index);
      fixture.scheduler.runFor(IndexFixture.COMMIT_INTERVAL);
    }
    fixture.waitUntilIdle();
    List<Path> segmentPaths =
        fixture.indexDisk.listAllFiles().stream()
            .filter(path -> path.toString().matches(".*-7-first/.*seg.*"))
            .toList();
    IndexStatus status = fixture.getStatus(IndexFixture.TEXT_INDEX);

    assertThat(segmentPaths).hasSizeGreaterThan(status.segmentCount());
    assertThat(status.diskSizeBytes())
        .isEqualTo(
            segmentPaths.stream()
                .mapToLong(path -> fixture.indexDisk.readAllBytes(path).length)
                .sum());
  }

  @Test
  void erasesPurgedTermOfASmallIndexLongBeforeTheDeadline() {
    IndexFixture fixture =
        new IndexFixture(
            1,
            IndexFixture.createConfig(4, 1 << 20, 1000)
                .withErasureDeadlineNanos(Duration.ofMinutes(10).toNanos()));
    fixture.write("purged", "secretterm");
    for (int index = 0; index < 100; index++) {
      fixture.write("id" + index, "word" + index);
    }
    fixture.waitUntilIdle();
    assertThat(fixture.indexDisk.findFilesContaining("ecretterm")).isNotEmpty();

    fixture.purge("purged");
    fixture.scheduler.runFor(Duration.ofSeconds(70));

    assertThat(fixture.indexDisk.findFilesContaining("ecretterm")).isEmpty();
  }
}
