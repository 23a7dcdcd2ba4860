package io.purgedb.bench.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.TermQuery;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.json.JsonMapper;

class ResponseCheckerTest {
  private final PatientCorpus corpus = new PatientCorpus(50, 400, 0);

  @Test
  void reportsEachWrongPartOfAResponse(@TempDir Path directory) throws IOException {
    Patient patient = corpus.createCurrentPatient(10);
    Search search = new Search("mrn10", new TermQuery(new Term(LuceneIndex.TEXT_FIELD, "mrn10")));
    Search sorted = search.withOutput(Search.Output.SORTED_BY_BIRTH_DATE);
    Search counted = search.withOutput(Search.Output.DEPARTMENT_COUNTS);
    String response =
        """
        {"total_hits":1,"total_hits_relation":"EQUAL_TO","hits":[{"id":"patient10","order":[{"value":2}]}]}""";
    String sortedResponse = response.replace(":2}", ":\"" + patient.birthDate() + "\"}");
    String countedResponse =
        response.replace(
            "]}]", "]}],\"counts\":{\"department\":{\"" + patient.department() + "\":1}}");

    try (LuceneIndex lucene = new LuceneIndex(directory, corpus)) {
      assertThat(findError(lucene, search, response)).isNull();
      assertThat(findError(lucene, sorted, sortedResponse)).isNull();
      assertThat(findError(lucene, counted, countedResponse)).isNull();
      assertThat(findError(lucene, search, response.replace(":1,", ":2,"))).contains("total_hits");
      assertThat(
              findError(lucene, search, response.replace("EQUAL_TO", "GREATER_THAN_OR_EQUAL_TO")))
          .contains("total_hits");
      assertThat(findError(lucene, search, response.replace("patient10", "patient11")))
          .contains("do not match");
      assertThat(findError(lucene, sorted, response)).contains("sort values");
      assertThat(findError(lucene, counted, response)).contains("facets");
    }
  }

  private static String findError(LuceneIndex lucene, Search search, String response)
      throws IOException {
    return new ResponseChecker(lucene).findError(search, JsonMapper.shared().readTree(response));
  }
}
