package io.purgedb.storage.segment;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.purgedb.model.DatabaseException;
import io.purgedb.storage.DiscardPolicy;
import io.purgedb.storage.ShardStore;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Unreadable blocks below a page cache that reads partial blocks and has large folios. */
class BadBlockTest {
  private static final int SEGMENT_BYTES = 256 << 10;

  private static final class SilentPeers implements DiscardPolicy {
    @Override
    public CompletableFuture<Void> awaitIntactPeers(ShardStore damaged) {
      return new CompletableFuture<>();
    }

    @Override
    public CompletableFuture<Boolean> awaitStartPermit() {
      return new CompletableFuture<>();
    }
  }

  private final StoreFixture fixture = StoreFixture.createWithShard(1, SEGMENT_BYTES);
  private final List<Throwable> haltCauses = new ArrayList<>();

  @BeforeEach
  void connectPeers() {
    fixture.process.setHaltHandler(haltCauses::add);
    fixture.fileSystem.setPageBytes(4096);
    fixture.fileSystem.setFolioBytes(64 << 10);
    fixture.hasIntactPeers = true;
    fixture.runMaintenance();
  }

  @Test
  void storeStartsWithAnUnreadableLastBlockOfItsManifest() {
    fixture.write("a", "body-a");
    fixture.sync();
    Path manifest = StoreFixture.DIRECTORY.resolve("manifest");
    int sizeBytes = fixture.fileSystem.readAllBytes(manifest).length;
    fixture.fileSystem.injectReadError(manifest, sizeBytes - 1);

    fixture.restart();

    assertThat(fixture.load("a").leaves()).hasSize(1);
    assertThat(fixture.fileSystem.readAllBytes(manifest)).hasSize(sizeBytes);
  }

  @Test
  void commitsPassTheUnreadableFirstAndLastBlocksOfReadySegments() {
    for (Path path : fixture.listSegments().subList(1, 3)) {
      fixture.fileSystem.injectReadError(path, 0);
      fixture.fileSystem.injectReadError(path, fixture.fileSystem.readAllBytes(path).length - 1);
    }

    writeDocuments(40);

    assertThat(haltCauses).isEmpty();
    fixture.restart();
    assertThat(fixture.store.hasDamagedLog()).isFalse();
    for (int index = 0; index < 40; index++) {
      assertThat(fixture.load("id" + index).leaves()).hasSize(1);
    }
  }

  @Test
  void badBlockDoesNotMaskTheRestOfItsFolio() {
    writeDocuments(100);
    for (Path path : fixture.listSegments().subList(0, 8)) {
      fixture.fileSystem.injectReadError(path, SEGMENT_BYTES / 2);
    }

    fixture.restart();

    assertThat(fixture.store.getScrubReadErrorCount()).isEqualTo(8);
  }

  @Test
  void eraserDiscardsNoNeighborBeforeThePeersPermitIt() {
    fixture.write("purged", "purged-body" + "x".repeat(10_000));
    fixture.write("neighbor", "neighbor-body");
    fixture.sync();
    fixture.write("purged", "successor");
    fixture.sync();
    fixture.store.setDiscardPolicy(new SilentPeers());
    fixture.purge("purged");
    injectReadError("neighbor-body");
    fixture.runMaintenance();

    fixture.fileSystem.clearReadErrors();
    fixture.restart();
    fixture.runMaintenance();

    assertThat(fixture.load("neighbor").leaves()).hasSize(1);
    assertThat(fixture.fileSystem.containsText("purged-body")).isFalse();
  }

  @Test
  void repairOfARecordReportsTheLaterRecordsOfItsBlock() {
    fixture.write("first", "x".repeat(10_000) + "end-of-first");
    fixture.write("neighbor", "neighbor-body");
    fixture.write("last", "x".repeat(10_000));
    fixture.sync();
    injectReadError("end-of-first");

    assertThatThrownBy(() -> fixture.load("first")).isInstanceOf(DatabaseException.class);
    fixture.runMaintenance();

    assertThat(fixture.fileSystem.containsText("neighbor-body")).isFalse();
    assertThat(fixture.load("neighbor").leaves()).as("the copy knows that it lacks it").isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void startKeepsARecordWhoseReadFailsTransiently(boolean losesMarker) {
    fixture.write("a", "body-a");
    fixture.sync();
    injectReadError("body-a");
    fixture.kill();
    if (losesMarker) {
      fixture.fileSystem.losePower(0);
    }

    fixture.open();
    fixture.process.setHaltHandler(haltCauses::add);
    fixture.store.setDiscardPolicy(new SilentPeers());
    fixture.runMaintenance();
    fixture.fileSystem.clearReadErrors();
    fixture.scheduler.runFor(Duration.ofSeconds(11));

    assertThat(haltCauses).singleElement().asString().contains("readable again");
    fixture.restart();
    assertThat(fixture.store.hasDamagedLog()).isFalse();
    assertThat(fixture.load("a").leaves()).hasSize(1);
  }

  @Test
  void storeThatAwaitsItsPeersClosesWithoutAWrite() {
    fixture.write("a", "body-a");
    fixture.sync();
    injectReadError("body-a");
    fixture.restart();
    fixture.store.setDiscardPolicy(new SilentPeers());
    long writtenBytes = fixture.fileSystem.getWrittenBytes();
    fixture.runMaintenance();

    fixture.scheduler.await(fixture.store.close());

    assertThat(fixture.fileSystem.getWrittenBytes()).isEqualTo(writtenBytes);
  }

  @Test
  void checksumFailureAfterARepairedBadBlockNeedsNoPeer() {
    fixture.write("first", "x".repeat(10_000) + "end-of-first");
    fixture.sync();
    injectReadError("end-of-first");
    assertThatThrownBy(() -> fixture.load("first")).isInstanceOf(DatabaseException.class);
    writeDocuments(40);
    fixture.scheduler.await(fixture.store.compact());
    fixture.runMaintenance();
    fixture.store.setDiscardPolicy(new SilentPeers());
    fixture.write("second", "body-of-second");
    fixture.sync();
    fixture.flipBitAt("body-of-second".getBytes(ISO_8859_1), 0);

    assertThatThrownBy(() -> fixture.load("second")).isInstanceOf(DatabaseException.class);
    CompletableFuture<Void> sync = fixture.store.awaitSync();
    fixture.runMaintenance();

    assertThat(sync).isCompleted();
  }

  private void writeDocuments(int count) {
    for (int index = 0; index < count; index++) {
      fixture.write("id" + index, "x".repeat(22_000));
      fixture.sync();
    }
  }

  private void injectReadError(String text) {
    Path path = fixture.fileSystem.findFilesContaining(text).getFirst();
    String content = fixture.fileSystem.readPlaintext(path);
    fixture.fileSystem.injectReadError(path, content.indexOf(text));
  }
}
