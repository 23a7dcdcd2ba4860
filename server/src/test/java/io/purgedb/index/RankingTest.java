package io.purgedb.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.cluster.IndexDefinition;
import io.purgedb.cluster.TextIndexOptions;
import io.purgedb.index.analysis.Query;
import io.purgedb.index.analysis.TextAnalyzer;
import io.purgedb.index.search.FacetCounts;
import io.purgedb.index.search.SearchRequest;
import io.purgedb.index.search.SearchResult;
import io.purgedb.index.search.SortOrder;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Partition;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Lists of several pages in buffers and merged segments, with updates, purges and restarts. */
class RankingTest {
  private static final int ID_COUNT = 2500;
  private static final int PARTITION_COUNT = 5;

  private final SplittableRandom random = new SplittableRandom(1);
  private final RankingModel model = new RankingModel(random);
  private final IndexFixture fixture =
      new IndexFixture(1, IndexFixture.createConfig(400, 4096, 100_000));
  private final Map<DocumentKey, RankingModel.Entry> entries = new TreeMap<>();

  @Test
  void scoresCountsAndValuesEqualThoseOfTheLiveDocuments() {
    TextIndexOptions options =
        new TextIndexOptions(false, List.of(new TextIndexOptions.ValueField("age", true)));
    fixture.setDefinitions(
        List.of(
            new IndexDefinition(
                8, "_design/a", "text", IndexDefinition.Type.TEXT, List.of("*"), options)));
    for (int round = 0; round < 4; round++) {
      for (int count = 0; count < 1500; count++) {
        applyRandomChange();
      }
      if (round == 2) {
        fixture.waitUntilIdle();
        fixture.crash(false);
        fixture.open();
      }
      for (int count = 0; count < 40; count++) {
        Partition partition =
            random.nextBoolean() ? null : new Partition("p" + random.nextInt(PARTITION_COUNT));
        verifySearch(model.drawSearch(), partition);
      }
    }
  }

  private void applyRandomChange() {
    int number = random.nextInt(ID_COUNT);
    String id = "p" + number % PARTITION_COUNT + ":" + number;
    if (random.nextInt(8) == 0) {
      fixture.purge(id);
      entries.remove(IndexFixture.toKey(id));
    } else {
      RankingModel.Entry entry = model.drawEntry(id);
      fixture.write(id, IndexFixture.createContent(entry.createBody()));
      entries.put(IndexFixture.toKey(id), entry);
    }
  }

  private void verifySearch(RankingModel.Search search, Partition partition) {
    Map<String, Double> expected =
        RankingModel.computeScores(
            search,
            entries.values().stream()
                .filter(entry -> partition == null || entry.id().startsWith(partition.name()))
                .toList());
    int limit = random.nextInt(1, 30);
    for (int countLimit : List.of(SearchRequest.NO_COUNT_LIMIT, 2)) {
      SearchResult result = runSearch(search, partition, SortOrder.RELEVANCE, limit, countLimit);
      Map<String, Double> hits = new LinkedHashMap<>();
      result
          .hits()
          .forEach(
              hit ->
                  hits.put(entries.get(hit.position().documentKey()).id(), hit.position().score()));
      RankingModel.verifyHits(hits, expected, limit);
      assertThat(result.isCountExact() || countLimit == 2).isTrue();
      assertThat((int) result.totalHitCount())
          .isBetween(result.isCountExact() ? expected.size() : limit, expected.size());
    }
    SortOrder byAge = new SortOrder(List.of(new SortOrder.Key(0, true)));
    assertThat(runSearch(search, partition, byAge, limit, SearchRequest.NO_COUNT_LIMIT).listKeys())
        .isEqualTo(
            entries.keySet().stream()
                .filter(key -> expected.containsKey(entries.get(key).id()))
                .sorted(Comparator.comparingInt(key -> -entries.get(key).age()))
                .limit(limit)
                .toList());
  }

  private SearchResult runSearch(
      RankingModel.Search search, Partition partition, SortOrder order, int limit, int countLimit) {
    IndexDefinition index = fixture.definitions.getFirst();
    Query query = Query.parse(search.createText(), new TextAnalyzer(index));
    SearchRequest request =
        new SearchRequest(
            index.id(),
            query,
            partition,
            order,
            null,
            limit,
            null,
            FacetCounts.Request.NONE,
            countLimit);
    return fixture
        .await(fixture.manager.getQueries().search(List.of(fixture.copy), request))
        .getFirst();
  }

