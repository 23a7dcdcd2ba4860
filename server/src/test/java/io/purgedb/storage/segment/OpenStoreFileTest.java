package io.purgedb.storage.segment;

import static io.purgedb.storage.segment.StoreFixture.toKey;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.model.Document;
import io.purgedb.model.Edit;
import io.purgedb.model.ShardId;
import io.purgedb.storage.ShardStore;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** The file descriptors of a store. */
class OpenStoreFileTest {
  private static final int FILE_COUNT = 256;

  @Test
  void logFilesDoNotAllStayOpen() {
    StoreFixture fixture = StoreFixture.createWithShard(1, 4096);
    fixture.fileSystem.setMaxOpenHandleCount(StoreFixture.DESCRIPTOR_COUNT / 4);
    for (int index = 0; fixture.listSegments().size() < FILE_COUNT; index++) {
      fixture.write("id" + index, "x".repeat(8000));
      fixture.sync();
    }
    fixture.restart();
    for (int index = 1; index < FILE_COUNT; index += 2) {
      fixture.purge("id" + index);
    }
    fixture.runMaintenance();

    assertThat(fixture.load("id0").leaves()).hasSize(1);
    assertThat(fixture.listSegments().size() + fixture.listHeaderFiles().size())
        .isGreaterThanOrEqualTo(FILE_COUNT);
    assertFewOpenFiles(fixture);
  }

  @Test
  void exhaustedDescriptorsAreTakenFromIdleFiles() {
    StoreFixture fixture = StoreFixture.createWithShard(1, 4096);
    for (int index = 0; index < 40; index++) {
      if (index == 20) {
        fixture.fileSystem.setMaxOpenHandleCount(fixture.fileSystem.getOpenHandleCount() - 2);
      }
      fixture.write("id" + index, "x".repeat(8000));
      fixture.sync();
    }

    assertThat(fixture.load("id0").leaves()).hasSize(1);
    assertThat(fixture.load("id39").leaves()).hasSize(1);
  }

  @Test
  void registryFilesDoNotAllStayOpen() {
    StoreFixture fixture =
        new StoreFixture(1, StoreFixture.createConfig(1 << 20, Long.MAX_VALUE, 64 << 20, 1));
    byte[] id = "a".getBytes(UTF_8);
    Document absent = Document.createAbsent(toKey("a"));
    Document written =
        StoreFixture.applyEdit(
            absent, StoreFixture.createUpdate(absent, "a", StoreFixture.createContent("text")));
    Document purged = StoreFixture.applyEdit(written, new Edit.PurgeAll(id));
    for (int index = 0; index < FILE_COUNT; index++) {
      ShardStore copy = fixture.store.createShard(new ShardId(1, index));
      copy.put(absent, written, id);
      copy.put(written, purged, id);
    }
    fixture.scheduler.runFor(Duration.ofSeconds(30));

    assertThat(fixture.listRegistryFiles()).hasSize(FILE_COUNT);
    assertFewOpenFiles(fixture);
  }

  private static void assertFewOpenFiles(StoreFixture fixture) {
    int openCount = fixture.fileSystem.getOpenHandleCount();
    assertThat(openCount).isLessThan(StoreFixture.DESCRIPTOR_COUNT / 4);
  }
}
