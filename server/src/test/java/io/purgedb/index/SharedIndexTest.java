package io.purgedb.index;

import static io.purgedb.index.IndexFixture.TEXT_INDEX;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.index.IndexModel.Search;
import io.purgedb.index.analysis.Query;
import io.purgedb.index.feed.IndexStatus.State;
import io.purgedb.index.search.SearchRequest;
import io.purgedb.index.search.SearchResult;
import io.purgedb.index.segment.IndexConfig;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.ShardId;
import io.purgedb.storage.ShardStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Several copies in one text index. */
class SharedIndexTest {
  private static final List<ShardId> SHARDS =
      List.of(IndexFixture.SHARD, new ShardId(1, 2), new ShardId(1, 3), new ShardId(1, 7));

  private IndexFixture fixture;

  static LongStream listSeeds() {
    return IndexModelTest.listSeeds();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void agreesWithModelThroughCrashesRebuildsAndRemovals(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    openFixture(seed, IndexModelTest.drawConfig(random));
    // These copies move to the index of the first copies when they are rebuilt or created again.
    fixture.firstShards = SHARDS.subList(0, random.nextInt(1, SHARDS.size()));
    setShards(SHARDS);
    fixture.indexDisk.setCacheMissRate(random.nextDouble() / 2);
    IndexModel model = new IndexModel(fixture, 8 << random.nextInt(5));
    for (int round = 0; round < 25; round++) {
      for (int count = random.nextInt(80); count > 0; count--) {
        fixture.copy = fixture.openCopy(SHARDS.get(random.nextInt(SHARDS.size())));
        model.applyRandomChange();
        fixture.scheduler.runFor(Duration.ofNanos(random.nextLong(6_000_000)));
      }
      ShardId shard = SHARDS.get(random.nextInt(SHARDS.size()));
      switch (random.nextInt(6)) {
        case 0 -> {
          fixture.crash(random.nextBoolean());
          fixture.open();
        }
        case 1 -> fixture.indexDisk.failAtOperation(random.nextInt(1, 20));
        case 2 -> fixture.openCopy(shard).getPurgeLog().removeCheckpoint("index/7");
        case 3 -> {
          dropShard(shard);
          setShards(SHARDS);
        }
        default -> {
          fixture.scheduler.runUntil(this::isReady);
          for (int count = 0; count < 8; count++) {
            verifySearch(model);
          }
        }
      }
    }
    fixture.await(fixture.manager.close());
    assertThat(fixture.indexDisk.getOpenHandleCount()).isZero();
  }

  /** Each batch is small enough to be applied without the lock, and has many terms for its size. */
  @Test
  void concurrentBuildsFromBatchesThatWereAnalyzedAheadKeepTheirDocumentsApart() {
    fixture = new IndexFixture(1, IndexFixture.createConfig(1000, 1024, 10_000));
    fixture.definitions = List.of();
    setShards(SHARDS);
    for (ShardId shard : SHARDS) {
      fixture.copy = fixture.openCopy(shard);
      for (int index = 0; index < 200; index++) {
        fixture.write("id" + index, ("s" + shard.index() + " ").repeat(70));
      }
    }
    fixture.waitUntilIdle();
    // The tasks of the copies then alternate.
    fixture.process.setMaxOffloadDelay(Duration.ZERO);
    fixture.setDefinitions(List.of(IndexFixture.DEFINITION));
    fixture.waitUntilIdle();
    for (ShardId shard : SHARDS) {
      fixture.copy = fixture.openCopy(shard);
      List<Document> documents =
          IntStream.range(0, 200).mapToObj(index -> fixture.load("id" + index)).toList();
      assertThat(fixture.countHits("s" + shard.index())).isEqualTo(200);
      assertThat(fixture.countAuditDifferences(IndexFixture.TEXT_INDEX, documents)).isZero();
    }
  }

  @Test
  void rebuildOfOneCopyLeavesTheOthersAvailable() {
    writeMarkers();
    fixture.openCopy(SHARDS.get(1)).getPurgeLog().expireCheckpoint("index/7");
    assertThat(countHitsByCopy("common")).containsExactly(6L, null, 6L, 6L);
    fixture.waitUntilIdle();
    assertThat(countHitsByCopy("common")).containsExactly(6L, 6L, 6L, 6L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void erasesTermsOfRemovedCopy(boolean usesCompaction) {
    writeMarkers();
    assertThat(fixture.indexDisk.findFilesContaining("3marker")).isNotEmpty();
    dropShard(new ShardId(1, 3));
    if (usesCompaction) {
      fixture.await(fixture.compactIndexes());
    } else {
      fixture.scheduler.runFor(IndexFixture.ERASURE_DEADLINE);
    }
    fixture.crash(true);
    assertThat(fixture.indexDisk.findFilesContaining("3marker")).isEmpty();
    fixture.open();
    assertThat(countHitsByCopy("common")).containsExactly(6L, 6L, 6L);
  }

  /** The rebuild cannot replace the manifest, whose entry then describes records that are lost. */
  @Test
  void rejectsManifestOfAnEarlierBuildAfterTheCopyHasPassedItsSequence() {
    writeMarkers();
    var oldStore = fixture.storeDisk.createSnapshot();
    IntStream.range(0, 8).forEach(index -> fixture.write("id" + index % 4, "lost"));
    fixture.waitUntilIdle();
    fixture.crash(true);
    var newerIndex = fixture.indexDisk.createSnapshot();
    fixture.storeDisk.restore(oldStore);
    fixture.open();
    fixture.copy = fixture.openCopy(SHARDS.getLast());
    fixture.copy.startIncarnation(2);
    IntStream.range(0, 8).forEach(index -> fixture.write("other" + index, "other"));
    fixture.waitUntilIdle();
    fixture.crash(true);
    fixture.indexDisk.restore(newerIndex);
    fixture.open();
    fixture.waitUntilIdle();
    assertThat(countHitsByCopy("lost")).containsOnly(0L);
    assertThat(countHitsByCopy("common")).containsOnly(6L);
  }

  @Test
  void firstCopyKeepsItsSharedIndexUntilARebuild() {
    writeMarkers();
    fixture.crash(false);
    fixture.firstShards = List.of(IndexFixture.SHARD, new ShardId(1, 3));
    fixture.open();
    assertThat(countHitsByCopy("common")).containsOnly(6L);
    assertThat(listDirectories("3marker")).containsOnly("1-7");

    fixture.openCopy(new ShardId(1, 3)).getPurgeLog().expireCheckpoint("index/7");
    fixture.waitUntilIdle();
    fixture.await(fixture.compactIndexes());
    fixture.crash(true);
    fixture.open();
    assertThat(countHitsByCopy("common")).containsOnly(6L);
    assertThat(listDirectories("3marker")).containsOnly("1-7-first");
    assertThat(listDirectories("2marker")).containsOnly("1-7");

    fixture.crash(true);
    fixture.definitions = List.of();
    fixture.open();
    fixture.waitUntilIdle();
    assertThat(listDirectories("marker")).isEmpty();
  }

  @Test
  void reportsABacklogUntilItIsIndexed() {
    writeMarkers();
    assertThat(fixture.manager.hasBacklog(listCopies())).isFalse();
    String body = "{\"text\":\"" + " ".repeat(50_000) + "\"}";
    for (int index = 0; index < 100; index++) {
      fixture.write("large" + index, IndexFixture.createContent(body));
    }
    assertThat(fixture.manager.hasBacklog(listCopies())).isTrue();
    fixture.waitUntilIdle();
    assertThat(fixture.manager.hasBacklog(listCopies())).isFalse();
  }

  @Test
  void flushesACrowdedTableOnce() {
    openFixture(1, IndexConfig.DEFAULT);
    for (int index = 0; index < 500; index++) {
      String prefix = "d" + index + "w";
      fixture.write(
          "id" + index,
          String.join(" ", IntStream.range(0, 1000).mapToObj(word -> prefix + word).toList()));
      assertThat(fixture.countHits(prefix + 999)).isOne();
    }
    fixture.waitUntilIdle();
    assertThat(fixture.getStatus(TEXT_INDEX).segmentCount()).isOne();
    assertThat(fixture.countHits("d*")).isEqualTo(500);
    assertThat(fixture.countHits("d5*")).isEqualTo(11);
  }

  private List<String> listDirectories(String marker) {
    return fixture.indexDisk.findFilesContaining(marker).stream()
        .map(path -> path.getParent().getFileName().toString())
        .toList();
  }

  private void openFixture(long seed, IndexConfig config) {
    fixture = new IndexFixture(seed, config);
    setShards(SHARDS);
  }

  private void setShards(List<ShardId> shards) {
    fixture.shards = shards;
    fixture.setDefinitions(fixture.definitions);
  }

  private void dropShard(ShardId shard) {
    setShards(SHARDS.stream().filter(next -> !next.equals(shard)).toList());
    fixture.await(fixture.store.dropShard(shard));
  }

  private void writeMarkers() {
    openFixture(1, IndexFixture.createConfig(4, 200, 1000));
    for (int index = 0; index < 6; index++) {
      for (ShardId shard : SHARDS) {
        fixture.copy = fixture.openCopy(shard);
        fixture.write("id" + index, "common " + shard.index() + "marker");
      }
    }
    fixture.waitUntilIdle();
  }

  private static boolean isSeparate(ShardStore copy) {
    return copy.getAttribute("index/7/first") != null;
  }

  private boolean isReady() {
    return listCopies().stream()
        .allMatch(
            copy ->
                copy.getPurgeLog().findCheckpoint("index/7") != null
                    && fixture.manager.findStatus(copy, TEXT_INDEX).state() == State.READY);
  }

  private List<ShardStore> listCopies() {
    return fixture.shards.stream().map(fixture::openCopy).toList();
  }

  private List<Long> countHitsByCopy(String query) {
    SearchRequest request = SearchRequest.createInKeyOrder(TEXT_INDEX, Query.parse(query), null, 0);
    List<CompletableFuture<List<SearchResult>>> searches =
        listCopies().stream()
            .map(copy -> fixture.manager.getQueries().search(List.of(copy), request))
            .toList();
    return searches.stream()
        .map(fixture::await)
        .map(results -> results.isEmpty() ? null : results.getFirst().totalHitCount())
        .toList();
  }

  private void verifySearch(IndexModel model) {
    SplittableRandom random = model.random;
    Search search = model.drawSearch(2);
    List<ShardStore> copies = listCopies().stream().filter(_ -> random.nextInt(4) > 0).toList();
    int limit = random.nextInt(12);
    DocumentKey afterKey = random.nextBoolean() ? null : IndexFixture.toKey(model.drawId());
    SearchRequest request =
        SearchRequest.createInKeyOrder(TEXT_INDEX, Query.parse(search.text()), afterKey, limit);
    List<ShardStore> coveredCopies = new ArrayList<>();
    for (SearchResult result :
        fixture.await(fixture.manager.getQueries().search(copies, request))) {
      List<Document> documents = new ArrayList<>();
      for (ShardStore copy : copies) {
        if (result.coversShard(copy.getShard().index())) {
          fixture.copy = copy;
          documents.addAll(model.loadAll());
          coveredCopies.add(copy);
        }
      }
      IndexModel.verifyResult(search, documents, afterKey, limit, result);
      assertThat(copies)
          .allMatch(
              copy ->
                  result.coversShard(copy.getShard().index())
                      == (isSeparate(copy) == isSeparate(fixture.copy)));
    }
    assertThat(coveredCopies).containsExactlyInAnyOrderElementsOf(copies);
  }
}
