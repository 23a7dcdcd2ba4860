package io.purgedb.system.check;

import io.purgedb.system.history.GeneratedAttachment;
import io.purgedb.system.history.NodeState;
import io.purgedb.system.history.RecordedExchange;
import io.purgedb.system.history.RecordedExchange.Kind;
import io.purgedb.system.history.RecordedHistory;
import io.purgedb.system.history.ShardMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Builds the history of one document. Each exchange starts after the previous one has ended. */
final class HistoryBuilder {
  static final String FIRST_ROW_TOKEN = "first-row";
  private static final String ID = "key";

  private final List<RecordedExchange> exchanges = new ArrayList<>();
  private long nowMicros;
  private int finalRound;

  RecordedHistory build() {
    return new RecordedHistory(exchanges);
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
    return addPut(Kind.PUT, writeId, parent, status, revision);
  }

  /** Adds the saved child 2-b of 1-a, which keeps the attachment "scan". */
  HistoryBuilder addPutWithStub() {
    return addPutWithStub("w2", 201, "2-b");
  }

  HistoryBuilder addPutWithStub(String writeId, int status, String revision) {
    return addPutWithStub(writeId, "1-a", status, revision);
  }

  HistoryBuilder addPutWithStub(String writeId, String parent, int status, String revision) {
    Object stubs = Map.of("scan", Map.of("stub", true));
    return addExchange(
        Kind.PUT,
        "",
        Map.of("_id", ID, "write", writeId, "_rev", parent, "_attachments", stubs),
        status,
        status == 201 ? Map.of("rev", revision) : Map.of("error", "e", "reason", "r"));
  }

  /** Adds an update of 1-a in a healthy cluster. */
  HistoryBuilder addRacingPut(String writeId, int status, String revision) {
    return addPut(Kind.RACING_PUT, writeId, "1-a", status, revision);
  }

  private HistoryBuilder addPut(
      Kind kind, String writeId, String parent, int status, String revision) {
    Map<String, Object> body = new HashMap<>(Map.of("_id", ID, "write", writeId));
    if (parent != null) {
      body.put("_rev", parent);
    }
    return addExchange(
        kind, "", body, status, revision == null ? Map.of() : Map.of("rev", revision));
  }

  HistoryBuilder addUnavailablePut(String writeId, String reason) {
    return addExchange(
        Kind.PUT, "", Map.of("_id", ID, "write", writeId), 503, Map.of("reason", reason));
  }

  HistoryBuilder addPartitionInfo(int documentCount) {
    return addExchange(
        Kind.PARTITION_INFO,
        "/db/_partition/clinic",
        null,
        200,
        Map.of("doc_count", documentCount));
  }

  HistoryBuilder addDelete(String parent, int failureStatus) {
    return addExchange(Kind.DELETE, "?rev=" + parent, null, failureStatus, Map.of());
  }

  HistoryBuilder addPurge(String revision, int status, String... removed) {
    Object body = Map.of(ID, revision.equals("*") ? revision : List.of(revision));
    return addExchange(
        Kind.PURGE,
        "",
        body,
        status,
        Map.of("purged", Map.of(ID, removed), "remaining", Map.of(ID, List.of())));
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
            .map(
                revision ->
                    Map.of(
                        "id",
                        ID,
                        "rev",
                        revision,
                        "_rev",
                        revision,
                        "value",
                        Map.of("rev", revision)))
            .toList();
    return addExchange(
        kind,
        "",
        null,
        200,
        Map.of(
            kind == Kind.ALL_DOCS ? "rows" : "docs",
            rows,
            "hits",
            rows,
            "total_hits",
            revisions.length));
  }

  /** Adds a page that ends at the head. It starts with a row of the design document. */
  HistoryBuilder addChanges(String since, String lastToken, String... revisions) {
    return addChanges(Kind.CHANGES, since, lastToken, revisions);
  }

  HistoryBuilder addChanges(Kind kind, String since, String lastToken, String... revisions) {
    List<Object> rows =
        new ArrayList<>(List.of(createChange(RecordedHistory.DESIGN_ID, FIRST_ROW_TOKEN, "1-d")));
    Arrays.stream(revisions).forEach(revision -> rows.add(createChange(ID, lastToken, revision)));
    return addExchange(
        kind,
        "?since=" + since,
        null,
        200,
        Map.of("results", rows, "last_seq", lastToken, "pending", 0));
  }

  /** Adds {@code open_revs=all} or {@code _bulk_get}. */
  HistoryBuilder addLeaves(Kind kind, String... revisions) {
    Object rows =
        Arrays.stream(revisions).map(revision -> Map.of("ok", Map.of("_rev", revision))).toList();
    return addExchange(
        kind,
        "",
        null,
        200,
        kind == Kind.OPEN_REVS ? rows : Map.of("results", List.of(Map.of("id", ID, "docs", rows))));
  }

  /** Adds a download of "scan" from 1-a, with the content of the attachment {@code contentName}. */
  HistoryBuilder addDownload(int status, String contentName) {
    return addExchange(
        Kind.ATTACHMENT,
        "/scan?rev=1-a",
        null,
        status,
        GeneratedAttachment.createContent(contentName));
  }

