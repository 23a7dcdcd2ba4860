package io.purgedb.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.runtime.io.AtomicFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;

/** A rename on a full disk can fail, because the directory needs another block. */
class FullDirectoryTest {
  private final StoreFixture fixture = StoreFixture.createWithShard(1, 16 << 10);

  @Test
  void compactionDeletesASegmentThatItCannotRename() {
    for (int index = 0; index < 50; index++) {
      fixture.write("id" + index, "x".repeat(2000));
      fixture.sync();
    }

    for (int index = 0; index < 500; index++) {
      fixture.fileSystem.fillDirectories();
      fixture.write("id" + index % 50, "y".repeat(2000));
      fixture.sync();
    }

    fixture.restart();
    assertThat(fixture.store.hasDamagedLog()).isFalse();
    for (int index = 0; index < 50; index++) {
      assertThat(fixture.load("id" + index).leaves()).hasSize(1);
    }
  }

  @Test
  void requestedCompactionFinishesInAFullDirectory() {
    for (int index = 0; index < 50; index++) {
      fixture.write("id" + index, "x".repeat(2000));
      fixture.sync();
    }
    fixture.runMaintenance();
    fixture.fileSystem.fillDirectories();

    fixture.scheduler.await(fixture.store.compact());

    fixture.restart();
    assertThat(fixture.store.hasDamagedLog()).isFalse();
    for (int index = 0; index < 50; index++) {
      assertThat(fixture.load("id" + index).leaves()).hasSize(1);
    }
  }

  @Test
  void fileIsErasedWithoutARename() throws IOException {
    AtomicFile file = AtomicFile.createErasing(fixture.fileSystem, Path.of("/store/file"));
    file.replaceContent(ByteBuffer.wrap("content".getBytes(StandardCharsets.UTF_8)));
    fixture.fileSystem.setUnerasedReleaseListener("content", Assertions::fail);
    fixture.fileSystem.fillDirectories();

    file.eraseFile();

    assertThat(fixture.fileSystem.exists(file.getPath())).isFalse();
  }
}
