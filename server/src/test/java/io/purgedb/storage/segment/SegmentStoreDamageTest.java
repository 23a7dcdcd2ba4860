package io.purgedb.storage.segment;

import static io.purgedb.storage.segment.StoreFixture.DIRECTORY;
import static io.purgedb.storage.segment.StoreFixture.encode;
import static io.purgedb.storage.segment.StoreFixture.toKey;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.Edit;
import io.purgedb.model.EditRules;
import io.purgedb.model.Verdict;
import io.purgedb.runtime.io.FileHandle;
import io.purgedb.runtime.io.Marker;
import io.purgedb.storage.ShardStore;
import io.purgedb.storage.log.FileHeader;
import io.purgedb.storage.state.DataRecords;
import io.purgedb.testing.SimulatedFileSystem;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SegmentStoreDamageTest {
  private final StoreFixture fixture = StoreFixture.createWithShard(1, 4096);
  private final long continuityId = fixture.store.getContinuityId();
  private final long integrityId = fixture.getShard().getIntegrityId();

  @Test
  void changesContinuityIdForOldDiskOnlyOnce() {
    SimulatedFileSystem.Snapshot oldDisk = fixture.fileSystem.createSnapshot();
    fixture.write("a", "one");
    fixture.sync();
    fixture.kill();
    fixture.fileSystem.restore(oldDisk);
    fixture.open();
    fixture.restart();
    long newContinuityId = fixture.store.getContinuityId();
    assertThat(newContinuityId).isNotEqualTo(continuityId);
    fixture.scheduler.await(fixture.getShard().awaitSync());
    fixture.restart();
    assertThat(fixture.store.getContinuityId()).isEqualTo(newContinuityId);
    assertThat(fixture.getShard().getIntegrityId()).isEqualTo(integrityId);
  }

  @Test
  void haltsAndInvalidatesMarkerWhenSyncFails() {
    fixture.runMaintenance();
    List<Throwable> causes = new ArrayList<>();
    fixture.process.setHaltHandler(causes::add);
    fixture.write("a", "one");
    CompletableFuture<Void> sync = fixture.store.awaitSync();
    fixture.fileSystem.failAtOperation(2);
    fixture.runMaintenance();
    assertThat(causes).singleElement().isInstanceOf(IOException.class);
    assertThat(sync).isNotDone();
    fixture.restart();
    assertThat(fixture.store.getContinuityId()).isNotEqualTo(continuityId);
  }

  @Test
  void forgetsDamagedDocumentInsteadOfRevivingOlderState() {
    List<ShardStore> damaged = new ArrayList<>();
    fixture.store.setDamageListener(damaged::add);
    fixture.write("a", "older");
    fixture.write("a", "newer");
    Document neighbor = fixture.write("b", "kept");
    fixture.sync();
    fixture.flipBitAt("newer".getBytes(UTF_8), 0);
    assertThatThrownBy(() -> fixture.load("a")).isInstanceOf(DatabaseException.class);
    assertThat(damaged).containsExactly(fixture.getShard());
    fixture.sync();
    fixture.restart();
    assertThat(fixture.getShard().getIntegrityId()).isNotEqualTo(integrityId);
    assertThat(fixture.getShard().getDigest(toKey("a"))).isEqualTo(Document.ABSENT_DIGEST);
    assertThat(encode(fixture.load("b"))).isEqualTo(encode(neighbor));
    assertThat(encode(fixture.write("a", "refetched"))).isEqualTo(encode(fixture.load("a")));
  }

  @Test
  void erasesBodiesBehindDamagedLinkWithoutReportingLoss() {
    fixture.write("a", "first-secret");
    Document second = fixture.write("a", "second-secret");
    fixture.write("a", "third-secret");
    fixture.sync();
    fixture.flipHeaderBit(second);
    fixture.purge("a");
    fixture.runMaintenance();
    assertThat(fixture.fileSystem.findFilesContaining("secret")).isEmpty();
    assertThat(fixture.getShard().getIntegrityId()).isEqualTo(integrityId);
  }

  @Test
  void skipsDamagedHeaderInReplayAndChangesBothIds() {
    Document lost = fixture.write("a", "secret");
    fixture.sync();
    Document later = fixture.write("b", "kept");
    fixture.sync();
    fixture.flipHeaderBit(lost);
    fixture.restart();
    assertThat(fixture.store.getContinuityId()).isNotEqualTo(continuityId);
    assertThat(fixture.getShard().getIntegrityId()).isNotEqualTo(integrityId);
    assertThat(encode(fixture.load("b"))).isEqualTo(encode(later));
    fixture.runMaintenance();
    assertThat(fixture.fileSystem.findFilesContaining("secret")).isEmpty();
  }

  @Test
  void keepsWritesAfterLosingAnySegmentFile() throws IOException {
    writeDocuments(20);
    fixture.runMaintenance();
    SimulatedFileSystem.Snapshot disk = fixture.fileSystem.createSnapshot();
    List<Path> segments = fixture.listSegments();
    for (Path lostPath : segments) {
      fixture.kill();
      fixture.fileSystem.restore(disk);
      fixture.fileSystem.delete(lostPath);
      fixture.open();
      if (fixture.getShard() == null) {
        assertThat(lostPath).isEqualTo(segments.getFirst());
        fixture.store.createShard(StoreFixture.SHARD);
      }
      Document document = fixture.write("new", "x".repeat(40_000));
      fixture.sync();
      fixture.restart();
      assertThat(encode(fixture.load("new"))).isEqualTo(encode(document));
    }
  }

  @Test
  void replaysLogWhenSnapshotOrManifestCopyIsDamaged() {
    writeDocuments(20);
    fixture.scheduler.await(fixture.store.close());
    fixture.fileSystem.flipBit(DIRECTORY.resolve("snapshot"), 100);
    fixture.fileSystem.flipBit(DIRECTORY.resolve("manifest"), 20);
    fixture.restart();
    assertThat(fixture.getShard().getStatistics().documentCount()).isEqualTo(20);
    assertThat(fixture.store.getContinuityId()).isEqualTo(continuityId);
  }

  @Test
  void recoversDocumentsWithoutManifest() throws IOException {
    writeDocuments(20);
    fixture.scheduler.await(fixture.store.compact());
    fixture.kill();
    fixture.fileSystem.delete(DIRECTORY.resolve("manifest"));
    fixture.open();
    assertThat(fixture.getShard().getStatistics().documentCount()).isEqualTo(20);
  }

  @Test
  void refusesUnknownFormatVersion() throws IOException {
    fixture.kill();
    Path path = DIRECTORY.resolve("manifest");
    ByteBuffer header = ByteBuffer.wrap(fixture.fileSystem.readAllBytes(path)).putInt(4, 99);
    CRC32C checksum = new CRC32C();
    checksum.update(header.array(), 0, FileHeader.SIZE_BYTES - 4);
    try (FileHandle file = fixture.fileSystem.open(path)) {
      file.write(header.putInt(FileHeader.SIZE_BYTES - 4, (int) checksum.getValue()), 0);
    }
    assertThatThrownBy(fixture::open).hasMessageContaining("format version 99");
  }

  @Test
  void erasesPurgeThatFollowsLossOfLastPurgeRecord() {
    fixture.getShard().getPurgeLog().registerCheckpoint("peer/1", 0);
    fixture.purge("purged-id");
    fixture.write("b", "secret");
    fixture.runMaintenance();
    // The header checksum ends 17 bytes before the id: the key and the id's length lie between.
    fixture.flipBitAt("purged-id".getBytes(UTF_8), -18);
    fixture.restart();
    fixture.runMaintenance();
    fixture.purge("b");
    fixture.runMaintenance();
    assertThat(fixture.getShard().getIntegrityId()).isNotEqualTo(integrityId);
    assertThat(fixture.fileSystem.findFilesContaining("secret")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"delete", "truncate", "delete with successors"})
  void reportsTheLossOfAnySegmentFileAfterAReboot(String fault) throws IOException {
    writeDocuments(20);
    fixture.runMaintenance();
    fixture.kill();
    SimulatedFileSystem.Snapshot disk = fixture.fileSystem.createSnapshot();
    List<Path> segments = fixture.listSegments();

    for (int index = 1; index < segments.size(); index++) {
      fixture.kill();
      fixture.fileSystem.losePower();
      fixture.fileSystem.restore(disk);
      int endIndex = fault.equals("delete with successors") ? segments.size() : index + 1;
      for (Path path : segments.subList(index, endIndex)) {
        fixture.fileSystem.delete(path);
        if (fault.equals("truncate")) {
          fixture.fileSystem.open(path).close();
        }
      }
      fixture.open();
      // The evidence must survive a crash before the first commit.
      fixture.restart();

      assertThat(fixture.getShard().getLossId()).as("segment %d", index).isNotZero();
    }
  }

  @Test
  void reportsTheLossOfASegmentFileBeforeTheSnapshot() throws IOException {
    writeDocuments(20);
    fixture.scheduler.await(fixture.store.close());
    fixture.fileSystem.delete(fixture.listSegments().get(1));

    fixture.restart();

    assertThat(fixture.getShard().getLossId()).isNotZero();
  }

  @Test
  void forgetsADocumentWhoseHistoryRecordIsLostInReplay() {
    Document document = fixture.load("a");
    while (DataRecords.collectArchiveIds(document).length == 0) {
      Edit edit = StoreFixture.createUpdate(document, "a", StoreFixture.createContent("text"));
      Document next =
          ((Verdict.Admitted) EditRules.evaluate(document, edit, 1000))
              .mutation()
              .applyTo(document);
      fixture.getShard().put(document, next, edit.id());
      document = next;
    }
    Document neighbor = fixture.write("b", "x".repeat(40_000));
    fixture.runMaintenance();
    long archiveId = DataRecords.collectArchiveIds(document)[0];
    fixture.flipBitAt(ByteBuffer.allocate(Long.BYTES).putLong(archiveId).array(), 0);

    fixture.restart();

    assertThat(fixture.getShard().getDigest(toKey("a"))).isEqualTo(Document.ABSENT_DIGEST);
    assertThat(encode(fixture.load("b"))).isEqualTo(encode(neighbor));
  }

  @Test
  void erasesAPurgedBodyInAFileThatWasCopiedBeforeTheOthers() throws IOException {
    fixture.write("a", "secret");
    writeDocuments(20);
    Path firstSegment = fixture.listSegments().getFirst();
    byte[] earlyCopy = fixture.fileSystem.readAllBytes(firstSegment);
    fixture.purge("a");
    fixture.runMaintenance();
    SimulatedFileSystem.Snapshot lateCopy = fixture.fileSystem.createSnapshot();
    writeDocuments(1);
    fixture.kill();
    fixture.fileSystem.restore(lateCopy);
    try (FileHandle file = fixture.fileSystem.open(firstSegment)) {
      file.write(ByteBuffer.wrap(earlyCopy), 0);
    }

    fixture.open();

    assertThat(fixture.fileSystem.findFilesContaining("secret")).isNotEmpty();
    boolean wasAuditBlocked = fixture.store.hasUnreachableRecords();
    fixture.runMaintenance();
    assertThat(fixture.fileSystem.findFilesContaining("secret")).isEmpty();
    assertThat(wasAuditBlocked).isTrue();
  }

  @Test
  void markerOfAnEarlierRunOfTheSameLogProvesNoLoss() {
    fixture.store.markComplete("cluster");
    fixture.kill();
    Marker marker = fixture.fileSystem.openMarker(DIRECTORY);
    long[] fields = IntStream.range(0, Marker.FIELD_COUNT).mapToLong(marker::get).toArray();
    for (int runCount = 0; runCount < 2; runCount++) {
      IntStream.range(0, fields.length).forEach(index -> marker.set(index, 0));
      fixture.open();
      writeDocuments(1);
      fixture.kill();
    }
    IntStream.range(0, fields.length).forEach(index -> marker.set(index, fields[index]));

    fixture.open();

    assertThat(fixture.store.getLossProofId("cluster")).isZero();
    assertThat(fixture.store.getContinuityId()).isNotEqualTo(continuityId);
  }

  private void writeDocuments(int count) {
    for (int index = 0; index < count; index++) {
      fixture.write("id" + index, "x".repeat(1000));
      fixture.sync();
    }
  }
}
