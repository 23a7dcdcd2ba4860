package io.purgedb.storage.segment;

import static io.purgedb.storage.segment.StoreFixture.SHARD;
import static io.purgedb.storage.segment.StoreFixture.encode;
import static io.purgedb.storage.segment.StoreFixture.toKey;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.purgedb.model.Covers;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.Revision;
import io.purgedb.runtime.io.FileHandle;
import io.purgedb.storage.ColdEntry;
import io.purgedb.storage.ReleaseBounds;
import io.purgedb.storage.ShardStore;
import io.purgedb.storage.UnreadableRecords;
import io.purgedb.storage.registry.RegistryFormat;
import io.purgedb.testing.KnownBugs;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Flushes, merges, lookups, crashes and damage of the registry files of one copy. */
class ColdRegistryTest {
  private static final String INDEX = "index/1";

  private final Map<String, Document> expected = new LinkedHashMap<>();
  private StoreFixture fixture;

  @Test
  void movesPurgedKeysOutOfMemoryAndTheLogAndReusesTheirOrdinals() {
    createStore(1, 100);
    for (int round = 0; round < 20; round++) {
      purgeNewKeys(200);
      fixture.runMaintenance();
    }
    fixture.scheduler.await(fixture.store.compact());
    for (int restartCount = 0; restartCount < 2; restartCount++) {
      ShardStore copy = fixture.getShard();
      assertThat(copy.getStatistics().registryCount()).isEqualTo(4000);
      assertThat(copy.getStatistics().liveBytes()).isLessThan(100 * 50);
      assertThat(copy.getOrdinalCount()).isLessThan(300);
      assertThat(fixture.listRegistryFiles()).hasSizeBetween(1, 4);
      checkStates();
      List<ColdEntry> entries = fixture.readColdEntries(copy);
      assertThat(entries.stream().map(entry -> encode(entry.state())))
          .containsExactlyElementsOf(
              expected.values().stream().limit(entries.size()).map(StoreFixture::encode).toList());
      assertThat(copy.estimateColdCount(0)).isEqualTo(entries.size());
      fixture.restart();
    }
    assertThat(IntStream.range(0, 20_000).mapToObj(index -> toKey("absent" + index)))
        .filteredOn(((SegmentShard) fixture.getShard()).registry::mightContain)
        .hasSizeLessThan(200);
  }

  @Test
  void returnsTheLatestOfSeveralColdStatesOfOneKey() {
    createStore(2, 1);
    for (int round = 0; round < 300; round++) {
      assertThat(fixture.write("a", "text").getWinner().epoch()).isEqualTo(round);
      expected.put("a", fixture.purge("a"));
      fixture.scheduler.runUntil(() -> fixture.getShard().findOrdinal(toKey("a")) < 0);
      assertThat(fixture.getShard().getStatistics().registryCount()).isEqualTo(1);
    }
    fixture.sync();
    fixture.restart();
    checkStates();
    assertThat(fixture.readColdEntries(fixture.getShard())).hasSize(300);
  }

  @Test
  void storesCoversThatExceedAPage() {
    createStore(3, 2);
    for (int index = 0; index < 30; index++) {
      List<Revision> revisions =
          IntStream.rangeClosed(1, index * index + 1)
              .mapToObj(each -> new Revision(each, 1, 2))
              .toList();
      putCovers("large" + index, new Covers(0, revisions));
      purgeNewKeys(1);
    }
    fixture.runMaintenance();
    fixture.restart();
    checkStates();
    assertThat(fixture.readColdEntries(fixture.getShard())).hasSize(60);
  }

  @Test
  void keepsOrdinalsUntilEveryIndexPermitsTheirReuse() {
    createStore(4, 1);
    ShardStore copy = fixture.getShard();
    copy.getPurgeLog().registerCheckpoint(INDEX, 0);
    purgeNewKeys(5);
    long sequence = copy.getUpdateSequence();
    purgeNewKeys(5);
    fixture.runMaintenance();
    assertThat(fixture.listRegistryFiles()).isEmpty();
    ReleaseBounds.setBound(copy, INDEX, sequence);
    fixture.runMaintenance();
    assertThat(expected.values().stream().map(state -> copy.findOrdinal(state.key())))
        .containsExactly(-1, -1, -1, -1, -1, 5, 6, 7, 8, 9);
  }

