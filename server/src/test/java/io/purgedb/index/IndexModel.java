package io.purgedb.index;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.index.analysis.Query;
import io.purgedb.index.analysis.TextAnalyzer;
import io.purgedb.index.search.IdPage;
import io.purgedb.index.search.IdRange;
import io.purgedb.index.search.SearchResult;
import io.purgedb.model.Content;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** A random workload, and the answers of a naive scan of the copy to compare the indexes with. */
final class IndexModel {
  /** A query and its meaning for a document body. */
  record Search(String text, Predicate<String> matchesBody) {}

  final IndexFixture fixture;
  final SplittableRandom random;
  final List<String> ids;

  IndexModel(IndexFixture fixture, int idCount) {
    this.fixture = fixture;
    this.random = fixture.scheduler.createRandom();
    List<String> prefixes =
        List.of("d", "d\0", "é", "\uFF21", "😀", "_local/", "_design/", "shared-".repeat(12));
    this.ids = IntStream.range(0, idCount).mapToObj(i -> prefixes.get(i % 8) + i / 8).toList();
  }

  /** Updates, deletes or purges a document, and returns its id. */
  String applyRandomChange() {
    String id = ids.get(random.nextInt(ids.size()));
    switch (random.nextInt(10)) {
      case 0 -> fixture.purge(id);
      case 1 -> fixture.write(id, Content.TOMBSTONE);
      default ->
          fixture.write(
              id,
              IndexFixture.createContent(
                  "{\"a\":\"" + drawText() + "\",\"b\":{\"c\":[1,\"" + drawText() + "\"]}}"));
    }
    return id;
  }

  private String drawText() {
    StringBuilder text = new StringBuilder(" ");
    for (int remaining = random.nextInt(8); remaining > 0; remaining--) {
      text.append(drawWord()).append(' ');
    }
    return text.toString();
  }

  private String drawWord() {
    int rank = (int) Math.pow(random.nextBoolean() ? 2000 : 4, random.nextDouble());
    return List.of("w", "ü", "averylongsharedprefix").get(rank % 3) + rank;
  }

  Search drawSearch(int depth) {
    String word = drawWord();
    return switch (random.nextInt(depth == 0 ? 6 : 10)) {
      case 0 -> new Search("*:*", body -> true);
      case 1 -> new Search(word + "*", body -> body.contains(" " + word));
      case 2 ->
          new Search(
              "b.c:" + word, body -> body.indexOf(" " + word + " ", body.indexOf("\"b\"")) >= 0);
      case 3 -> {
        String phrase = drawWord() + " " + word;
        yield new Search("\"" + phrase + "\"", body -> body.contains(" " + phrase + " "));
      }
      case 4 -> new Search(word, body -> body.contains(" " + word + " "));
      case 5 -> {
        String phrase = drawWord() + " " + word.substring(0, 1);
        yield new Search("\"" + phrase + "\"*", body -> body.contains(" " + phrase));
      }
      case 6 -> {
        Search clause = drawSearch(depth - 1);
        yield new Search("(NOT " + clause.text() + ")", clause.matchesBody().negate());
      }
      default -> {
        Search first = drawSearch(depth - 1);
        Search second = drawSearch(depth - 1);
        boolean isAnd = random.nextBoolean();
        yield new Search(
            "(" + first.text() + (isAnd ? " AND " : " OR ") + second.text() + ")",
            isAnd
                ? first.matchesBody().and(second.matchesBody())
                : first.matchesBody().or(second.matchesBody()));
      }
    };
  }

  static boolean isExpectedHit(Search search, Document document) {
    return isListed(document)
        && document.id()[0] != '_'
        && search.matchesBody().test(new String(document.getWinner().content().body(), UTF_8));
  }

  private static boolean isListed(Document document) {
    return document.getWinner() != null && !document.getWinner().isDeleted();
  }

  List<Document> loadAll() {
    return ids.stream().map(fixture::load).toList();
  }

  /** Compares random searches and scans with the model while nothing changes. */
  void verifyIndexes() {
    List<Document> documents = loadAll();
    verifySearch(new Search("*:*", body -> true), documents);
    for (int round = 0; round < 8; round++) {
      verifySearch(drawSearch(2), documents);
      verifyScan(documents);
    }
  }

