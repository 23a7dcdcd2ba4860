package io.purgedb.storage.segment;

import static io.purgedb.storage.segment.StoreFixture.SHARD;
import static io.purgedb.storage.segment.StoreFixture.encode;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.purgedb.model.Document;
import io.purgedb.runtime.encryption.LogKeyFile;
import io.purgedb.runtime.encryption.MissingKeyException;
import io.purgedb.storage.log.SegmentDecryptor;
import io.purgedb.testing.SimulatedEncryption;
import io.purgedb.testing.SimulatedFileSystem;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class EncryptedStoreTest {
  private static final List<Path> KEY_FILES = List.of(Path.of("/key.0"), Path.of("/key.1"));

  private static final List<Path> LOG_KEY_FILES = LogKeyFile.listPaths(StoreFixture.DIRECTORY);

  private StoreFixture fixture;

  @Test
  void storesNoIdBodyKeyDigestOrAttributeInPlaintext() {
    createStore(1, /* hasKey= */ true);
    fixture.store.setAttribute("qzname", "qzvalue".getBytes(ISO_8859_1));
    Document document = fixture.write("qzdocument", "qzbody");
    fixture.sync();
    List<String> texts =
        List.of(
            "qzname",
            "qzvalue",
            "qzdocument",
            "qzbody",
            encodeLong(document.key().low()),
            encodeLong(document.computeDigest()));

    assertThat(String.join("", fixture.fileSystem.readAllTexts().values())).contains(texts);
    assertThat(readStoredBytes()).doesNotContain(texts);
  }

  /** Each start writes the same records at the same positions. */
  @Test
  void repeatsNoKeystreamAfterATornCommitOrInACopiedDirectory() {
    createStore(2, /* hasKey= */ true);
    fixture.scheduler.await(fixture.store.close());
    SimulatedFileSystem.Snapshot original = fixture.fileSystem.createSnapshot();
    String body = "q".repeat(64);
    Set<Integer> offsets = new HashSet<>();
    Set<String> ciphertexts = new HashSet<>();

    for (int startCount = 0; startCount < 20; startCount++) {
      fixture.kill();
      fixture.fileSystem.restore(original);
      fixture.fileSystem.losePower();
      fixture.open();
      fixture.write("id", body);
      fixture.sync();
      Path path = fixture.fileSystem.findFilesContaining(body).getFirst();
      int offset = fixture.fileSystem.readPlaintext(path).indexOf(body);
      offsets.add(offset);
      ciphertexts.add(new String(fixture.fileSystem.readAllBytes(path), offset, 16, ISO_8859_1));
    }

    assertThat(offsets).hasSizeLessThan(10);
    assertThat(ciphertexts).hasSize(20);
  }

  /** The former keys show that the ciphertext is still there, and that the search would find it. */
  @Test
  void compactionDestroysTheKeysOfAFileBeforeItsReuse() throws IOException {
    createStore(3, /* hasKey= */ true);
    boolean hasFoundFormerRecord = false;
    for (int index = 0; index < 200 && !hasFoundFormerRecord; index++) {
      byte[] formerKeys = fixture.fileSystem.readAllBytes(LOG_KEY_FILES.getFirst());
      for (int count = 0; count < 10; count++) {
        fixture.write("id", "qzformer " + "x".repeat(100));
        fixture.runMaintenance();
      }
      // The last segment is ready, so it holds no record of its own range.
      Path readySegment = fixture.listSegments().getLast();
      assertThat(fixture.fileSystem.findFilesContaining("qzformer"))
          .isNotEmpty()
          .doesNotContain(readySegment);
      hasFoundFormerRecord =
          copyDiskWithKeys(formerKeys).findFilesContaining("qzformer").contains(readySegment);
    }
    assertThat(hasFoundFormerRecord).isTrue();

    fixture.purge("id");
    fixture.scheduler.runFor(Duration.ofSeconds(5));

    assertThat(fixture.fileSystem.containsText("qzformer")).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void startZeroesTheFormerRecordsOfReadySegmentsOnlyIfTheyArePlaintext(boolean hasKey) {
    createStore(10, hasKey);
    for (int index = 0; index < 300; index++) {
      fixture.write("id", "qzformer " + "x".repeat(100));
      fixture.runMaintenance();
    }
    fixture.scheduler.await(fixture.store.close());
    Path readySegment = fixture.listSegments().getLast();
    byte[] formerBytes = fixture.fileSystem.readAllBytes(readySegment);

    fixture.open();

    assertThat(Arrays.equals(fixture.fileSystem.readAllBytes(readySegment), formerBytes))
        .isEqualTo(hasKey);
    assertThat(fixture.fileSystem.findFilesContaining("qzformer"))
        .isNotEmpty()
        .doesNotContain(readySegment);
  }

  /** A copy of the segment stands for blocks that the device has remapped. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rewriteMakesEarlierCopiesOfASegmentUnreadable(boolean isDiskFull) throws IOException {
    createStore(6, /* hasKey= */ true);
    fixture.write("id", "qzbody");
    for (int index = 0; index < 60; index++) {
      fixture.write("other", "x".repeat(100));
      fixture.sync();
    }
    Path segment = fixture.fileSystem.findFilesContaining("qzbody").getFirst();
    byte[] remappedBlocks = fixture.fileSystem.readAllBytes(segment);
    fixture.purge("id");
    if (isDiskFull) {
      fixture.fileSystem.setCapacityBytes(fixture.fileSystem.getUsedBytes());
    }

    fixture.scheduler.await(fixture.store.compact());

    fixture.kill();
    fixture.fileSystem.losePower();
    fixture.fileSystem.cancelFaults();
    fixture.fileSystem.open(segment).write(ByteBuffer.wrap(remappedBlocks), 0);
    assertThat(fixture.fileSystem.containsText("x".repeat(100))).isTrue();
    assertThat(fixture.fileSystem.containsText("qzbody")).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"0,delete", "1,delete", "0,flip", "1,flip", "0,unreadable", "1,unreadable"})
  void eitherCopyOfTheSegmentKeysRepairsTheOther(int copyIndex, String fault) throws IOException {
    createStore(7, /* hasKey= */ true);
    Document document = fixture.write("id", "qzbody");
    fixture.sync();
    for (Path path : List.of(LOG_KEY_FILES.get(copyIndex), LOG_KEY_FILES.get(1 - copyIndex))) {
      fixture.kill();
      switch (fault) {
        case "delete" -> fixture.fileSystem.delete(path);
        case "flip" -> fixture.fileSystem.flipBit(path, 30);
        default -> fixture.fileSystem.injectReadError(path, 30);
      }
      fixture.open();
      fixture.sync();
      assertThat(encode(fixture.load("id"))).isEqualTo(encode(document));
    }
  }

  @Test
  void keyThatIsDamagedInBothCopiesCountsAsDamageOfItsSegment() {
    createStore(8, /* hasKey= */ true);
    fixture.write("id", "qzbody");
    for (int index = 0; index < 30; index++) {
      fixture.write("other" + index, "x".repeat(100));
      fixture.sync();
    }
    long continuityId = fixture.store.getContinuityId();
    fixture.kill();
    LOG_KEY_FILES.forEach(path -> fixture.fileSystem.flipBit(path, 30));

    fixture.open();

    assertThat(fixture.store.getContinuityId()).isNotEqualTo(continuityId);
    assertThat(fixture.store.getAttribute(SegmentStore.LOSS_ATTRIBUTE)).isNotNull();
  }

  @Test
  void lostSegmentKeysStopTheStartAndDiscardNoRecord() throws IOException {
    createStore(9, /* hasKey= */ true);
    fixture.write("id", "qzbody");
    fixture.sync();
    fixture.kill();
    String segments = readSegments();
    for (Path path : LOG_KEY_FILES) {
      fixture.fileSystem.delete(path);
    }

    assertThatThrownBy(fixture::open).hasCauseInstanceOf(MissingKeyException.class);

    assertThat(readSegments()).isEqualTo(segments);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
  void encryptsAnExistingStoreThroughPowerLossesAndStillErases(long seed) {
    createStore(seed, /* hasKey= */ false);
    SplittableRandom random = new SplittableRandom(seed);
    Map<String, Document> expected = new HashMap<>();
    for (int index = 0; index < 200; index++) {
      String id = "qzid" + index;
      expected.put(id, fixture.write(id, "qzbody<" + index + ">"));
      if (index % 2 == 1) {
        expected.put(id, fixture.purge(id));
      }
    }
    fixture.scheduler.runFor(Duration.ofSeconds(5));
    assertThat(fixture.listRegistryFiles()).isNotEmpty();
    assertThat(readStoredBytes()).contains("qzbody");

    fixture.encryption.setHasKey(true);
    for (int crashCount = 0; crashCount < 5; crashCount++) {
      fixture.kill();
      fixture.fileSystem.losePower();
      fixture.open();
      assertThat(fixture.store.getPlaintextLogBytes() > 0 || !readStoredBytes().contains("qzbody"))
          .isTrue();
      fixture.scheduler.runFor(Duration.ofNanos(random.nextInt(30_000_000)));
    }
    fixture.scheduler.runUntil(() -> fixture.store.getPlaintextLogBytes() == 0);
    assertThat(readStoredBytes()).doesNotContain("qzid", "qzbody");
    fixture.scheduler.runFor(Duration.ofSeconds(5));

    assertThat(fixture.fileSystem.listAllFiles())
        .filteredOn(path -> path.toString().matches(".*(registry|snapshot)"))
        .isNotEmpty()
        .allMatch(path -> fixture.fileSystem.getContentOffset(path) > 0);
    expected.forEach(
        (id, document) ->
            assertThat(fixture.load(id).computeDigest()).isEqualTo(document.computeDigest()));
    assertThat(encode(fixture.load("qzid0"))).isEqualTo(encode(expected.get("qzid0")));
    assertThat(fixture.fileSystem.containsText("qzbody<0>")).isTrue();
    fixture.purge("qzid0");
    fixture.scheduler.runFor(Duration.ofSeconds(5));
    assertThat(fixture.fileSystem.containsText("qzbody<0>")).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lostOrForeignKeyFilesStopTheStartAndDiscardNoRecord(boolean isForeign) throws IOException {
    createStore(4, /* hasKey= */ true);
    SimulatedFileSystem foreignDisk = fixture.fileSystem;
    createStore(5, /* hasKey= */ true);
    fixture.write("id", "qzbody");
    fixture.sync();
    fixture.kill();
    String segments = readSegments();
    for (Path path : KEY_FILES) {
      fixture.fileSystem.delete(path);
      if (isForeign) {
        fixture.fileSystem.open(path).write(ByteBuffer.wrap(foreignDisk.readAllBytes(path)), 0);
      }
    }

    assertThatThrownBy(fixture::open).hasCauseInstanceOf(MissingKeyException.class);

    assertThat(readSegments()).isEqualTo(segments);
    assertThat(fixture.fileSystem.exists(KEY_FILES.getFirst())).isEqualTo(isForeign);
  }

  private void createStore(long seed, boolean hasKey) {
    fixture =
        new StoreFixture(
            seed,
            StoreFixture.createConfig(4096, 4096, 64 << 20, 16),
            new SimulatedEncryption(seed, 0).setHasKey(hasKey));
    fixture.store.createShard(SHARD);
    fixture.sync();
  }

  private SimulatedFileSystem copyDiskWithKeys(byte[] logKeys) throws IOException {
    SimulatedFileSystem copy = new SimulatedFileSystem(new SplittableRandom(0));
    copy.restore(fixture.fileSystem.createSnapshot());
    copy.open(LOG_KEY_FILES.getFirst()).write(ByteBuffer.wrap(logKeys), 0);
    return copy;
  }

  private String readStoredBytes() {
    return readFiles(fixture.fileSystem.listAllFiles());
  }

  private String readSegments() {
    return readFiles(
        fixture.fileSystem.listAllFiles().stream()
            .filter(SegmentDecryptor::isSegmentFile)
            .toList());
  }

  private String readFiles(List<Path> paths) {
    return paths.stream()
        .map(path -> new String(fixture.fileSystem.readAllBytes(path), ISO_8859_1))
        .collect(Collectors.joining());
  }

  private static String encodeLong(long value) {
    return new String(ByteBuffer.allocate(Long.BYTES).putLong(value).array(), ISO_8859_1);
  }
}
