package io.purgedb.selector;

import java.text.Normalizer;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.StringNode;

/** Converts the string values of JSON trees to Unicode Normalization Form C. */
public final class NfcTrees {
  private static final TreeMapping NORMALIZATION =
      new TreeMapping(
          name -> name,
          scalar ->
              scalar.isString() ? StringNode.valueOf(normalizeText(scalar.stringValue())) : scalar);

  private NfcTrees() {}

  public static String normalizeText(String text) {
    return Normalizer.normalize(CombiningMarks.sortLongRuns(text), Normalizer.Form.NFC);
  }

  /** Returns a normalized copy of {@code value}. Member names are unchanged. */
  public static JsonNode normalize(JsonNode value) {
    return NORMALIZATION.mapTree(value);
  }
}
