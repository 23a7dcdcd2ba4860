package io.purgedb.selector;

import java.text.Normalizer;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Converts the string values of JSON trees to Unicode Normalization Form C. */
public final class NfcTrees {
  private static final JsonNodeFactory NODES = JsonNodeFactory.instance;

  private NfcTrees() {}

  public static String normalizeText(String text) {
    return Normalizer.normalize(text, Normalizer.Form.NFC);
  }

  /** Returns a normalized copy of {@code value}. Member names are unchanged. */
  public static JsonNode normalize(JsonNode value) {
    if (value.isArray()) {
      ArrayNode array = NODES.arrayNode(value.size());
      value.forEach(element -> array.add(normalize(element)));
      return array;
    }
    if (value.isObject()) {
      ObjectNode object = NODES.objectNode();
      value.forEachEntry((name, member) -> object.set(name, normalize(member)));
      return object;
    }
    return value.isString() ? NODES.stringNode(normalizeText(value.stringValue())) : value;
  }
}
