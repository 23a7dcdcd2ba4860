package io.purgedb.http.erasure;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.purgedb.selector.JsonTrees;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

class OrderSelectorsTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "^",
        "p1|",
        "^.*.*$",
        "^(p1|).*$",
        "^.*\\b\\b.*$",
        "^[a-z]*$",
        "\\b\\b",
        "(?i)\\b()\\b",
        "^\\b",
        "^$|\\b$",
        "a|\\B"
      })
  void refusesPatternThatRequiresNoCharacter(String pattern) {
    assertThatThrownBy(() -> parseSelector(pattern)).hasMessageContaining("`selector.name.$regex`");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"\\bAda\\b", "^.", "^$", "[$^]", "\\$", "\\p{^Greek}", "\\Q^\\E", "a|\\bb"})
  void acceptsPatternThatRequiresACharacter(String pattern) {
    assertThatNoException().isThrownBy(() -> parseSelector(pattern));
  }

  @ParameterizedTest
  @ValueSource(strings = {"null", "true", "[2017]", "{}"})
  void refusesRangeWithoutStringOrNumber(String operand) {
    byte[] json = ("{\"date\":{\"$gt\":" + operand + "}}").getBytes(UTF_8);
    assertThatThrownBy(() -> OrderSelectors.parseSelector(JsonTrees.parse(json)))
        .hasMessageContaining("`selector.date.$gt` needs a string or a number");
  }

  private static void parseSelector(String pattern) {
    ObjectNode source = JsonNodeFactory.instance.objectNode();
    source.putObject("name").put("$regex", pattern);
    OrderSelectors.parseSelector(source);
  }
}
