package io.purgedb.bench.search;

import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Compares a response with Lucene's result. The engines round lengths and weigh phrases
 * differently, so it checks that scores descend, but not their values.
 */
record ResponseChecker(LuceneIndex lucene) {
  private static final int MIN_EXACT_COUNT = 1000;

  /** Returns what is wrong, or null. */
  @Nullable String findError(Search search, JsonNode response) throws IOException {
    LuceneIndex.Result expected = lucene.runExactSearch(search);
    long count = response.path("total_hits").asLong(-1);
    if (isCountExact(response)
        ? count != expected.count()
        : count <= MIN_EXACT_COUNT || count > expected.count()) {
      return "total_hits is " + count + " instead of " + expected.count();
    }
    List<JsonNode> hits = response.path("hits").valueStream().toList();
    List<String> ids = hits.stream().map(hit -> hit.path("id").asString("")).toList();
    if (ids.size() != Math.min(Search.LIMIT, expected.count())
        || lucene.countMatchingIds(search, ids) != ids.size()) {
      return "the hits " + ids + " are too few, repeat or do not match";
    }
    List<JsonNode> order = hits.stream().map(hit -> hit.at("/order/0/value")).toList();
    if (search.output() == Search.Output.SORTED_BY_BIRTH_DATE) {
      if (!order.stream().map(value -> value.asString("")).toList().equals(expected.sortValues())) {
        return "the sort values are " + order + " instead of " + expected.sortValues();
      }
    } else {
      List<Double> scores = order.stream().map(value -> value.asDouble(0)).toList();
      if (!scores.equals(scores.stream().sorted(Comparator.reverseOrder()).toList())) {
        return "the scores " + scores + " do not descend";
      }
    }
    Map<String, Long> facetCounts = new TreeMap<>();
    for (String pointer : List.of("/counts/department", "/ranges/age")) {
      response.at(pointer).forEachEntry((label, value) -> facetCounts.put(label, value.asLong()));
    }
    facetCounts.values().removeIf(value -> value == 0);
    return facetCounts.equals(expected.facetCounts())
        ? null
        : "the facets are " + facetCounts + " instead of " + expected.facetCounts();
  }

  static boolean isCountExact(JsonNode response) {
    return response.path("total_hits_relation").asString("").equals("EQUAL_TO");
  }
}
