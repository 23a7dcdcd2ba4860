package io.purgedb.bench.search;

import java.util.List;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * One revision of a document of the search workload.
 *
 * @param key a word that no other document has
 * @param notes words, which {@code separator} joins
 */
record Patient(
    String id,
    String key,
    String givenName,
    String familyName,
    String birthDate,
    int age,
    String department,
    List<String> codes,
    List<String> notes,
    String separator) {
  static final String INDEX_DEFINITION =
      """
      {"nouveau":{"text":{"fields":["*"],
        "value_fields":{"age":"double","born":"string","department":"string"}}}}""";

  String formatNotes() {
    return String.join(separator, notes);
  }

  ObjectNode createBody() {
    ObjectNode body = JsonNodeFactory.instance.objectNode().put("_id", id).put("key", key);
    body.putObject("name").put("given", givenName).put("family", familyName);
    body.put("born", birthDate).put("age", age).put("department", department);
    codes.forEach(body.putArray("codes")::add);
    return body.put("notes", formatNotes());
  }
}
