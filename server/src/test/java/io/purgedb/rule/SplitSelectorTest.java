package io.purgedb.rule;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.selector.Selector;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SplitSelectorTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'patient':{'mrn':'X-4711','born':{'$gt':1950}}}",
        "{'a':{'b':{'$and':[{'mrn':'X-4711'},{'born':{'$gt':1950}}]}}}",
        "{'mrn':{'$eq':'X-4711','$gt':'1950'}}"
      })
  void equalityBesideANestedRangeIsHashed(String json) {
    SplitSelector split = splitJson(json);

    assertThat(split.plainJson()).contains("1950").doesNotContain("X-4711");
    assertThat(split.hashedJson()).isNotNull().doesNotContain("X-4711");
  }

  @ParameterizedTest
  @ValueSource(strings = {"'p1'", "7", "null", "['p1']", "{}"})
  void valueInTheConjunctionOfAFieldRemainsAnEquality(String value) {
    String template = "{'patient':{'$and':[%s,{'$regex':'p1'}]}}";

    assertThat(splitJson(template.formatted(value)).hashedJson())
        .isNotNull()
        .isEqualTo(splitJson(template.formatted("{'$eq':" + value + "}")).hashedJson());
  }

  private static SplitSelector splitJson(String json) {
    return SplitSelector.splitSelector(
        Selector.parseExact(json.replace('\'', '"').getBytes(UTF_8)), new byte[16]);
  }
}