  private void verifySearch(Search search, List<Document> documents) {
    Query query = Query.parse(search.text());
    for (Document document : documents) {
      assertThat(
              IndexFixture.matchesDocument(
                  new TextAnalyzer(IndexFixture.DEFINITION), search.text(), document))
          .isEqualTo(isExpectedHit(search, document));
    }
    DocumentKey afterKey = random.nextBoolean() ? null : IndexFixture.toKey(drawId());
    int limit = random.nextBoolean() ? ids.size() : random.nextInt(6);
    SearchResult result = fixture.await(fixture.startSearch(query, afterKey, limit));
    verifyResult(search, documents, afterKey, limit, result);
  }

  static void verifyResult(
      Search search,
      List<Document> documents,
      DocumentKey afterKey,
      int limit,
      SearchResult result) {
    List<DocumentKey> expected =
        documents.stream()
            .filter(document -> isExpectedHit(search, document))
            .map(Document::key)
            .sorted()
            .toList();
    assertThat(result.totalHitCount()).as(search.text()).isEqualTo(expected.size());
    assertThat(result.listKeys())
        .as(search.text())
        .isEqualTo(
            expected.stream()
                .filter(key -> afterKey == null || key.compareTo(afterKey) > 0)
                .limit(limit)
                .toList());
  }

  private void verifyScan(List<Document> documents) {
    IdRange range =
        new IdRange(
            random.nextBoolean() ? null : drawId().getBytes(UTF_8),
            random.nextBoolean(),
            random.nextBoolean() ? null : drawId().getBytes(UTF_8),
            random.nextBoolean(),
            random.nextBoolean(),
            random.nextInt(4) == 0);
    int sign = range.isDescending() ? -1 : 1;
    List<Document> sorted =
        documents.stream()
            .filter(document -> isListed(document) && document.isLocal() == range.isLocal())
            .sorted((first, second) -> sign * Arrays.compareUnsigned(first.id(), second.id()))
            .toList();
    int offset = 0;
    List<Document> expected = new ArrayList<>();
    for (Document document : sorted) {
      if (isOutside(document.id(), range.startId(), range.isStartInclusive(), -sign)) {
        offset++;
      } else if (!isOutside(document.id(), range.endId(), range.isEndInclusive(), sign)) {
        expected.add(document);
      }
    }
    int limit = random.nextBoolean() ? ids.size() : random.nextInt(6);
    IdPage page = fixture.await(fixture.manager.getQueries().scanIds(fixture.copy, range, limit));
    assertThat(page.totalRowCount()).isEqualTo(sorted.size());
    assertThat(page.offset()).isEqualTo(offset);
    assertThat(page.rangeRowCount()).isEqualTo(expected.size());
    assertThat(page.rows().stream().map(row -> new String(row.id(), UTF_8) + row.key()))
        .containsExactlyElementsOf(
            expected.stream()
                .limit(limit)
                .map(row -> new String(row.id(), UTF_8) + row.key())
                .toList());
  }

  private static boolean isOutside(byte[] id, byte[] bound, boolean isInclusive, int direction) {
    return bound != null && direction * Arrays.compareUnsigned(id, bound) >= (isInclusive ? 1 : 0);
  }

  /** Searches during changes: each verdict must fit a state of the document since the call. */
  void verifyConcurrentSearch() {
    Search search = drawSearch(1);
    Map<DocumentKey, List<Boolean>> verdicts = new HashMap<>();
    for (Document document : loadAll()) {
      verdicts.put(document.key(), new ArrayList<>(List.of(isExpectedHit(search, document))));
    }
    applyChange(search, verdicts, true);
    var result = fixture.startSearch(search.text());
    for (int count = 0; count < 30 && !result.isDone(); count++) {
      applyChange(search, verdicts, false);
    }
    List<DocumentKey> hits = fixture.await(result).listKeys();
    assertThat(hits).isSorted().doesNotHaveDuplicates();
    verdicts.forEach((key, allowed) -> assertThat(allowed).contains(hits.contains(key)));
  }

  private void applyChange(
      Search search, Map<DocumentKey, List<Boolean>> verdicts, boolean isBeforeSearch) {
    Document document = fixture.load(applyRandomChange());
    if (isBeforeSearch) {
      verdicts.get(document.key()).clear();
    }
    verdicts.get(document.key()).add(isExpectedHit(search, document));
  }

  String drawId() {
    return ids.get(random.nextInt(ids.size()));
  }
}