  @Test
  void keepsEveryCoverAfterAPowerLossAtEachFileOperation() {
    for (int operationCount = 1; ; operationCount++) {
      createStore(operationCount, 10);
      fixture.getShard().getPurgeLog().registerCheckpoint(INDEX, 0);
      purgeNewKeys(60);
      fixture.runMaintenance();
      long integrityId = fixture.getShard().getIntegrityId();
      fixture.getShard().getPurgeLog().removeCheckpoint(INDEX);
      fixture.fileSystem.crashAtOperation(operationCount, fixture.process::crash);
      fixture.scheduler.tryRunUntil(fixture.process::isCrashed, Duration.ofSeconds(1));
      if (!fixture.process.isCrashed()) {
        assertThat(fixture.readColdEntries(fixture.getShard())).hasSize(60);
        return;
      }
      fixture.kill();
      fixture.fileSystem.losePower();
      fixture.open();
      checkStates();
      fixture.runMaintenance();
      checkStates();
      ShardStore copy = fixture.getShard();
      assertThat(copy.getIntegrityId()).isEqualTo(integrityId);
      assertThat(copy.getStatistics().registryCount()).isEqualTo(60);
      assertThat(fixture.listRegistryFiles()).hasSize(RegistryFiles.getCounts(copy).fileCount());
    }
  }

  @Test
  void neverReturnsAnAbsentStateForADamagedEntryWithoutReportingTheLoss() {
    createColdStore(300);
    int pageCount = (readFile().length - getPageOffset(0)) / RegistryFormat.PAGE_BYTES;
    List<Integer> lostCounts = new ArrayList<>();
    for (int page = 0; page < pageCount; page++) {
      createColdStore(300);
      fixture.fileSystem.flipBit(getFile(), getPageOffset(page) + 8);
      fixture.restart();
      lostCounts.add(countLostStates());
    }
    // Only the 4 pages of entries hold anything that a repair cannot recompute.
    assertThat(lostCounts).containsExactly(0, 92, 92, 92, 24, 0, 0, 0, 0, 0);
  }

  @Test
  void reportsTheLossOfAMissingOrTruncatedFile() throws IOException {
    createColdStore(300);
    fixture.kill();
    fixture.fileSystem.delete(getFile());
    fixture.open();
    assertThat(countLostStates()).isEqualTo(300);

    createColdStore(300);
    fixture.kill();
    try (FileHandle file = fixture.fileSystem.open(getFile())) {
      file.truncate(getPageOffset(2) + 100);
    }
    fixture.open();
    assertThat(countLostStates()).isEqualTo(300 - 92);
  }

  @Test
  void repairsAFileThatAMergeFindsDamaged() {
    createColdStore(300);
    long integrityId = fixture.getShard().getIntegrityId();
    fixture.fileSystem.flipBit(getFile(), getPageOffset(1) + 8);
    IntStream.range(0, 300).forEach(index -> putCovers("later" + index, new Covers(1, List.of())));
    fixture.runMaintenance();
    assertThat(fixture.getShard().getIntegrityId()).isNotEqualTo(integrityId);
    assertThat(fixture.readColdEntries(fixture.getShard())).hasSize(600 - 92);
  }

  @Test
  void keepsKeysInMemoryWhileTheDiskIsFull() {
    createStore(5, 300);
    fixture.getShard().getPurgeLog().registerCheckpoint(INDEX, 0);
    purgeNewKeys(600);
    fixture.runMaintenance();
    fixture.fileSystem.setCapacityBytes(fixture.fileSystem.getUsedBytes() + 10_000);
    fixture.getShard().getPurgeLog().removeCheckpoint(INDEX);
    fixture.runMaintenance();
    checkStates();
    fixture.fileSystem.setCapacityBytes(1L << 40);
    fixture.runMaintenance();
    assertThat(fixture.readColdEntries(fixture.getShard())).hasSize(600);
    assertThat(fixture.listRegistryFiles()).hasSize(1);
  }

  @Test
  void deletesTheFilesOfADroppedCopy() {
    createColdStore(300);
    fixture.scheduler.await(fixture.store.dropShard(SHARD));
    assertThat(fixture.listRegistryFiles()).isEmpty();
  }

  @Test
  void keepsTheLaterStateOfAKeyThatALostRecordLeavesUnderTwoOrdinals() {
    fixture = new StoreFixture(6, StoreFixture.createConfig(1 << 20, Long.MAX_VALUE, 64 << 20, 1));
    fixture.store.createShard(SHARD);
    fixture.write("first", "text");
    fixture.write("a", "text");
    fixture.purge("first");
    Document purged = fixture.purge("a");
    fixture.runMaintenance();

    Document created = fixture.write("a", "text");
    assertThat(fixture.getShard().findOrdinal(purged.key())).isZero();
    fixture.runMaintenance();
    fixture.kill();
    // The key is followed by the sequence, which is 4 in the record of the purged state.
    fixture.flipBitAt(
        ByteBuffer.allocate(18)
            .putLong(purged.key().high())
            .putLong(purged.key().low())
            .putShort((short) 4)
            .array(),
        0);
    fixture.open();
    assertThat(encode(fixture.load("a"))).isEqualTo(encode(created));
    assertThat(fixture.getShard().getStatistics().documentCount()).isEqualTo(1);
  }

