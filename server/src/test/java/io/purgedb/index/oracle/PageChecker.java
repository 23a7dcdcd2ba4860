package io.purgedb.index.oracle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;
import static org.assertj.core.api.Assertions.within;

import io.purgedb.index.oracle.BruteForceSearch.Match;
import io.purgedb.model.DocumentKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Compares the consecutive pages of one search with its matches. */
final class PageChecker {
  static final String RANGES =
      """
      {"age":[{"label":"young","max":18,"max_inclusive":false},{"label":"adult","min":18,"max":65}]}""";

  /** The relative rounding error of a score. */
  private static final double SCORE_TOLERANCE = 1e-5;

  private static final int MIN_EXACT_COUNT = 1000;

  private final SearchGenerator.Search search;
  private final Corpus corpus;
  private final Function<String, DocumentKey> getKey;

  /** The last hit so far, or null. */
  private Match lastHit;

  private double lastScore;

  PageChecker(SearchGenerator.Search search, Corpus corpus, Function<String, DocumentKey> getKey) {
    this.search = search;
    this.corpus = corpus;
    this.getKey = getKey;
  }

  /** Returns the ids of the hits. */
  List<String> verifyPage(JsonNode page, Map<String, Match> matches) {
    verifyCount(page, matches.size());
    if (search.hasFacets()) {
      verifyFacets(page, matches.values());
    }
    Match start = lastHit;
    List<String> ids = new ArrayList<>();
    for (JsonNode hit : page.get("hits")) {
      ids.add(hit.get("id").stringValue());
      if (!matches.containsKey(ids.getLast())) {
        fail("hit %d, %s, does not match", ids.size(), hit);
      }
      verifyHit(hit, matches.get(ids.getLast()));
    }
    assertThat(ids).doesNotHaveDuplicates().hasSizeLessThanOrEqualTo(search.limit());
    for (Match match : matches.values()) {
      if (search.limit() > 0
          && (start == null || compareMatches(match, start) > 0)
          && (ids.size() < search.limit() || compareMatches(match, lastHit) < 0)
          && !ids.contains(match.entry().id())) {
        fail(
            "the page omits %s with score %f, length %d and frequencies %s; it has %d hits, the last with score %f",
            match.entry().id(),
            match.score(),
            match.length(),
            Arrays.toString(match.frequencies()),
            ids.size(),
            lastScore);
      }
    }
    return ids;
  }

  private void verifyCount(JsonNode page, int expectedCount) {
    int count = page.get("total_hits").asInt();
    if (page.get("total_hits_relation").stringValue().equals("EQUAL_TO")) {
      assertThat(count).as("total_hits").isEqualTo(expectedCount);
    } else {
      assertThat(count).as("lower bound").isBetween(MIN_EXACT_COUNT + 1, expectedCount);
      assertThat(
              hasPhraseOrRange(search.query())
                  && search.sort().equals(List.of("relevance"))
                  && search.limit() > 0
                  && !search.hasFacets())
          .as("total_hits may be a lower bound")
          .isTrue();
    }
  }

  private static boolean hasPhraseOrRange(Expression expression) {
    return switch (expression) {
      case Expression.Text text -> text.words().size() > 1;
      case Expression.Fuzzy _ -> false;
      case Expression.Filter filter -> !filter.formatQuery().equals("*:*");
      case Expression.Proximity proximity -> hasPhraseOrRange(proximity.exact());
      case Expression.Boost boost -> hasPhraseOrRange(boost.operand());
      case Expression.Not not -> hasPhraseOrRange(not.operand());
      case Expression.Combination combination ->
          combination.operands().stream().anyMatch(PageChecker::hasPhraseOrRange);
    };
  }

  private static void verifyFacets(JsonNode page, Collection<Match> matches) {
    Map<String, Integer> expected = new TreeMap<>(Map.of("young", 0, "adult", 0));
    for (Match match : matches) {
      List<Double> ages = match.entry().ages();
      Stream.concat(
              match.entry().cities().stream(),
              ages.stream().filter(age -> age <= 65).map(age -> age < 18 ? "young" : "adult"))
          .distinct()
          .forEach(label -> expected.merge(label, 1, Integer::sum));
    }
    Map<String, Integer> actual = new TreeMap<>();
    page.at("/counts/city").forEachEntry((label, count) -> actual.put(label, count.asInt()));
    page.at("/ranges/age").forEachEntry((label, count) -> actual.put(label, count.asInt()));
    assertThat(actual).as("facets").isEqualTo(expected);
  }

  private void verifyHit(JsonNode hit, Match match) {
    double score = 0;
    for (int index = 0; index < search.sort().size(); index++) {
      String key = search.sort().get(index);
      JsonNode value = hit.get("order").get(index).get("value");
      if (key.endsWith("relevance")) {
        score = value.asDouble();
        assertThat(score)
            .as("score of %s", match.entry().id())
            .isCloseTo(match.score(), within(match.score() * SCORE_TOLERANCE));
      } else if (!key.equals("<doc>")) {
        Object actual = value.isNumber() ? (Object) value.asDouble() : value.stringValue(null);
        assertThat(actual).as("%s of %s", key, hit).isEqualTo(findSortValue(match, key));
      }
    }
    if (lastHit != null && compareMatches(lastHit, lastScore, match, score) >= 0) {
      fail("%s follows %s with score %f", hit, lastHit.entry().id(), lastScore);
    }
    lastHit = match;
    lastScore = score;
  }

  /** Returns 0 for the same document, and if the rounding of scores decides the order. */
  private int compareMatches(Match first, Match second) {
    boolean isTied =
        first.length() == second.length()
            && Arrays.equals(first.frequencies(), second.frequencies());
    double margin = isTied ? 0 : second.score() * SCORE_TOLERANCE;
    int order = compareMatches(first, first.score() + margin, second, second.score());
    int otherOrder = compareMatches(first, first.score() - margin, second, second.score());
    return Integer.signum(order) == Integer.signum(otherOrder) ? order : 0;
  }

  private int compareMatches(Match first, double firstScore, Match second, double secondScore) {
    for (String key : search.sort()) {
      int order =
          switch (key) {
            case "relevance" -> Double.compare(secondScore, firstScore);
            case "-relevance" -> Double.compare(firstScore, secondScore);
            case "<doc>" -> 0;
            default ->
                Comparator.nullsLast(createValueOrder(key))
                    .compare(findSortValue(first, key), findSortValue(second, key));
          };
      if (order != 0) {
        return order;
      }
    }
    return getKey.apply(first.entry().id()).compareTo(getKey.apply(second.entry().id()));
  }

  private static Comparator<Object> createValueOrder(String key) {
    Comparator<Object> ascending =
        key.endsWith("age")
            ? Comparator.comparing(Double.class::cast)
            : Comparator.comparing(String.class::cast);
    return key.startsWith("-") ? ascending.reversed() : ascending;
  }

  /** Of several values, a sort takes the one that comes first. */
  private Object findSortValue(Match match, String key) {
    Corpus.Entry entry = match.entry();
    Stream<?> values =
        switch (key.replace("-", "")) {
          case "age" -> entry.ages().stream();
          case "city" -> entry.cities().stream();
          case "_id" -> Stream.of(entry.id());
          default ->
              entry.values().stream()
                  .filter(value -> Corpus.FIELDS.get(value.field()).equals("born"))
                  .map(corpus::formatText);
        };
    return values.min(createValueOrder(key)).orElse(null);
  }
}
