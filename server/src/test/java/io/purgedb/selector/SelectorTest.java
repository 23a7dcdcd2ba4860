package io.purgedb.selector;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.purgedb.model.DatabaseException;
import io.purgedb.testing.KnownBugs;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

class SelectorTest {
  private static final JsonNode DOCUMENT =
      parseJson(
          """
          {"_id":"B","age":30,"name":"Zoë","a.b":1,"tags":["x","y"],"empty":{},"none":null,
           "address":{"city":"Oslo"},"visits":[{"day":1},{"day":9}],"huge":1e99999999999}""");

  private static JsonNode parseJson(String json) {
    return JsonTrees.parse(json.getBytes(UTF_8));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          true; {}
          true; {"age":30.0,"address":{"city":"Oslo"},"address.city":"Oslo","a\\\\.b":1}
          true; {"age":{"$gt":29,"$lte":30},"empty":{},"none":null,"tags.1":"y"}
          true; {"age":{"$lt":"a"},"name":{"$gt":"a"},"_id":{"$lt":"a"},"huge":{"$gt":1e300}}
          false; {"name":"zoë"}
          false; {"_id":{"$lt":{}}}
          false; {"_id":{"$lte":[]}}
          true; {"_id":{"$gt":{},"$gte":[],"$ne":1,"$in":[{},[],null,"B",{"a":1}]}}
          true; {"_id":{"$gt":null},"name":{"$lt":{}}}
          false; {"absent":{"$ne":1}}
          false; {"$not":{"absent":1}}
          true; {"$not":{"age":30,"name":"other"}}
          true; {"$nor":[{"age":1},{"age":2}]}
          false; {"$nor":[{"age":1},{"age":30}]}
          true; {"$not":{"$nor":[{"age":1},{"age":30}]}}
          true; {"age":{"$or":[1,30]},"absent.child":{"$exists":false}}
          false; {"age.child":{"$exists":false}}
          false; {"$or":[]}
          true; {"tags":{"$in":["q","y"],"$nin":["z"],"$all":["y","x"],"$size":2}}
          false; {"tags":{"$all":[]}}
          true; {"visits":{"$elemMatch":{"day":{"$gt":5}},"$allMatch":{"day":{"$lt":10}}}}
          false; {"visits":{"$elemMatch":{"day":{"$gt":1,"$lt":9}}}}
          true; {"address":{"$keyMapMatch":{"$eq":"city"},"$type":"object"}}
          true; {"age":{"$mod":[7,2]},"name":{"$regex":"(?i)^zo.$","$beginsWith":"Zo"}}
          false; {"age":{"$regex":"3"}}
          """)
  void matchesOperators(boolean expected, String json) {
    Selector selector = Selector.parse(Selector.parse(parseJson(json)).getJson());
    assertThat(selector.matches(DOCUMENT)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          invalid_selector_json; []
          invalid_selector; {"$gt":1}
          invalid_field_name; {"a..b":1}
          invalid_operator; {"a":{"$unknown":1}}
          bad_arg; {"a":{"$in":1}}
          bad_arg; {"a":{"$mod":[0,1]}}
          bad_arg; {"a":{"$regex":"(?=a)"}}
          bad_arg; {"a":{"$regex":"((a{1000}){1000}){1000}"}}
          bad_arg; {"a":{"$regex":"(a{100}){100}"}}
          """)
  void rejectsInvalidSelector(String expectedError, String json) {
    assertThatThrownBy(() -> Selector.parse(parseJson(json)))
        .isInstanceOfSatisfying(
            DatabaseException.class,
            exception -> assertThat(exception.getError()).isEqualTo(expectedError));
  }

  /** CouchDB compares a value with a nested empty object, and {@code $all} by number type. */
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          {"a":{"$elemMatch":{}}}; {"a":[{}]}
          {"a":{"$all":[1.0]}}; {"a":[1.0]}
          """)
  void expectedFailureEmptyObjectAndDecimalOperandsMatchNoInteger(String json, String match) {
    Selector selector = Selector.parse(parseJson(json));
    assertThat(selector.matches(parseJson(match))).isTrue();

    boolean matchesInteger = selector.matches(parseJson("{\"a\":[1]}"));

    KnownBugs.expectFailure("J11", () -> assertThat(matchesInteger).isFalse());
  }

  @Test
  void evaluatesAmbiguousRegexWithoutBacktracking() {
    Selector selector = Selector.parse(parseJson("{\"a\":{\"$regex\":\"^(a+)+$\"}}"));
    assertThat(selector.matches(parseJson("{\"a\":\"" + "a".repeat(100_000) + "b\"}"))).isFalse();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "-0",
        "-0.0",
        "0.00000001",
        "1.10",
        "1e2",
        "1E+99999999999",
        "12345678901234567890.123456789",
        "\"\\uD800x\"",
        "\"😀\""
      })
  void projectionKeepsStoredTokens(String token) {
    String members = "\"a\":%1$s,\"b\":{\"c\":[%1$s]}".formatted(token);
    Projection projection =
        new Projection(Stream.of("a", "b.c", "b.c.0").map(FieldPath::parse).toList());
    assertThat(projection.selectFields(("{" + members + ",\"d\":1}").getBytes(UTF_8)))
        .asString(UTF_8)
        .isEqualTo("{" + members + "}");
  }

  @Test
  void ordersValuesAsCouchDbDoes() {
    List<JsonNode> values =
        parseJson(
                """
                [null,false,true,-1,2.5,10,"_","1","a","A","ä","b",[],["a"],["a",1],["b"],
                 {},{"a":1},{"a":2},{"b":1}]""")
            .valueStream()
            .toList();
    assertThat(values.reversed().stream().sorted(Collation.UNICODE))
        .containsExactlyElementsOf(values);
  }
}
