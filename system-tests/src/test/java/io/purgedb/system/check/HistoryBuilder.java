package io.purgedb.system.check;

import io.purgedb.system.history.Exchange;
import io.purgedb.system.history.Exchange.Kind;
import io.purgedb.system.history.History;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.json.JsonMapper;

/** Builds the history of one document. Each exchange starts after the previous one has ended. */
final class HistoryBuilder {
  static final String FIRST_ROW_TOKEN = "first-row";
  private static final String ID = "key";

  private final List<Exchange> exchanges = new ArrayList<>();
  private long nowMicros;
  private int finalRound;

  History build() {
    return new History(exchanges);
  }

  /** Starts the next exchange before the previous one ends. */
  HistoryBuilder overlapPrevious() {
    nowMicros -= 15;
    return this;
  }

  HistoryBuilder startFinalRound() {
    finalRound = 1;
    return this;
  }

  HistoryBuilder addPut(String writeId, String parent, int status, String revision) {
    Map<String, Object> body = new HashMap<>(Map.of("_id", ID, "write", writeId));
    if (parent != null) {
      body.put("_rev", parent);
    }
    return addExchange(
        Kind.PUT, "", body, status, revision == null ? Map.of() : Map.of("rev", revision));
  }

  HistoryBuilder addDelete(String parent, int failureStatus) {
    return addExchange(Kind.DELETE, "?rev=" + parent, null, failureStatus, Map.of());
  }

  HistoryBuilder addPurge(String revision, int status) {
    Object body = Map.of(ID, revision.equals("*") ? revision : List.of(revision));
    return addExchange(Kind.PURGE, "", body, status, Map.of("remaining", Map.of(ID, List.of())));
  }

  HistoryBuilder addRead(String winner, String writeId, String... conflicts) {
    return addExchange(
        Kind.READ,
        "",
        null,
        200,
        Map.of("_rev", winner, "write", writeId, "_conflicts", conflicts));
  }

  HistoryBuilder addMissingRead() {
    return addExchange(Kind.READ, "", null, 404, Map.of("reason", "missing"));
  }

  /** Adds a listing or a search with one row for each revision. */
  HistoryBuilder addQuery(Kind kind, String... revisions) {
    Object rows =
        Arrays.stream(revisions)
            .map(revision -> Map.of("id", ID, "rev", revision, "value", Map.of("rev", revision)))
            .toList();
    return addExchange(
        kind, "", null, 200, Map.of("rows", rows, "hits", rows, "total_hits", revisions.length));
  }

  /** Adds a page that ends at the head. It starts with a row of the design document. */
  HistoryBuilder addChanges(String since, String lastToken, String... revisions) {
    List<Object> rows =
        new ArrayList<>(List.of(createChange(History.DESIGN_ID, FIRST_ROW_TOKEN, "1-d")));
    Arrays.stream(revisions).forEach(revision -> rows.add(createChange(ID, lastToken, revision)));
    return addExchange(
        Kind.CHANGES,
        "?since=" + since,
        null,
        200,
        Map.of("results", rows, "last_seq", lastToken, "pending", 0));
  }

  HistoryBuilder addDatabaseInfo(int documentCount) {
    return addExchange(Kind.DATABASE_INFO, "", null, 200, Map.of("doc_count", documentCount));
  }

  /** A final round that reads no document implies that only the design document exists. */
  HistoryBuilder addDatabaseInfoIfRoundIsEmpty() {
    return exchanges.getLast().finalRound() == 0 ? addDatabaseInfo(1) : this;
  }

  private static Object createChange(String id, String token, String revision) {
    return Map.of(
        "id",
        id,
        "seq",
        token,
        "changes",
        List.of(Map.of("rev", revision)),
        "doc",
        Map.of("_rev", revision));
  }

  private HistoryBuilder addExchange(
      Kind kind, String path, Object request, int status, Object response) {
    JsonMapper mapper = JsonMapper.shared();
    exchanges.add(
        new Exchange(
            kind,
            0,
            finalRound,
            nowMicros,
            nowMicros + 10,
            "node",
            List.of(ID),
            "",
            path,
            mapper.valueToTree(request),
            status,
            mapper.valueToTree(response)));
    nowMicros += 20;
    return this;
  }
}
