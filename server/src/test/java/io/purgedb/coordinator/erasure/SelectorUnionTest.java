package io.purgedb.coordinator.erasure;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.selector.JsonTrees;
import io.purgedb.selector.Selector;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

final class SelectorUnionTest {
  private static final List<Selector> SELECTORS =
      Stream.of(
              "{'a':1}",
              "{'a':[1]}",
              "{'a':{'$eq':{'b':1}}}",
              "{'a':{'$eq':null}}",
              "{'a':{'$in':[2,[1]]}}",
              "{'a':1,'b':2}",
              "{'a':2,'b':{'$gt':1}}",
              "{'a.b':1}",
              "{'a\\\\.b':1}",
              "{'\\\\$a':1}",
              "{'_id':'x'}",
              "{'$or':[{'a':3},{'b':2}]}",
              "{'$or':[{'a':3},{'b':{'$lt':3}}]}",
              "{'a':{'$nin':[1]}}",
              "{'a':'O\\u0308'}")
          .map(text -> Selector.parseExact(parseJson(text)))
          .toList();
  private static final List<JsonNode> DOCUMENTS =
      Stream.of(
              "{'a':1.0}",
              "{'a':[1]}",
              "{'a':[[1]]}",
              "{'a':{'b':1}}",
              "{'a':null}",
              "{'a':1,'b':2}",
              "{'a':2,'b':2}",
              "{'a.b':1}",
              "{'$a':1}",
              "{'_id':'x'}",
              "{'b':1}",
              "{'a':'Ö'}")
          .map(SelectorUnionTest::parseJson)
          .toList();

  @Test
  void matchesEveryDocumentOfEachSelector() {
    for (Selector first : SELECTORS) {
      for (Selector second : SELECTORS) {
        Selector union = SelectorUnion.combineSelectors(List.of(first, second));
        assertThat(DOCUMENTS)
            .filteredOn(document -> first.matches(document) || second.matches(document))
            .isNotEmpty()
            .allMatch(union::matches);
      }
    }
    assertThat(SelectorUnion.combineSelectors(SELECTORS).matches(parseJson("{'b':9}"))).isFalse();
  }

  private static JsonNode parseJson(String text) {
    return JsonTrees.parse(text.replace('\'', '"').getBytes(UTF_8));
  }
}
