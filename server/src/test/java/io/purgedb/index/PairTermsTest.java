package io.purgedb.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.index.analysis.Query;
import io.purgedb.index.search.FacetCounts;
import io.purgedb.index.search.SearchRequest;
import io.purgedb.index.search.SearchResult;
import io.purgedb.index.search.SortOrder;
import io.purgedb.model.Document;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A pair gives an exact count beyond the count limit, which shows that a search has used it. */
class PairTermsTest {
  private static final int BUFFER_COUNT = 400;

  /** With these, the field has no bonus, and they are in no pair with the words of a test. */
  private static final String FILLER =
      IntStream.range(0, 160).mapToObj(word -> "f" + word).collect(Collectors.joining(" "));

  private final IndexFixture fixture =
      new IndexFixture(1, IndexFixture.createConfig(BUFFER_COUNT, 4096, 100_000));
  private final List<String> ids = new ArrayList<>();

  @Test
  void phraseOfFrequentWordsNeedsNoPositionsAfterMergesAndARestart() {
    writeDocuments(3 * BUFFER_COUNT, number -> number % 4 == 0 ? "chest pain" : "pain in chest");
    fixture.crash(false);
    fixture.open();

    SearchResult result = searchWithCountLimit("chest-pain");

    assertThat(fixture.getStatus(IndexFixture.TEXT_INDEX).segmentCount()).isOne();
    assertThat(result.isCountExact()).isTrue();
    assertThat(result.totalHitCount()).isEqualTo(3 * BUFFER_COUNT / 4);
    assertThat(result.statistics().documentFrequencies()).containsExactly(3 * BUFFER_COUNT);
    assertThat(countDifferences()).isZero();
  }

  @Test
  void lettersOfAScriptWithoutSpacesArePaired() {
    writeDocuments(BUFFER_COUNT, number -> number % 2 == 0 ? "胸痛" : "痛胸");

    SearchResult result = searchWithCountLimit("胸痛");

    assertThat(result.isCountExact()).isTrue();
    assertThat(result.totalHitCount()).isEqualTo(BUFFER_COUNT / 2);
  }

  @Test
  void mergeKeepsTheMatchesOfAnInputWithoutThePair() {
    writeDocuments(BUFFER_COUNT, number -> number == 0 ? "chest pain " + FILLER : FILLER);
    writeDocuments(2 * BUFFER_COUNT, _ -> "chest pain " + FILLER);
    fixture.purge("id1");
    fixture.await(fixture.compactIndexes());

    assertThat(fixture.countHits("chest-pain")).isEqualTo(1 + 2 * BUFFER_COUNT);
    assertThat(countDifferences()).isZero();
  }

  @Test
  void pairsOfARewrittenSegmentFollowTheNewNumbersOfTheirWords() {
    writeDocuments(
        BUFFER_COUNT,
        number -> number == 7 ? "aaronson aberdeen chest" : "chest pain w" + number % 5);
    assertThat(fixture.indexDisk.containsText("aaronson")).isTrue();

    fixture.purge("id7");
    fixture.await(fixture.compactIndexes());

    assertThat(fixture.indexDisk.containsText("aaronson")).isFalse();
    assertThat(fixture.countHits("aberdeen-chest")).isZero();
    assertThat(fixture.countHits("chest-pain")).isEqualTo(BUFFER_COUNT - 1);
    assertThat(fixture.countHits("pain-w3")).isEqualTo(BUFFER_COUNT / 5);
    assertThat(countDifferences()).isZero();
  }

  @Test
  void pairSpansNeitherTwoValuesNorTwoFields() {
    for (int number = 0; number < BUFFER_COUNT; number++) {
      String body =
          number % 2 == 0 ? "{'a':['chest','pain']}" : "{'a':'pain chest','b':'pain chest'}";
      fixture.write("id" + number, IndexFixture.createContent(body.replace('\'', '"')));
    }
    fixture.waitUntilIdle();

    assertThat(fixture.countHits("chest-pain")).isZero();
    assertThat(fixture.countHits("pain-chest")).isEqualTo(BUFFER_COUNT / 2);
  }

  @Test
  void countStopsEarlyOnlyIfTheCandidatesPromiseASurplusOfMatches() {
    // The repeated inner words leave each candidate to the count.
    writeDocuments(
        BUFFER_COUNT,
        number ->
            number < 70
                ? "a b b c"
                : number < 120 ? "x y z y y" : number < 140 ? "x y y z y" : "o");

    SearchResult frequent = searchWithCountLimit("a-b-b-c", 10);
    SearchResult rare = searchWithCountLimit("x-y-y-z", 10);

    assertThat(frequent.isCountExact()).isFalse();
    assertThat(frequent.totalHitCount()).isEqualTo(10);
    assertThat(rare.isCountExact()).isTrue();
    assertThat(rare.totalHitCount()).isEqualTo(20);
  }

  private void writeDocuments(int count, IntFunction<String> texts) {
    for (int number = 0; number < count; number++) {
      ids.add("id" + ids.size());
      fixture.write(ids.getLast(), texts.apply(number));
    }
    fixture.await(fixture.manager.getQueries().awaitCurrent(fixture.copy, IndexFixture.TEXT_INDEX));
    fixture.waitUntilIdle();
  }

  private long countDifferences() {
    List<Document> documents =
        ids.stream().map(fixture::load).filter(document -> document.getWinner() != null).toList();
    return fixture.countAuditDifferences(IndexFixture.TEXT_INDEX, documents);
  }

  private SearchResult searchWithCountLimit(String query) {
    return searchWithCountLimit(query, 1);
  }

  private SearchResult searchWithCountLimit(String query, int countLimit) {
    SearchRequest request =
        new SearchRequest(
            IndexFixture.TEXT_INDEX,
            Query.parse(query),
            null,
            SortOrder.RELEVANCE,
            null,
            1,
            null,
            FacetCounts.Request.NONE,
            countLimit);
    return fixture
        .await(fixture.manager.getQueries().search(List.of(fixture.copy), request))
        .getFirst();
  }
}
