package io.purgedb.http.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.coordinator.query.QueryCluster;
import io.purgedb.http.RouteTable;
import io.purgedb.http.SimulatedClient;
import io.purgedb.http.SimulatedClient.Reply;
import java.time.Duration;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Queries as clinicians type them. The nodes that do not coordinate parse the text again. */
class ClinicalSearchTest {
  private static SimulatedClient client;

  @BeforeAll
  static void writePatients() {
    QueryCluster cluster = new QueryCluster(5, 8);
    RouteTable routes = new RouteTable();
    client = new SimulatedClient(cluster.scheduler, routes, cluster::getDatabase);
    new QueryRoutes(
            cluster.getQueries(1), cluster.createAttachmentService(1), cluster.createPipeline(1))
        .addTo(routes);
    cluster.write(
        "_design/search",
        """
        {"nouveau":{
          "all":{"fields":["*","contact.name"],"default_analyzer":"simple_asciifolding",
                 "value_fields":{"deceased":"string","ward":"string"}},
          "names":{"fields":["name","contact.name.family"],"value_fields":{"ward":"string"}}}}""");
    cluster.write(
        "a",
        """
        {"name":{"family":"Muller","given":["Ɗanladi"]},"note":"asthma, 5 mg","code":"E11.9",
         "deceased":false,"ward":"Ear, Nose & Throat"}""");
    cluster.write(
        "b",
        """
        {"name":{"family":"O'Dwyer"},"note":"asthma smoker, 0.5 mg","code":"E11",
         "deceased":true,"active":[true,false],"contact":{"name":{"family":"Muller"}}}""");
    cluster.write(
        "c",
        """
        {"name":"Okafor-Lind","note":"copd, 1,5 mg or 2.5 mg, BP 120/80","code":"E119",
         "contact":{"note":"Muller","name":"علي كريم"},"ward":"North\u00a0wing"}""");
    cluster.write(
        "d",
        """
        {"name":{"family":"タカハシ","given":"Məmməd"},"note":"true smoker ۱۲۳","name.suffix":"jr"}""");
    cluster.scheduler.runFor(Duration.ofSeconds(20));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          all   | asthma copd NOT smoker                | ac
          all   | NOT smoker asthma                     | a
          all   | asthma NOT smoker copd                | ac
          all   | asthma OR copd AND NOT smoker         | ac
          all   | NOT smoker NOT copd                   | a
          all   | note:(asthma copd NOT smoker)         | ac
          all   | asthma OR (copd NOT smoker)           | abc
          all   | asthma OR NOT smoker                  | abc
          all   | asthma (NOT smoker)                   | abc
          all   | deceased:true                         | b
          all   | deceased:false                        | a
          all   | NOT deceased:true                     | acd
          all   | active:TRUE AND active:false          | b
          all   | active:"true false"                   | ``
          all   | true                                  | d
          all   | "5 mg"                                | a
          all   | "0.5 mg"                              | b
          all   | "1,5 mg"                              | c
          all   | "2 mg" OR 2                           | ``
          all   | E11                                   | ab
          all   | E11.9                                 | a
          all   | asthma\u00a0copd                      | abc
          all   | asthma\u202fAND\u2007smoker           | b
          names | ward:"North\u00a0wing"                | c
          all   | danladi                               | a
          all   | علی AND کریم                          | c
          all   | 123                                   | d
          all   | Nose \\& Throat                       | a
          all   | Nose AND & AND Throat                 | a
          all   | Okafor – Lind                         | c
          all   | Okafor - Lind NOT (\\+ ...)           | c
          all   | BP 120/80                             | c
          all   | O'Dwyar~1                             | b
          all   | O'Dwer~1 AND D'Dwyer~1                | b
          all   | D'Dwyar~1                             | ``
          all   | D'Dwyar~                              | b
          all   | Okafr-Lind~1                          | c
          all   | Lind-Okafor~1                         | ``
          all   | タカバシ~1                            | d
          all   | タハカシ~1 AND タハシ~1 AND タカハシー~1 | d
          all   | タガバシ~1                            | ``
          all   | name:タガバシ~2                       | d
          names | name:muller                           | a
          names | name.family:muller                    | a
          names | name.given:muller                     | ``
          names | contact:muller                        | b
          names | name:"okafor lind"                    | c
          all   | name:mul*                             | a
          all   | contact:muller                        | bc
          all   | contact.name:muller                   | b
          all   | contact.note:muller                   | c
          all   | name.suffix:jr                        | d
          """)
  void findsExactlyTheExpectedDocuments(String index, String query, String expectedIds) {
    for (boolean includesDocuments : new boolean[] {false, true}) {
      Reply reply = sendSearch(index, createBody(query).put("include_docs", includesDocuments));

      assertThat(reply.status()).as("%s", reply.json()).isEqualTo(200);
      assertThat(
              reply
                  .json()
                  .get("hits")
                  .valueStream()
                  .map(hit -> hit.get("id").stringValue())
                  .sorted()
                  .collect(Collectors.joining()))
          .isEqualTo(expectedIds);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "names,nmae:muller,no field `nmae`",
    "names,NOT note:smoker,no field `note`",
    "names,contact.note:muller,no field `contact.note`",
    "all,_id:a,no field `_id`",
    "all,– &,no letter or digit"
  })
  void refusesAQueryThatCannotMatch(String index, String query, String expectedReason) {
    Reply reply = sendSearch(index, createBody(query));

    assertThat(reply.status()).isEqualTo(400);
    assertThat(reply.json().get("reason").stringValue()).contains(expectedReason);
  }

  @Test
  void highlightsTheValuesBelowAPath() {
    ObjectNode body = createBody("name:muller AND \"5 mg\" AND deceased:false");
    body.putArray("highlight_fields").add("name").add("name.family").add("note").add("deceased");

    assertThat(sendSearch("all", body).json().at("/hits/0/highlights"))
        .hasToString(
            """
            {"name":["<em>Muller</em>"],"name.family":["<em>Muller</em>"],\
            "note":["asthma, <em>5 mg</em>"],"deceased":[]}""");
  }

  private static ObjectNode createBody(String query) {
    return JsonNodeFactory.instance.objectNode().put("q", query);
  }

  private static Reply sendSearch(String index, ObjectNode body) {
    return client.sendPost("/patients/_design/search/_nouveau/" + index, body.toString());
  }
}
