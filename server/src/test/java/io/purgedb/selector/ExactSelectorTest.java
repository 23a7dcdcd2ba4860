package io.purgedb.selector;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** Ranges and arrays in the selector of an erasure order. */
class ExactSelectorTest {
  private static JsonNode parseJson(String json) {
    return JsonTrees.parse(json.getBytes(UTF_8));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          true; {"d":{"$lt":"2017"}}; {"d":"2016"}
          false; {"d":{"$lt":"2017"}}; {"d":null}
          false; {"d":{"$lte":"2017"}}; {"d":1798761600}
          false; {"d":{"$lt":"2017"}}; {"d":false}
          true; {"d":{"$gt":5}}; {"d":5.5}
          false; {"d":{"$gt":5}}; {"d":"1"}
          false; {"d":{"$gte":5}}; {"d":[1]}
          false; {"d":{"$gt":"a"}}; {"d":{}}
          false; {"_id":{"$gt":5}}; {"_id":"1"}
          true; {"_id":{"$gt":"0"}}; {"_id":"1"}
          true; {"d":{"$ne":"2017"}}; {"d":null}
          true; {"d":{"$not":{"$gte":"2017"}}}; {"d":"2016"}
          false; {"d":{"$not":{"$gte":"2017"}}}; {"d":null}
          false; {"$nor":[{"d":{"$gte":"2017"}},{"a":1}]}; {"d":2027,"a":2}
          false; {"v":{"$elemMatch":{"d":{"$lt":"2017"}}}}; {"v":[{"d":null}]}
          false; {"v":{"$allMatch":{"$lt":"2017"}}}; {"v":["2016",2027]}
          false; {"v":{"$keyMapMatch":{"$gt":5}}}; {"v":{"1":1}}
          true; {"v":{"$not":{"$elemMatch":{"$gte":"2017"}}}}; {"v":["2016"]}
          false; {"v":{"$not":{"$elemMatch":{"$gte":"2017"}}}}; {"v":["2016",2027]}
          false; {"$nor":[{"v":{"$allMatch":{"$lt":5}}}]}; {"v":[1,"2"]}
          true; {"$nor":[{"v":{"$allMatch":{"$lt":5}}}]}; {"v":[9,"2"]}
          """)
  void rangeMatchesOnlyTheTypeOfItsOperand(boolean expected, String json, String document) {
    Selector selector = Selector.parseExact(parseJson(json));
    assertThat(selector.matches(parseJson(document))).isEqualTo(expected);
    assertThat(Selector.parseLazily(selector.getJson(), true).matches(parseJson(document)))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          {"i.v":"MRN1"}; {"i":[{"v":"x"},{"v":"MRN1"}]}; {"i":{"$elemMatch":{"v":CONDITION}}}
          {"i":{"v":{"$in":["MRN1"]}}}; {"i":[{"v":"MRN1"}]}; {"i":{"$elemMatch":{"v":CONDITION}}}
          {"i":"MRN1"}; {"i":["x","MRN1"]}; {"i":{"$elemMatch":CONDITION}}
          {"i":{"$regex":"MRN1"}}; {"i":["MRN1"]}; {"i":{"$elemMatch":CONDITION}}
          {"i":{"$gte":"MRN1"}}; {"i":["MRN1"]}; {"i":{"$elemMatch":CONDITION}}
          {"$or":[{"a":1},{"i":"MRN1"}]}; {"i":["MRN1"]}; {"i":{"$elemMatch":CONDITION}}
          {"i.v":"MRN1"}; {"i":[{"v":["MRN1"]}]}; {"i":{"$elemMatch":{"v":{"$elemMatch":CONDITION}}}}
          {"i.0.v":"MRN1"}; {"i":[[{"v":"MRN1"}]]}; {"i":{"0":{"$elemMatch":{"v":CONDITION}}}}
          {"i":{"$ne":"MRN1"}}; {"i":["MRN1"]}; {"$not":{"i":{"$elemMatch":CONDITION}}}
          """)
  void errorNamesTheFormThatTestsTheElements(String json, String document, String form) {
    Selector selector = Selector.parseExact(parseJson(json));
    JsonNode tree = parseJson(document);
    assertThat(ArrayPaths.findError(selector, tree))
        .contains(" " + form + ",")
        .doesNotContain("MRN1");
    Selector corrected =
        Selector.parseExact(parseJson(form.replace("CONDITION", "{\"$eq\":\"MRN1\"}")));
    assertThat(corrected.matches(tree)).isNotEqualTo(selector.matches(tree));
    assertThat(ArrayPaths.findError(corrected, tree)).isNull();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          true; {"e":{"$elemMatch":{"i.v":1}}}; {"e":[{"i":[{"v":1}]}]}
          true; {"e":{"$not":{"$elemMatch":{"i.v":1}}}}; {"e":[{"i":[{"v":1}]}]}
          true; {"e":{"$allMatch":{"i":{"$ne":1}}}}; {"e":[{"i":[1]}]}
          true; {"i.v":{"$exists":true}}; {"i":[{"v":1}]}
          true; {"i.v":{"$ne":2}}; {"i":[{"v":1}]}
          false; {"i.v":1}; {"i":[{"v":2}]}
          false; {"i.v":1}; {"i":{"v":1,"w":[]}}
          false; {"i.v":1,"kind":"a"}; {"i":[{"v":1}],"kind":"b"}
          false; {"$or":[{"i.v":1},{"kind":"b"}]}; {"i":[{"v":1}],"kind":"b"}
          false; {"i.v":1,"i":{"$type":"object"}}; {"i":[{"v":1}]}
          false; {"i":{"$eq":1,"$type":"number"}}; {"i":[1]}
          false; {"i.0.v":1}; {"i":[{"v":2},{"v":1}]}
          false; {"i":[1]}; {"i":[1]}
          false; {"i":{"$in":[1]}}; {"i":[1,2]}
          false; {"i":{"$nin":[1]}}; {"i":[2]}
          false; {"i":{"$ne":1}}; {"i":[2]}
          false; {"i":{"$size":1}}; {"i":[[1],2]}
          false; {"a":{"$exists":false}}; {"i":[1]}
          """)
  void reportsOnlyArraysThatChangeTheResult(boolean isError, String json, String document) {
    String error = ArrayPaths.findError(Selector.parseExact(parseJson(json)), parseJson(document));
    assertThat(error != null).as(error).isEqualTo(isError);
  }
}
