package io.purgedb.system.harness;

import java.util.Map;

/** A saved revision. {@code term} is a word that only this revision's body contains. */
public record TestDocument(String id, String revision, String term) {
  /** Returns the document as a read returns it. */
  public Map<String, String> toJson() {
    return Map.of("_id", id, "_rev", revision, "notes", term);
  }
}
