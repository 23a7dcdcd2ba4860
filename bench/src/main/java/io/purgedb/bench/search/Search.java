package io.purgedb.bench.search;

import java.util.List;
import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * One search, in the syntax of the server and as Lucene's query.
 *
 * @param query has the same matches as {@code text}
 * @param defaultQuery what Lucene would run by default, which may omit matches
 */
record Search(
    String text, Query query, Query defaultQuery, Output output, @Nullable String partition) {
  static final int LIMIT = 10;

  /** The labels of the range facet are the lower bounds of ranges of this length. */
  static final int AGE_STEP = 20;

  static final List<Integer> AGE_BOUNDS = List.of(0, 20, 40, 60, 80);

  /** What the response has besides the count. */
  enum Output {
    RANKED,
    SORTED_BY_BIRTH_DATE,
    DEPARTMENT_COUNTS,
    AGE_RANGES
  }

  Search(String text, Query query) {
    this(text, query, query, Output.RANKED, null);
  }

  Search withOutput(Output newOutput) {
    return new Search(text, query, defaultQuery, newOutput, partition);
  }

  Search withPartition(@Nullable String newPartition) {
    return new Search(text, query, defaultQuery, output, newPartition);
  }

  String formatPath() {
    return (partition == null ? "" : "/_partition/" + partition) + "/_design/search/_nouveau/text";
  }

  String formatBody() {
    ObjectNode body = JsonNodeFactory.instance.objectNode().put("q", text).put("limit", LIMIT);
    switch (output) {
      case RANKED -> {}
      case SORTED_BY_BIRTH_DATE -> body.put("sort", "born");
      case DEPARTMENT_COUNTS -> body.put("counts", "department").put("top_n", 100);
      case AGE_RANGES -> {
        ArrayNode ranges = body.putObject("ranges").putArray("age");
        for (int min : AGE_BOUNDS) {
          ObjectNode range = ranges.addObject().put("label", Integer.toString(min));
          range.put("min", min).put("max", min + AGE_STEP).put("max_inclusive", false);
        }
      }
    }
    return body.toString();
  }
}
