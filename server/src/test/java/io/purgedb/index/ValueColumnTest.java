package io.purgedb.index;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.cluster.IndexDefinition;
import io.purgedb.cluster.TextIndexOptions;
import io.purgedb.index.analysis.Query;
import io.purgedb.index.analysis.TextAnalyzer;
import io.purgedb.index.analysis.ValueFields;
import io.purgedb.index.analysis.ValueRange;
import io.purgedb.index.search.FacetCounts;
import io.purgedb.index.search.SearchRequest;
import io.purgedb.index.search.SearchResult;
import io.purgedb.index.search.SortOrder;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Sorts, ranges and facets in segments whose columns have many pages. */
class ValueColumnTest {
  /** Each of {@code values} has the distinct values of one field. */
  private record Entry(String id, int wordCount, List<NavigableSet<String>> values) {}

  private static final int ID_COUNT = 6000;
  private static final int MAX_WORD_COUNT = 11;

  /** Nearly unique with a long common prefix, few values, several values, and mostly missing. */
  private static final List<String> FIELDS = List.of("time", "sex", "codes", "ward");

  private static final IndexDefinition DEFINITION =
      new IndexDefinition(
          IndexFixture.TEXT_INDEX + 1,
          "_design/values",
          "text",
          IndexDefinition.Type.TEXT,
          List.of("text"),
          new TextIndexOptions(
              false,
              FIELDS.stream().map(path -> new TextIndexOptions.ValueField(path, false)).toList()));

  private final SplittableRandom random = new SplittableRandom(1);
  private final IndexFixture fixture =
      new IndexFixture(1, IndexFixture.createConfig(700, 4096, 100_000));
  private final Map<DocumentKey, Entry> entries = new TreeMap<>();

  @BeforeEach
  void defineIndex() {
    fixture.setDefinitions(List.of(DEFINITION));
  }

  @Test
  void pagesAndCountsEqualThoseOfTheLiveDocuments() {
    for (int round = 0; round < 3; round++) {
      for (int count = 0; count < 2500; count++) {
        applyRandomChange("id" + random.nextInt(ID_COUNT));
      }
      fixture.waitUntilIdle();
      if (round == 1) {
        fixture.crash(false);
        fixture.open();
      }
      for (int count = 0; count < 100; count++) {
        verifyRandomSearch();
      }
    }
    List<Document> documents =
        entries.values().stream().map(entry -> fixture.load(entry.id)).toList();
    assertThat(fixture.countAuditDifferences(DEFINITION.id(), documents)).isZero();
  }

  @Test
  void auditReportsAnotherValue() {
    writeWards(800);
    Document stored = fixture.load("id7");
    Document changed = IndexFixture.replaceContent(stored, "{\"ward\":\"other\"}");

    assertThat(fixture.countAuditDifferences(DEFINITION.id(), List.of(stored))).isZero();
    assertThat(fixture.countAuditDifferences(DEFINITION.id(), List.of(changed))).isOne();
  }

  @Test
  void erasurePassRemovesTheValueOfAPurgedDocument() {
    writeWards(800);
    assertThat(fixture.indexDisk.containsText("ward-7-name")).isTrue();

    fixture.purge("id7");
    fixture.await(fixture.compactIndexes());

    assertThat(fixture.indexDisk.containsText("ward-7-name")).isFalse();
    assertThat(fixture.indexDisk.containsText("ward-8-name")).isTrue();
  }

  private void writeWards(int count) {
    for (int number = 0; number < count; number++) {
      fixture.write(
          "id" + number, IndexFixture.createContent("{\"ward\":\"ward-" + number + "-name\"}"));
    }
    fixture.waitUntilIdle();
  }

  private void applyRandomChange(String id) {
    if (random.nextInt(10) == 0) {
      fixture.purge(id);
      entries.remove(IndexFixture.toKey(id));
      return;
    }
    int[] valueCounts = {
      1, 1, random.nextInt(random.nextInt(50) == 0 ? 20 : 4), random.nextInt(200) == 0 ? 1 : 0
    };
    List<NavigableSet<String>> values = new ArrayList<>();
    StringBuilder body = new StringBuilder("{");
    for (int field = 0; field < FIELDS.size(); field++) {
      values.add(new TreeSet<>());
      for (int count = 0; count < valueCounts[field]; count++) {
        values.getLast().add(drawValue(field));
      }
      body.append(
          "\"%s\":%s,"
              .formatted(
                  FIELDS.get(field),
                  values.getLast().stream().map(value -> '"' + value + '"').toList()));
    }
    // Word number n is in one of 2^n documents.
    int wordCount = 1 + Integer.numberOfTrailingZeros(random.nextInt() | 1 << (MAX_WORD_COUNT - 1));
    String text =
        IntStream.range(0, wordCount).mapToObj(word -> "w" + word).collect(Collectors.joining(" "));
    fixture.write(id, IndexFixture.createContent(body + "\"text\":\"" + text + "\"}"));
    entries.put(IndexFixture.toKey(id), new Entry(id, wordCount, values));
  }

