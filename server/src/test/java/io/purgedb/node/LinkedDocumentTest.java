package io.purgedb.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** The documents that the values of a view name, with {@code include_docs}. */
final class LinkedDocumentTest extends SingleNodeTestBase {
  private static final String QUERY = "/_partition/a/_design/v/_view/v?include_docs=true";

  @Test
  void aLinkToAConflictIncludesItsBody() throws Exception {
    for (String digit : List.of("a", "b", "c")) {
      putDocument("/a:1?new_edits=false&rev=1-" + digit.repeat(32), "{'dose':'" + digit + "'}");
    }
    putView(
        "[doc._rev].concat(doc._conflicts).forEach((rev) => emit(rev, {_id: doc._id, _rev: rev}))");

    assertThat(sendJson("GET", QUERY, "", 200).findValuesAsString("dose"))
        .containsExactly("a", "b", "c");
  }

  @Test
  void aLinkThatIsNoStringIncludesNothing() throws Exception {
    putDocument("/a:1", "{'guardian':null}");
    putDocument("/a:2", "{'guardian':4711}");
    putView("emit(doc._id, {_id: doc.guardian})");

    assertThat(sendJson("GET", QUERY, "", 200).findValues("doc"))
        .hasSize(2)
        .allMatch(JsonNode::isNull);
  }

  private void putView(String statement) throws Exception {
    putDocument("/_design/v", "{'views':{'v':{'map':'function (doc) { " + statement + "; }'}}}");
  }
}
