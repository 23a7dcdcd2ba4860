package io.purgedb.http;

import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The range of ids or database names that a listing selects. A null bound is open. */
public record KeyBounds(@Nullable String startKey, @Nullable String endKey) {
  /** Reads {@code key}, {@code startkey}, {@code startkey_docid} and their counterparts. */
  public static KeyBounds parse(Parameters parameters) {
    return new KeyBounds(findBound(parameters, "start"), findBound(parameters, "end"));
  }

  /** As in CouchDB, the last parameter for a bound wins, and a bound that is no string is open. */
  private static @Nullable String findBound(Parameters parameters, String side) {
    String name = parameters.selectLastName("key", side + "key", side + "_key");
    JsonNode bound = parameters.findJson(name);
    if (bound != null && (bound.isString() || (name.equals("key") && !bound.isNull()))) {
      return parameters.findJsonString(name);
    }
    return parameters.findString(
        parameters.selectLastName(side + "key_docid", side + "_key_doc_id"));
  }
}