  private String drawValue(int field) {
    return switch (field) {
      case 0 -> "2026-01-01T" + random.nextInt(20_000);
      case 1 -> random.nextBoolean() ? "f" : "m";
      case 2 -> "c" + random.nextInt(300);
      default -> "w".repeat(random.nextInt(12));
    };
  }

  private void verifyRandomSearch() {
    int word = random.nextInt(MAX_WORD_COUNT);
    int rangeField = random.nextInt(FIELDS.size());
    String min = drawValue(rangeField);
    String max = drawValue(rangeField);
    ValueRange range =
        ValueRange.create(rangeField, min.getBytes(UTF_8), true, max.getBytes(UTF_8), false);
    List<DocumentKey> inRange = new ArrayList<>();
    List<DocumentKey> withWord = new ArrayList<>();
    entries.forEach(
        (key, entry) -> {
          if (entry.wordCount > word) {
            withWord.add(key);
            String ceiling = entry.values.get(rangeField).ceiling(min);
            if (ceiling != null && ceiling.compareTo(max) < 0) {
              inRange.add(key);
            }
          }
        });
    Query query = Query.parse("w" + word, new TextAnalyzer(DEFINITION));
    verifyPages(query, withWord);
    verifyPages(new Query.And(List.of(range, query)), inRange);
    verifyFacets(query, withWord, range, inRange.size());
  }

  private void verifyPages(Query query, List<DocumentKey> matches) {
    List<SortOrder.Key> keys = new ArrayList<>();
    Comparator<DocumentKey> comparator = (_, _) -> 0;
    for (int count = random.nextInt(1, 3); count > 0; count--) {
      keys.add(new SortOrder.Key(random.nextInt(FIELDS.size()), random.nextBoolean()));
      comparator = comparator.thenComparing(createComparator(keys.getLast()));
    }
    List<DocumentKey> expected = matches.stream().sorted(comparator).toList();
    List<DocumentKey> actual = new ArrayList<>();
    SortOrder.Position after = null;
    int requestedCount = 0;
    for (int page = 0; page < 4; page++) {
      int limit = random.nextInt(1, random.nextInt(4) == 0 ? 200 : 12);
      requestedCount += limit;
      SearchResult result =
          runSearch(query, new SortOrder(keys), after, limit, FacetCounts.Request.NONE);
      assertThat(result.totalHitCount()).isEqualTo(matches.size());
      actual.addAll(result.listKeys());
      after = result.hits().isEmpty() ? after : result.hits().getLast().position();
    }
    assertThat(actual)
        .as("%s by %s", query, keys)
        .isEqualTo(expected.subList(0, Math.min(expected.size(), requestedCount)));
  }

  private Comparator<DocumentKey> createComparator(SortOrder.Key key) {
    Comparator<String> order =
        key.isDescending() ? Comparator.reverseOrder() : Comparator.naturalOrder();
    return Comparator.comparing(
        document -> {
          NavigableSet<String> values = getValues(document, key.field());
          return values.isEmpty() ? null : Collections.min(values, order);
        },
        Comparator.nullsLast(order));
  }

  private NavigableSet<String> getValues(DocumentKey key, int field) {
    return Objects.requireNonNull(entries.get(key)).values.get(field);
  }

  private void verifyFacets(
      Query query, List<DocumentKey> matches, ValueRange range, int expectedRangeCount) {
    int field = random.nextInt(FIELDS.size());
    FacetCounts.Request request = new FacetCounts.Request(1L << field, List.of(range));
    FacetCounts facets = runSearch(query, SortOrder.RELEVANCE, null, 0, request).facets();
    Map<String, Long> counts = new TreeMap<>();
    facets.visitEntries(
        (entry, count) ->
            counts.put(new String(entry, ValueFields.HEADER_BYTES, entry[1], UTF_8), count));
    assertThat(counts)
        .isEqualTo(
            matches.stream()
                .flatMap(key -> getValues(key, field).stream())
                .collect(Collectors.groupingBy(Function.identity(), Collectors.counting())));
    assertThat(facets.rangeCounts()).containsExactly(expectedRangeCount);
  }

  private SearchResult runSearch(
      Query query,
      SortOrder order,
      SortOrder.@Nullable Position after,
      int limit,
      FacetCounts.Request facets) {
    SearchRequest request =
        new SearchRequest(
            DEFINITION.id(),
            query,
            null,
            order,
            after,
            limit,
            null,
            facets,
            SearchRequest.NO_COUNT_LIMIT);
    return fixture
        .await(fixture.manager.getQueries().search(List.of(fixture.copy), request))
        .getFirst();
  }
}
