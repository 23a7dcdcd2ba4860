package io.purgedb.index;

import static io.purgedb.index.IndexFixture.DEFINITION;
import static io.purgedb.index.IndexFixture.ERASURE_DEADLINE;
import static io.purgedb.index.IndexFixture.TEXT_INDEX;
import static io.purgedb.index.IndexManager.ID_INDEX;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.purgedb.index.feed.IndexStatus.State;
import io.purgedb.index.search.IdRange;
import io.purgedb.index.search.SearchResult;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Edit;
import io.purgedb.model.Revision;
import io.purgedb.runtime.io.FileHandle;
import io.purgedb.storage.PurgeCheckpoint;
import io.purgedb.storage.PurgeLog;
import io.purgedb.testing.SimulatedFileSystem;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IndexManagerTest {
  private static final int MAX_AWAITED_BUILD_COUNT = 30;

  private final IndexFixture fixture =
      new IndexFixture(1, IndexFixture.createConfig(4, 200, MAX_AWAITED_BUILD_COUNT));

  @Test
  void indexedChangeThatACrashUndoesLeavesTheIndex() {
    fixture.write("a", "alpha");
    fixture.await(fixture.compactIndexes());
    fixture.write("a", "beta");
    assertThat(fixture.countHits("beta")).isEqualTo(1);
    assertThat(fixture.copy.awaitSync()).isNotDone();

    fixture.crash(true);
    fixture.open();

    assertThat(fixture.countHits("beta")).isZero();
    assertThat(fixture.countHits("alpha")).isEqualTo(1);
  }

  @Test
  void searchFindsDocumentWhoseChangeIsHiddenByLaterOnes() {
    fixture.waitUntilIdle();
    writeFillers(10);
    fixture.write("hot", "alpha");
    CompletableFuture<SearchResult> result = fixture.startSearch("alpha");
    writeFillers(20);
    fixture.write("hot", "alpha beta");
    assertThat(fixture.await(result).listKeys()).containsExactly(IndexFixture.toKey("hot"));
  }

  @Test
  void purgeOfWinnerIndexesTheRemainingLeaf() {
    byte[] id = "a".getBytes(UTF_8);
    Revision loser = new Revision(1, 1, 1);
    Revision winner = new Revision(1, 2, 2);
    fixture.edit(
        "a",
        new Edit.Replicate(id, List.of(loser), IndexFixture.createContent("{\"t\":\"loser\"}")));
    fixture.edit(
        "a",
        new Edit.Replicate(id, List.of(winner), IndexFixture.createContent("{\"t\":\"winner\"}")));
    assertThat(fixture.countHits("winner NOT loser")).isEqualTo(1);
    fixture.edit("a", new Edit.Purge(id, List.of(winner)));
    assertThat(fixture.countHits("loser NOT winner")).isEqualTo(1);
  }

  @Test
  void findsWordThatOccursInManyFields() {
    String members =
        IntStream.range(0, 500)
            .mapToObj(i -> "\"f" + i + "\":\"x\"")
            .collect(Collectors.joining(","));
    fixture.write("a", IndexFixture.createContent("{" + members + "}"));
    fixture.write("b", IndexFixture.createContent("{\"f499\":\"x\"}"));
    for (int round = 0; round < 2; round++) {
      assertThat(fixture.countHits("x")).isEqualTo(2);
      assertThat(fixture.countHits("f499:x")).isEqualTo(2);
      assertThat(fixture.countHits("f300:x")).isEqualTo(1);
      writeFillers(8);
      fixture.waitUntilIdle();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"compact", "deadline", "restart"})
  void erasesTermsAndIdOfPurgedAndSupersededRevisions(String trigger) {
    fixture.scheduler.runFor(ERASURE_DEADLINE.dividedBy(5));
    fixture.write("secretid", "superseded");
    writeFillers(3);
    fixture.waitUntilIdle();
    fixture.write("secretid", "latest");
    IntStream.range(0, 3).forEach(index -> fixture.write("other" + index, "filler"));
    fixture.waitUntilIdle();
    List<String> markers = List.of("secretid", "superseded", "latest");
    markers.forEach(text -> assertThat(fixture.indexDisk.findFilesContaining(text)).isNotEmpty());
    fixture.purge("secretid");
    switch (trigger) {
      case "compact" -> fixture.await(fixture.compactIndexes());
      case "deadline" -> fixture.scheduler.runFor(ERASURE_DEADLINE);
      default -> {
        fixture.scheduler.runFor(ERASURE_DEADLINE.dividedBy(5));
        fixture.crash(true);
        fixture.open();
        fixture.scheduler.runFor(ERASURE_DEADLINE.dividedBy(5));
      }
    }
    fixture.crash(true);
    markers.forEach(text -> assertThat(fixture.indexDisk.findFilesContaining(text)).isEmpty());
    fixture.open();
    assertThat(fixture.countHits("*:*")).isEqualTo(6);
  }

  @Test
  void advancesCheckpointWithoutFlushAndOnlyAfterCommit() {
    fixture.write("a", "alpha");
    fixture.waitUntilIdle();
    PurgeLog purgeLog = fixture.copy.getPurgeLog();
    fixture.indexDisk.setCapacityBytes(0);
    fixture.purge("a");
    assertThat(fixture.countHits("alpha")).isZero();
    fixture.waitUntilIdle();
    assertThat(purgeLog.findCheckpoint("index/7").sequence()).isLessThan(purgeLog.getSequence());
    fixture.indexDisk.setCapacityBytes(Long.MAX_VALUE);
    fixture.waitUntilIdle();
    assertThat(purgeLog.getFloor()).isEqualTo(purgeLog.getSequence());
    assertThat(listSegments()).isEmpty();
  }

  @Test
  void commitsPurgeInTheStoreWhileTheSegmentsAreUnchanged() {
    fixture.scheduler.runFor(ERASURE_DEADLINE.dividedBy(5));
    writeFillers(8);
    fixture.waitUntilIdle();
    fixture.indexDisk.setCapacityBytes(0);
    fixture.purge("filler0");
    fixture.waitUntilIdle();
    PurgeLog purgeLog = fixture.copy.getPurgeLog();
    assertThat(purgeLog.getFloor()).isPositive().isEqualTo(purgeLog.getSequence());
    fixture.crash(true);
    fixture.open();
    // A rebuild would fail these queries with status 503.
    assertThat(fixture.countHits("filler")).isEqualTo(7);
    assertThat(fixture.listIds(IdRange.ALL)).hasSize(7).doesNotContain("filler0");
  }

  @Test
  void refusesQueriesWhileFlushesFailAndRecovers() {
    fixture.waitUntilIdle();
    fixture.indexDisk.setCapacityBytes(0);
    writeFillers(40);
    assertUnavailable(fixture.startSearch("filler"));
    fixture.indexDisk.setCapacityBytes(Long.MAX_VALUE);
    assertThat(fixture.countHits("filler")).isEqualTo(40);
  }

  @Test
  void waitsForSmallBuildAndRefusesDuringLargeBuild() {
    fixture.setDefinitions(List.of());
    writeFillers(MAX_AWAITED_BUILD_COUNT);
    fixture.setDefinitions(List.of(DEFINITION));
    assertThat(fixture.countHits("filler")).isEqualTo(MAX_AWAITED_BUILD_COUNT);
    writeFillers(100);
    fixture.setDefinitions(List.of(DEFINITION, IndexFixture.createDefinition(8, "text")));
    assertUnavailable(fixture.manager.getQueries().awaitCurrent(fixture.copy, 8));
    fixture.waitUntilIdle();
    assertThat(fixture.getStatus(8).state()).isEqualTo(State.READY);
    assertThat(fixture.getStatus(8).documentCount()).isEqualTo(100);
  }

  @Test
  void resumesAfterRestartWithoutRebuild() {
    writeFillers(101);
    fixture.waitUntilIdle();
    // Erases the spare files, which a restart does not retain.
    fixture.scheduler.await(fixture.compactIndexes());
    List<Path> segments = listSegments();
    fixture.crash(true);
    fixture.open();
    assertThat(fixture.countHits("filler")).isEqualTo(101);
    assertThat(fixture.listIds(IdRange.ALL)).hasSize(101);
    // A power loss may undo the deletion of overwritten files; the next commit removes them.
    fixture.waitUntilIdle();
    assertThat(listSegments()).isNotEmpty().isEqualTo(segments);
  }

  @ParameterizedTest
  @ValueSource(strings = {"expired", "missing", "expired while down", "old index", "old store"})
  void rebuildsInvalidIndex(String cause) {
    writeFillers(20);
    fixture.waitUntilIdle();
    SimulatedFileSystem.Snapshot oldIndex = fixture.indexDisk.createSnapshot();
    SimulatedFileSystem.Snapshot oldStore = fixture.storeDisk.createSnapshot();
    writeFillers(24);
    if (!cause.equals("old store")) {
      fixture.purge("filler0");
    }
    fixture.waitUntilIdle();
    switch (cause) {
      case "expired" -> fixture.copy.getPurgeLog().expireCheckpoint("index/7");
      case "missing" -> fixture.copy.getPurgeLog().removeCheckpoint("index/7");
      default -> {
        fixture.crash(true);
        if (cause.equals("old index")) {
          fixture.indexDisk.restore(oldIndex);
        } else if (cause.equals("old store")) {
          fixture.storeDisk.restore(oldStore);
        }
        fixture.openStore();
        fixture.copy.startIncarnation(2);
        fixture.write("filler1", "filler again");
        if (cause.equals("expired while down")) {
          fixture.copy.getPurgeLog().expireCheckpoint("index/7");
        }
        fixture.openIndexes();
      }
    }
    assertRebuilds(cause.equals("old store") ? 20 : 23);
  }

  @Test
  void rebuildsForAnotherCreationOfTheShard() {
    writeFillers(20);
    fixture.waitUntilIdle();
    fixture.crash(false);
    fixture.openStore();
    fixture.await(fixture.store.dropShard(IndexFixture.SHARD));
    fixture.copy = fixture.store.createShard(IndexFixture.SHARD);
    writeFillers(25);
    fixture.openIndexes();
    assertRebuilds(25);
  }

  @Test
  void neverAnswersWronglyAfterBitFlip() {
    writeFillers(8);
    fixture.waitUntilIdle();
    fixture.crash(true);
    SimulatedFileSystem.Snapshot index = fixture.indexDisk.createSnapshot();
    SimulatedFileSystem.Snapshot store = fixture.storeDisk.createSnapshot();
    int rebuildCount = 0;
    for (Path path : fixture.indexDisk.listAllFiles()) {
      for (int offset = 0; offset < fixture.indexDisk.readAllBytes(path).length; offset += 11) {
        fixture.indexDisk.flipBit(path, offset);
        fixture.open();
        try {
          assertThat(fixture.countHits("filler")).isEqualTo(8);
          assertThat(fixture.listIds(IdRange.ALL))
              .hasSize(8)
              .allMatch(id -> id.matches("filler\\d"));
        } catch (DatabaseException exception) {
          assertThat(exception.getStatus()).isEqualTo(503);
          rebuildCount++;
        }
        // The merge of the new segments reads the keys, which no query does.
        writeFillers(20);
        fixture.waitUntilIdle();
        assertThat(fixture.countHits("filler")).isEqualTo(20);
        assertThat(fixture.listIds(IdRange.ALL)).hasSize(20);
        fixture.crash(true);
        fixture.indexDisk.restore(index);
        fixture.storeDisk.restore(store);
      }
    }
    assertThat(rebuildCount).isGreaterThan(20);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void droppingIndexOverwritesFilesAndReleasesCheckpoint(boolean isDown) throws IOException {
    writeFillers(8);
    fixture.waitUntilIdle();
    Path path = listSegments().getFirst();
    if (isDown) {
      fixture.crash(false);
      fixture.definitions = List.of();
      fixture.open();
    } else {
      fixture.setDefinitions(List.of());
    }
    try (FileHandle unlinked = fixture.indexDisk.open(path)) {
      assertUnavailable(fixture.startSearch("filler"));
      fixture.await(fixture.compactIndexes());
      ByteBuffer content = ByteBuffer.allocate((int) unlinked.getSize());
      unlinked.read(content, 0);
      assertThat(content.array()).isNotEmpty().containsOnly(0);
    }
    assertThat(fixture.indexDisk.exists(path.getParent())).isFalse();
    assertThat(fixture.copy.getPurgeLog().getCheckpoints())
        .extracting(PurgeCheckpoint::consumer)
        .containsExactly(PurgeCheckpoint.ERASER, "index/ids");
  }

  @ParameterizedTest
  @ValueSource(strings = {"5.31-tombstones", "5-fields", "5-fields-first", "5.0-ids", "5-7000"})
  void restartErasesIndexDirectoriesOfDroppedCopies(String name) throws IOException {
    Path directory = Path.of("/indexes", name);
    Path foreignDirectory = Path.of("/indexes/lost+found");
    fixture.crash(false);
    fixture.indexDisk.createDirectories(directory);
    fixture.indexDisk.createDirectories(foreignDirectory);
    try (FileHandle file = fixture.indexDisk.open(directory.resolve("4.segment"))) {
      file.write(ByteBuffer.wrap("secretid".getBytes(UTF_8)), 0);
    }

    fixture.open();
    fixture.await(fixture.compactIndexes());

    assertThat(fixture.indexDisk.findFilesContaining("secretid")).isEmpty();
    assertThat(fixture.indexDisk.exists(directory)).isFalse();
    assertThat(fixture.indexDisk.exists(foreignDirectory)).isTrue();
  }

  @Test
  void droppingCopyFailsWaitingQueriesAndErasesEverything() {
    writeFillers(20);
    fixture.waitUntilIdle();
    writeFillers(40);
    CompletableFuture<SearchResult> result = fixture.startSearch("filler");
    fixture.manager.setCopies(Map.of(), _ -> false);
    fixture.store.dropShard(IndexFixture.SHARD);
    assertUnavailable(result);
    fixture.waitUntilIdle();
    assertThat(fixture.indexDisk.listAllFiles()).isEmpty();
    assertThat(fixture.indexDisk.getOpenHandleCount()).isZero();
    assertThat(fixture.getStatus(ID_INDEX)).isNull();
  }

  private void assertRebuilds(int expectedCount) {
    assertUnavailable(fixture.startSearch("filler"));
    assertThat(fixture.getStatus(TEXT_INDEX).state()).isEqualTo(State.REBUILDING);
    assertUnavailable(fixture.startSearch("filler"));
    fixture.waitUntilIdle();
    assertThat(fixture.countHits("filler")).isEqualTo(expectedCount);
    assertThat(fixture.copy.getPurgeLog().findCheckpoint("index/7").isExpired()).isFalse();
  }

  private void assertUnavailable(CompletableFuture<?> future) {
    assertThatThrownBy(() -> fixture.await(future))
        .isInstanceOfSatisfying(
            DatabaseException.class, error -> assertThat(error.getStatus()).isEqualTo(503));
  }

  private void writeFillers(int count) {
    IntStream.range(0, count).forEach(index -> fixture.write("filler" + index, "filler"));
  }

  private List<Path> listSegments() {
    return fixture.indexDisk.listAllFiles().stream()
        .filter(path -> path.toString().endsWith(".segment"))
        .toList();
  }
}