  @Test
  void keepsTheCoversOfAMergedFileAfterTheLossOfTheRecordThatListsIt() {
    checkLossOfLastFileList(50, 50, 1);
  }

  @Test
  void keepsTheCoversOfAFlushedFileAfterTheLossOfTheRecordThatListsIt() {
    checkLossOfLastFileList(20, 200, 2);
  }

  @Test
  void keepsEachCoverOnceAfterLogDamageAndAPowerLossAtEachFileOperation() {
    for (int operationCount = 1; ; operationCount++) {
      createUncompactedStore(operationCount, 10);
      Document unrelated = fixture.write("unrelated", "text");
      fixture.getShard().getPurgeLog().registerCheckpoint(INDEX, 0);
      purgeNewKeys(60);
      fixture.runMaintenance();
      fixture.getShard().getPurgeLog().removeCheckpoint(INDEX);
      fixture.fileSystem.crashAtOperation(operationCount, fixture.process::crash);
      fixture.scheduler.tryRunUntil(fixture.process::isCrashed, Duration.ofSeconds(1));
      if (!fixture.process.isCrashed()) {
        return;
      }
      fixture.kill();
      fixture.fileSystem.losePower();
      fixture.flipHeaderBit(unrelated);
      fixture.open();
      checkStates();
      fixture.getShard().getPurgeLog().removeCheckpoint(INDEX);
      fixture.runMaintenance();
      checkColdEntries();
    }
  }

  @Test
  void registryCountIsExactAfterTheLossOfSupersededEntries() {
    createColdStore(300);
    Covers covers = new Covers(2, List.of());
    IntStream.range(0, 10).forEach(index -> putCovers("id" + index, covers));
    fixture.fileSystem.flipBit(getFile(), getPageOffset(1) + 8);
    assertThatThrownBy(() -> fixture.load("id50")).isInstanceOf(DatabaseException.class);
    fixture.runMaintenance();

    // Restores the other entries of the damaged page, as a reseed does.
    IntStream.range(10, 92).forEach(index -> putCovers("id" + index, covers));

    long registryCount = fixture.getShard().getStatistics().registryCount();
    assertThat(registryCount).isEqualTo(300);
    fixture.sync();
    fixture.restart();
    assertThat(fixture.getShard().getStatistics().registryCount()).isEqualTo(300);
  }

  @Test
  void reportsTheLossOfEntriesThatNoLookupReads() {
    createColdStore(300);
    long integrityId = fixture.getShard().getIntegrityId();
    fixture.scheduler.runFor(Duration.ofMinutes(6));
    assertThat(fixture.getShard().getIntegrityId()).isEqualTo(integrityId);

    fixture.fileSystem.flipBit(getFile(), getPageOffset(1) + 8);
    fixture.scheduler.runFor(Duration.ofMinutes(6));

    assertThat(fixture.getShard().getIntegrityId()).isNotEqualTo(integrityId);
  }

  @Test
  void expectedFailureFilterMemoryIsIndependentOfThePurgeCount() {
    createColdStore(300);
    long initialBytes = measureFilterBytes();

    purgeNewKeys(2700);
    fixture.runMaintenance();

    long finalBytes = measureFilterBytes();
    KnownBugs.expectFailure(
        "K16", () -> assertThat(finalBytes).isLessThanOrEqualTo(5 * initialBytes));
  }

  private long measureFilterBytes() {
    return ((SegmentShard) fixture.getShard())
        .registry.getFiles().stream()
            .map(file -> (long[]) assertThat((Object) file).extracting("summary.filter").actual())
            .mapToLong(words -> (long) Long.BYTES * words.length)
            .sum();
  }

  /** Purges two batches of keys, and damages the record that lists the last file. */
  private void checkLossOfLastFileList(int flushCount, int firstKeyCount, int expectedFileCount) {
    createUncompactedStore(8, flushCount);
    purgeNewKeys(firstKeyCount);
    fixture.runMaintenance();
    while (fixture.listRegistryFiles().size() > 1) {
      purgeNewKeys(flushCount);
      fixture.runMaintenance();
    }
    purgeNewKeys(flushCount);
    fixture.runMaintenance();
    assertThat(fixture.listRegistryFiles()).hasSize(expectedFileCount);
    // These reuse the ordinals, so replay does not restore the released keys.
    IntStream.range(0, 300).forEach(index -> fixture.write("live" + index, "text"));
    fixture.runMaintenance();
    long fileId = ((SegmentShard) fixture.getShard()).state.registryFiles.getLast().id();
    fixture.kill();
    fixture.flipBitAt(ByteBuffer.allocate(Long.BYTES).putLong(fileId).array(), 0);
    fixture.open();
    assertThat(fixture.getShard().getLossId()).isNotZero();
    fixture.runMaintenance();
    checkColdEntries();

    purgeNewKeys(flushCount);
    fixture.runMaintenance();
    fixture.restart();
    checkColdEntries();
  }