  @Test
  void phraseReadsNoDocument() {
    for (int number = 0; number < 1000; number++) {
      fixture.write("id" + number, number % 2 == 0 ? "J45.909" : "909 J45");
    }
    fixture.await(fixture.manager.getQueries().awaitCurrent(fixture.copy, IndexFixture.TEXT_INDEX));
    fixture.waitUntilIdle();
    fixture.storeDisk.setCacheMissRate(1);
    long readCount = fixture.storeDisk.getBlockingReadCount();

    assertThat(fixture.countHits("J45.909")).isEqualTo(500);
    assertThat(fixture.storeDisk.getBlockingReadCount()).isEqualTo(readCount);
  }

  private void indexNumberedWords() {
    for (int number = 0; number < 1000; number++) {
      fixture.write("id" + number, "acute chest pain common" + number);
    }
    fixture.await(fixture.manager.getQueries().awaitCurrent(fixture.copy, IndexFixture.TEXT_INDEX));
    fixture.waitUntilIdle();
  }

  @Test
  void onlyAShortSearchRunsOnTheEventLoop() {
    indexNumberedWords();
    fixture.indexDisk.setCacheMissRate(0);

    assertThat(fixture.startSearch("common7")).isCompleted();
    CompletableFuture<SearchResult> phrase = fixture.startSearch("acute-chest-pain");
    assertThat(phrase).isNotDone();
    assertThat(fixture.await(phrase).totalHitCount()).isEqualTo(1000);
  }

  @Test
  void queuedSearchesStopAfterTheirTimeout() {
    indexNumberedWords();
    fixture.indexDisk.setCacheMissRate(1);
    fixture.process.setMaxOffloadDelay(Duration.ofSeconds(1));
    List<CompletableFuture<SearchResult>> searches =
        Stream.generate(() -> fixture.startSearch("common7*")).limit(5000).toList();

    fixture.scheduler.runFor(Duration.ofSeconds(65));

    assertThat(searches).allMatch(CompletableFuture::isDone);
    assertThat(searches.getFirst()).isCompleted();
    assertThat(searches.getLast()).isCompletedExceptionally();
  }

  @Test
  void shortSearchDoesNotWaitForLongOnes() {
    indexNumberedWords();
    fixture.indexDisk.setCacheMissRate(1);
    fixture.process.setMaxOffloadDelay(Duration.ofMillis(100));
    List<CompletableFuture<SearchResult>> longSearches =
        Stream.generate(() -> fixture.startSearch("common*")).limit(100).toList();

    assertThat(fixture.countHits("common7")).isOne();
    assertThat(longSearches).filteredOn(CompletableFuture::isDone).hasSizeLessThan(20);
    assertThat(longSearches).allMatch(search -> fixture.await(search).totalHitCount() == 1000);
  }

  @Test
  void findsPhrasesBeyondEveryLimitOfTheBufferAndOfAPage() {
    fixture.write("long", "a b ".repeat(150_000) + "a c");
    fixture.write("short", "c a");
    for (int round = 0; round < 2; round++) {
      assertThat(Stream.of("b-a-c", "a-b", "b-c", "c-a", "\"b a c\"*").map(fixture::countHits))
          .containsExactly(1L, 1L, 0L, 1L, 1L);
      fixture.waitUntilIdle();
    }
  }

  @Test
  void manySearchesShareOneCatchUpWithoutRecursion() {
    fixture.waitUntilIdle();
    fixture.write("id", "word ".repeat(2000));
    List<CompletableFuture<SearchResult>> searches =
        Stream.generate(() -> fixture.startSearch("word")).limit(20_000).toList();

    assertThat(searches).allMatch(search -> fixture.await(search).totalHitCount() == 1);
  }

  @Test
  void fuzzyTermMatchesTheWordsWithinItsEditDistance() {
    List<String> words = Stream.generate(this::drawShortWord).limit(1500).toList();
    for (int number = 0; number < words.size(); number++) {
      fixture.write("p:" + number, words.get(number));
    }
    for (int round = 0; round < 100; round++) {
      String word = drawShortWord();
      int maxCount = random.nextInt(3);
      assertThat(fixture.countHits(word + "~" + maxCount))
          .as(word + "~" + maxCount)
          .isEqualTo(
              words.stream()
                  .filter(other -> RankingModel.countEdits(word, other) <= maxCount)
                  .count());
    }
  }

  private String drawShortWord() {
    return random
        .ints(random.nextInt(1, 7), 0, 4)
        .mapToObj(index -> "abéж".substring(index, index + 1))
        .collect(Collectors.joining());
  }
}
