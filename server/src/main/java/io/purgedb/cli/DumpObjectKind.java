package io.purgedb.cli;

import java.util.Set;
import tools.jackson.databind.JsonNode;

/** What a JSON object in an import file is. One with {@code _id} is always a document. */
enum DumpObjectKind {
  DOCUMENT,
  /** A request or response of CouchDB's API with an array of documents or rows. */
  WRAPPER,
  /** A row of {@code _all_docs}, {@code _changes} or a view. */
  ROW,
  /** The first line of pouchdb-dump. Objects with only {@code seq} follow its batches. */
  POUCHDB_HEADER,
  /** A header or resume marker of couchbackup, or the last line of a continuous feed. */
  METADATA,
  ERROR_RESPONSE,
  /** Holds documents in another layout. Stored as one document, they would escape every purge. */
  UNKNOWN_WRAPPER;

  static final Set<String> ARRAY_MEMBERS = Set.of("docs", "rows", "results");

  private static final Set<String> OTHER_WRAPPER_MEMBERS =
      Set.of(
          "new_edits",
          "all_or_nothing",
          "bookmark",
          "warning",
          "execution_stats",
          "total_rows",
          "offset",
          "update_seq",
          "last_seq",
          "pending");
  private static final Set<String> ROW_MEMBERS =
      Set.of("id", "key", "value", "doc", "seq", "changes", "deleted", "error");

  static DumpObjectKind classifyObject(JsonNode object) {
    if (object.has("_id")) {
      return DOCUMENT;
    }
    if (hasOnlyWrapperMembers(object)) {
      if (ARRAY_MEMBERS.stream().anyMatch(name -> object.path(name).isArray())) {
        return WRAPPER;
      }
      if (object.has("last_seq")) {
        return METADATA;
      }
    }
    if (ROW_MEMBERS.containsAll(object.propertyNames())
        && (object.path("doc").has("_rev")
            || object.path("value").has("rev")
            || object.path("changes").path(0).has("rev")
            || (object.has("key") && hasText(object, "error", "not_found")))) {
      return ROW;
    }
    if (object.has("db_type") && object.has("db_info") && object.has("start_time")) {
      return POUCHDB_HEADER;
    }
    if (hasText(object, "name", "@cloudant/couchbackup")
        || hasText(object, "marker", "@cloudant/couchbackup:resume")) {
      return METADATA;
    }
    if (object.size() == 2 && object.has("error") && object.has("reason")) {
      return ERROR_RESPONSE;
    }
    return object.path("docs").path(0).has("_id") || containsRevision(object)
        ? UNKNOWN_WRAPPER
        : DOCUMENT;
  }

  static boolean hasOnlyWrapperMembers(JsonNode object) {
    return object.propertyNames().stream()
        .allMatch(name -> ARRAY_MEMBERS.contains(name) || OTHER_WRAPPER_MEMBERS.contains(name));
  }

  private static boolean hasText(JsonNode object, String name, String expected) {
    return expected.equals(object.path(name).stringValue(null));
  }

  private static boolean containsRevision(JsonNode value) {
    return (value.has("_id") && value.has("_rev"))
        || value.valueStream().anyMatch(DumpObjectKind::containsRevision);
  }
}