  private void checkColdEntries() {
    checkStates();
    assertThat(fixture.readColdEntries(fixture.getShard()).stream().map(ColdEntry::state))
        .map(StoreFixture::encode)
        .containsExactlyElementsOf(expected.values().stream().map(StoreFixture::encode).toList());
    assertThat(fixture.listRegistryFiles())
        .hasSize(RegistryFiles.getCounts(fixture.getShard()).fileCount());
  }

  /** Creates a store without snapshots whose records fit into one segment. */
  private void createUncompactedStore(long seed, int flushCount) {
    expected.clear();
    fixture =
        new StoreFixture(
            seed, StoreFixture.createConfig(1 << 20, Long.MAX_VALUE, 64 << 20, flushCount));
    fixture.store.createShard(SHARD);
  }

  @Test
  void unreadableBlockFailsLookupsAndMergesWithoutALoss() {
    createColdStore(2000);
    List<Throwable> haltCauses = new ArrayList<>();
    fixture.process.setHaltHandler(haltCauses::add);
    fixture.fileSystem.injectReadError(fixture.listRegistryFiles().getFirst(), getPageOffset(2));

    assertThatThrownBy(() -> fixture.readColdEntries(fixture.getShard()))
        .matches(UnreadableRecords::isUnreadable);
    purgeNewKeys(2000);
    fixture.scheduler.runFor(Duration.ofSeconds(90));

    assertThat(haltCauses).isEmpty();
    assertThat(fixture.listRegistryFiles()).hasSize(2);
    fixture.fileSystem.clearReadErrors();
    fixture.scheduler.runFor(Duration.ofSeconds(90));
    assertThat(fixture.listRegistryFiles()).hasSize(1);
    checkStates();
  }

  private void createStore(long seed, int flushCount) {
    expected.clear();
    fixture =
        new StoreFixture(seed, StoreFixture.createConfig(8192, 1 << 16, 64 << 20, flushCount));
    fixture.store.createShard(SHARD);
  }

  /** Leaves one file with {@code keyCount} entries, and no trace of them in the log. */
  private void createColdStore(int keyCount) {
    createStore(7, keyCount);
    purgeNewKeys(keyCount);
    fixture.runMaintenance();
    fixture.scheduler.await(fixture.store.compact());
    assertThat(fixture.listRegistryFiles()).hasSize(1);
  }

  private void purgeNewKeys(int count) {
    for (int index = 0; index < count; index++) {
      String id = "id" + expected.size();
      fixture.write(id, "text");
      fixture.getShard().put(fixture.load(id), purge(id), new byte[0]);
    }
    fixture.sync();
  }

  private Document purge(String id) {
    return expected.computeIfAbsent(
        id, _ -> fixture.load(id).applyCovers(new Covers(1, List.of())));
  }

  private void putCovers(String id, Covers covers) {
    Document previous = fixture.load(id);
    expected.put(id, previous.applyCovers(covers));
    fixture.getShard().put(previous, expected.get(id), new byte[0]);
  }

  private void checkStates() {
    expected.forEach(
        (id, state) -> {
          assertThat(fixture.getShard().getDigest(state.key()))
              .isIn(state.computeDigest(), ShardStore.UNKNOWN_DIGEST);
          assertThat(encode(fixture.load(id))).isEqualTo(encode(state));
        });
  }

  /** Loads each key until that succeeds; a wrong state requires a new integrity id. */
  private int countLostStates() {
    ShardStore copy = fixture.getShard();
    long integrityId = copy.getIntegrityId();
    List<ShardStore> damaged = new ArrayList<>();
    fixture.store.setDamageListener(damaged::add);
    int lostCount = 0;
    for (String id : expected.keySet()) {
      Document state;
      try {
        state = fixture.load(id);
      } catch (DatabaseException failure) {
        assertThat(failure.getStatus()).isEqualTo(503);
        fixture.runMaintenance();
        state = fixture.load(id);
      }
      if (!encode(state).equals(encode(expected.get(id)))) {
        assertThat(copy.getIntegrityId()).isNotEqualTo(integrityId);
        lostCount++;
      }
    }
    assertThat(damaged).hasSize(Math.min(1, lostCount));
    assertThat(copy.getStatistics().registryCount()).isEqualTo(expected.size() - lostCount);
    return lostCount;
  }

  private Path getFile() {
    return fixture.listRegistryFiles().getFirst();
  }

  private int getPageOffset(int page) {
    return fixture.fileSystem.getContentOffset(getFile()) + page * RegistryFormat.PAGE_BYTES;
  }

  private byte[] readFile() {
    return fixture.fileSystem.readAllBytes(getFile());
  }
}
