package io.purgedb.http.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.cluster.IndexDefinition;
import io.purgedb.coordinator.design.IndexSynchronizer;
import io.purgedb.coordinator.query.QueryCluster;
import io.purgedb.http.RouteTable;
import io.purgedb.http.SimulatedClient;
import io.purgedb.http.SimulatedClient.Reply;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Plain text, stems, synonyms, phonetic codes, proximity and boosts, on five nodes. */
class LanguageSearchTest {
  private static final String DESIGN =
      """
      {"nouveau":{"text":{"fields":["*"],"default_analyzer":"english",
        "field_analyzers":{"name":"phonetic","befund":"german","arzt":"phonetic_german",
          "code":"standard","nota":"spanish"},
        "synonyms":[%s],"value_fields":{"age":"double"}}}}""";
  private static final String SYNONYMS =
      "\"MI, myocardial infarction, heart attack\", \"ASA => aspirin\", \"# comment\"";

  private static QueryCluster cluster;
  private static SimulatedClient client;

  @BeforeAll
  static void writePatients() {
    cluster = new QueryCluster(5, 8);
    RouteTable routes = new RouteTable();
    client = new SimulatedClient(cluster.scheduler, routes, cluster::getDatabase);
    new QueryRoutes(
            cluster.getQueries(1), cluster.createAttachmentService(1), cluster.createPipeline(1))
        .addTo(routes);
    cluster.write("_design/search", DESIGN.formatted(SYNONYMS));
    cluster.write(
        "a",
        """
        {"name":{"family":"Meyer","given":["Catherine","Ann"]},"age":70,"deceased":false,
         "note":"Two rib fractures. BP 120/80, pain in the left chest. Old MI. Takes ASA.",
         "finding":"hypertension"}""");
    cluster.write(
        "b",
        """
        {"name":{"family":"Maier","given":"Kathryn"},"age":40,"code":"Fractures",
         "note":"Chest pain, myocardial infarction; aspirin 0.5 mg. NOT fractured. Laryngitis."}""");
    cluster.write(
        "c",
        """
        {"name":{"family":"O'Brien","given":"Williams"},"arzt":"Schmidt","finding":"hypotension",
         "befund":"Die Ärzte sahen Entzündungen","note":"Heart attacks. BP 120/90, mayor of town"}""");
    cluster.write(
        "d",
        """
        {"name":"William Anderson 3","nota":"infecciones","note":"Attack of gout near the heart. Pneumonia 糖尿病"}""");
    cluster.scheduler.runFor(Duration.ofSeconds(20));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          q    | fracture                          | ab
          q    | "rib fracture"                    | a
          q    | code:fracture                     | ``
          q    | code:fractures                    | b
          q    | fracture*                         | ab
          q    | lary*                             | b
          q    | "rib fractured"*                  | a
          q    | deceased:false                    | a
          q    | entzündung AND arzte              | c
          q    | befund:Entzundung                 | c
          q    | infección                         | d
          q    | name:mayer                        | ab
          q    | name.given:Katherine              | ab
          q    | name.family:Katherine             | ``
          q    | name:"Meyer"                      | a
          q    | name:"William"                    | d
          q    | name:andrews                      | ``
          q    | name:O'Bryan                      | c
          q    | name:wiliam-andersen              | d
          q    | name:Kathryn-Ann                  | ``
          q    | note:mayer                        | ``
          q    | name:mey*                         | a
          q    | arzt:Schmitt                      | c
          q    | mi                                | abc
          q    | note:"heart attack"               | abc
          q    | NOT MI                            | d
          q    | mi^2 AND age:[0 TO 50]            | b
          q    | asa                               | ab
          q    | aspirin                           | b
          q    | "chest pain"~2                    | b
          q    | "pain chest"~3                    | ab
          q    | "pain chest"~1                    | ``
          q    | "heart heart"~20                  | ``
          text | BP 120/80                         | a
          text | bp: (120/80)!                     | a
          text | NOT fractured                     | b
          text | chest,pain                        | ab
          text | “chest pain”                      | b
          text | "chest pain                       | ab
          text | 0.5 mg                            | b
          text | 5 mg                              | ``
          text | 120/81                            | ``
          text | pnuemonia                         | d
          text | "pnuemonia"                       | ``
          text | myocardail infraction             | b
          text | hypertension                      | a
          text | hypertension town                 | ``
          text | hypertension fractuers            | a
          text | gout                              | d
          text | goat                              | ``
          text | heart attack                      | abcd
          text | old myocardial infarction         | a
          text | Katherine Mayer rib               | a
          text | O'Brian                           | c
          text | 糖尿病                            | d
          text | 糖屎病                            | ``
          text | *:*                               | ``
          text | ``                                | ``
          """)
  void findsExactlyTheExpectedDocuments(String parameter, String query, String expectedIds) {
    for (boolean includesDocuments : new boolean[] {false, true}) {
      assertThat(findSortedIds(createBody(parameter, query).put("include_docs", includesDocuments)))
          .isEqualTo(expectedIds);
    }
  }

  @Test
  void appliesTheParametersOfPlainText() {
    assertThat(findSortedIds(createBody("text", "chest").put("q", "age:[50 TO *]"))).isEqualTo("a");
    assertThat(findSortedIds(createBody("text", "gout rib").put("text_operator", "or")))
        .isEqualTo("ad");
    assertThat(findSortedIds(createBody("text", "pnuemonia").put("text_fuzzy", false))).isEmpty();
    assertThat(findSortedIds(createBody("text", "mayor"))).isEqualTo("abc");
    assertThat(findSortedIds(createBody("text", "mayor").put("text_fields", "note")))
        .isEqualTo("c");
    for (ObjectNode body :
        List.of(
            createBody("text", "rib").put("q", "gout) OR (rib"),
            createBody("text", "rib").put("text_operator", "xor"),
            createBody("text", "x".repeat(2049)),
            createBody("text", "漢".repeat(257)),
            createBody("q", "rib").put("text_fuzzy", false))) {
      assertThat(sendSearch(body).status()).as("%s", body).isEqualTo(400);
    }
  }

  @Test
  void namesTheCorrectedTermsAndKeepsThemOnLaterPages() {
    ObjectNode body = createBody("text", "chest pain, fractuers").put("limit", 1);
    JsonNode first = sendSearch(body).json();
    assertThat(first.get("fuzzy_terms")).hasToString("[\"fractuers\"]");
    assertThat(sendSearch(createBody("text", "fractures")).json().has("fuzzy_terms")).isFalse();
    cluster.write("e", "{\"note\":\"fractuers\"}");

    JsonNode second = sendSearch(body.put("bookmark", first.get("bookmark").stringValue())).json();

    cluster.purge(List.of("e"));
    assertThat(List.of(first.at("/hits/0/id").stringValue(), second.at("/hits/0/id").stringValue()))
        .containsExactlyInAnyOrder("a", "b");
    assertThat(sendSearch(body.put("text", "rib")).status()).isEqualTo(400);
  }

  @Test
  void acceptsAnyTypedText() {
    List<String> pieces =
        List.of(
            ("AND;OR;NOT;TO; ; ; ;\u00a0;\n;\u001c;\";“;\\;(;);[;};:;*;~;^;-;+;/;&&;|;!;?;<;=;,;.;1;0,5;"
                    + "mi;heart attack;fractures;ß;漢;😀;𝐀;\u0301;½;pneumonoultramicroscopic")
                .split(";"));
    SplittableRandom random = new SplittableRandom(1);
    for (int run = 0; run < 500; run++) {
      String text =
          random
              .ints(random.nextInt(40), 0, pieces.size())
              .mapToObj(pieces::get)
              .collect(Collectors.joining());
      Reply reply = sendSearch(createBody("text", text));
      assertThat(reply.status()).as("%s: %s", text, reply.json()).isEqualTo(200);
    }
  }

  @Test
  void ranksTheExactSpellingAndBoostedTermsFirst() {
    assertThat(findIds(createBody("q", "name:meyer"))).containsExactly("a", "b");
    assertThat(findIds(createBody("q", "name:maier"))).containsExactly("b", "a");
    assertThat(findIds(createBody("q", "gout^3 rib"))).containsExactly("d", "a");
    assertThat(findIds(createBody("q", "gout (rib)^3"))).containsExactly("a", "d");
  }

  @Test
  void highlightsEachKindOfMatch() {
    ObjectNode body =
        createBody(
            "q", "name:mayer AND fracture AND \"pain chest\"~3 AND old AND \"heart attack\"");
    body.put("highlight_size", 200).putArray("highlight_fields").add("name").add("note");

    assertThat(sendSearch(body).json().at("/hits/0/highlights"))
        .hasToString(
            """
            {"name":["<em>Meyer</em>"],"note":["Two rib <em>fractures</em>. BP 120/80, <em>pain</em> \
            in the left <em>chest</em>. <em>Old</em> <em>MI</em>. Takes ASA."]}""");
  }

  @Test
  void changesTheSynonymsWithoutANewIndex() {
    long indexId = findIndex().id();

    cluster.write("_design/search", DESIGN.formatted("\"podagra, gout\""));

    assertThat(findIndex().id()).isEqualTo(indexId);
    assertThat(findSortedIds(createBody("q", "podagra mi"))).isEqualTo("ad");
    cluster.write("_design/search", DESIGN.formatted(SYNONYMS));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "default_analyzer":"klingon"               | must be one of
          "field_analyzers":{"name":"soundex"}       | must be one of
          "field_analyzers":{"name.given":"english"} | must be in `fields`
          "field_analyzers":{"note":"english"}       | must be in `fields`
          "field_analyzers":["name"]                 | must be an object
          "synonyms":"a, b"                          | must be an array
          "synonyms":["a, b","a => b => c"]          | index 1
          "synonyms":["a =>"]                        | no two terms
          "synonyms":["a, -"]                        | from 1 to 16 words
          """)
  void refusesAMalformedDefinition(String member, String expectedReason) {
    String body = "{\"nouveau\":{\"text\":{\"fields\":[\"name\"]," + member + "}}}";

    assertThat(
            cluster
                .awaitFailure(cluster.startWrite("_design/bad", QueryCluster.createContent(body)))
                .getReason())
        .contains(expectedReason);
  }

  private static IndexDefinition findIndex() {
    return IndexSynchronizer.findTextIndex(cluster.getDatabase(), "_design/search", "text");
  }

  private static ObjectNode createBody(String parameter, String text) {
    return JsonNodeFactory.instance.objectNode().put(parameter, text);
  }

  private static String findSortedIds(ObjectNode body) {
    return findIds(body).stream().sorted().collect(Collectors.joining());
  }

  private static List<String> findIds(ObjectNode body) {
    Reply reply = sendSearch(body);
    assertThat(reply.status()).as("%s", reply.json()).isEqualTo(200);
    return reply
        .json()
        .get("hits")
        .valueStream()
        .map(hit -> hit.get("id"))
        .map(JsonNode::stringValue)
        .toList();
  }

  private static Reply sendSearch(ObjectNode body) {
    return client.sendPost("/patients/_design/search/_nouveau/text", body.toString());
  }
}