  /** Adds a replication of 1-a, with a row for each error. */
  HistoryBuilder addReplay(String... errors) {
    Object rows = Arrays.stream(errors).map(error -> Map.of("error", error)).toList();
    return addExchange(Kind.REPLAY, "", Map.of("docs", List.of(Map.of("_rev", "1-a"))), 201, rows);
  }

  /** Adds a replication of 2-b, a child of 1-a, with a row for each error. */
  HistoryBuilder addReplicatedChild(String... errors) {
    Object rows = Arrays.stream(errors).map(error -> Map.of("error", error)).toList();
    Object body = Map.of("write", "w2", "_revisions", Map.of("start", 2, "ids", List.of("b", "a")));
    return addExchange(Kind.CONFLICT, "", Map.of("docs", List.of(body)), 201, rows);
  }

  /** Adds a replication of 2-c, a child of 1-a with the subject of w1. */
  HistoryBuilder addMatchingBranch(String... errors) {
    Object rows = Arrays.stream(errors).map(error -> Map.of("error", error)).toList();
    Object body =
        Map.of(
            "write",
            "w3",
            "subject",
            RecordedHistory.SUBJECT_PREFIX + "w1",
            "_revisions",
            Map.of("start", 2, "ids", List.of("c", "a")));
    return addExchange(Kind.CONFLICT, "", Map.of("docs", List.of(body)), 201, rows);
  }

  /** Puts node 0 into {@code condition} for the next {@code exchangeCount} exchanges. */
  HistoryBuilder addState(NodeState.Condition condition, int exchangeCount) {
    return addState(new NodeState(0, condition, true, false, null), exchangeCount);
  }

  /** Stops the added node 3 for the next exchange. */
  HistoryBuilder addStoppedFourthNode(boolean isLeaving) {
    return addState(new NodeState(3, NodeState.Condition.UNREACHABLE, false, isLeaving, null), 1);
  }

  /** Nodes 0 and 1 are lost for the next exchange, and {@code holderIds} have the only shard. */
  HistoryBuilder addLostPair(int... holderIds) {
    ShardMap shardMap =
        new ShardMap(
            JsonMapper.shared()
                .valueToTree(
                    Map.of("salt", "00", "partitioned", false, "shards", List.of(holderIds))));
    NodeState.LostPair pair = new NodeState.LostPair(List.of(0, 1), shardMap);
    return addState(new NodeState(0, NodeState.Condition.ONE_OF_TWO_LOST, false, false, pair), 1);
  }

  private HistoryBuilder addState(NodeState nodeState, int exchangeCount) {
    JsonNode state = JsonMapper.shared().valueToTree(nodeState);
    exchanges.add(
        new RecordedExchange(
            Kind.NODE_STATE,
            0,
            0,
            nowMicros - 1,
            nowMicros + 20L * exchangeCount - 1,
            "node",
            List.of(),
            "",
            "",
            state,
            200,
            state));
    return this;
  }

  HistoryBuilder addClusterStatus(boolean isConverged, int... nodeIds) {
    return addExchange(
        Kind.CLUSTER_STATUS,
        "",
        null,
        200,
        Map.of("is_converged", isConverged, "node_ids", nodeIds));
  }

  HistoryBuilder addSafeToStop(int nodeId, boolean isSafe) {
    return addExchange(Kind.SAFE_TO_STOP, "?nodes=" + nodeId, null, 200, Map.of("is_safe", isSafe));
  }

  HistoryBuilder addErasureOrder() {
    return addExchange(Kind.ERASURE_ORDER, "", null, 202, Map.of("id", "order"));
  }

  HistoryBuilder addSelectorOrder(String writeId) {
    Object body = Map.of("selector", Map.of("subject", RecordedHistory.SUBJECT_PREFIX + writeId));
    return addExchange(Kind.SELECTOR_ORDER, "", body, 202, Map.of("id", "order"));
  }

  /** Adds an exchange of which only the status matters. */
  HistoryBuilder addStatus(Kind kind, int status) {
    return addExchange(kind, "", null, status, Map.of());
  }

  HistoryBuilder addReceipt(String state) {
    return addExchange(Kind.RECEIPT, "/order", null, 200, Map.of("state", state));
  }

  HistoryBuilder addFileAction(Kind kind, String... writeIds) {
    return addExchange(kind, "", null, 200, writeIds);
  }

  HistoryBuilder addFeedRegistration() {
    return addExchange(Kind.FEED_REGISTER, "", null, 201, Map.of());
  }

  HistoryBuilder addFeedBatch(boolean hasId, boolean hasMore) {
    return addExchange(
        Kind.FEED_READ,
        "",
        null,
        200,
        Map.of("ids", hasId ? List.of(ID) : List.of(), "has_more", hasMore));
  }

  /** {@code documentCount} excludes the design documents. */
  HistoryBuilder addDatabaseInfo(int documentCount) {
    return addExchange(
        Kind.DATABASE_INFO,
        "",
        null,
        200,
        Map.of("doc_count", documentCount + RecordedHistory.DESIGN_IDS.size()));
  }

  /** A final round that reads no document implies that only the design documents exist. */
  HistoryBuilder addDatabaseInfoIfRoundIsEmpty() {
    return exchanges.getLast().finalRound() == 0 ? addDatabaseInfo(0) : this;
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
        new RecordedExchange(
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
