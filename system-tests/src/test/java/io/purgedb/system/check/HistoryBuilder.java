package io.purgedb.system.check;

import io.purgedb.coordinator.proof.DigestKey;
import io.purgedb.coordinator.proof.ReceiptSigner;
import io.purgedb.selector.Selector;
import io.purgedb.system.history.GeneratedAttachment;
import io.purgedb.system.history.NodeState;
import io.purgedb.system.history.RecordedExchange;
import io.purgedb.system.history.RecordedExchange.Kind;
import io.purgedb.system.history.RecordedHistory;
import io.purgedb.system.history.ShardMap;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Builds the history of one document. Each exchange starts after the previous one has ended. */
final class HistoryBuilder {
  static final String FIRST_ROW_TOKEN = "first-row";
  static final String ID = "key";
  private static final String ORDER_ID = "01a31c5e0f2b7d41c09a5e33b8f0";
  static final String RECEIPT_TIME = "2027-01-06T10:00:00Z";
  private static final ReceiptSigner SIGNER =
      new ReceiptSigner(ReceiptSigner.derivePrivateKey("secret"));
  private static final String SUBJECT_PREFIX = "subject";
  static final String ORDER_REASON = "The erasure order " + ORDER_ID + " refuses the write.";

  private final List<RecordedExchange> exchanges = new ArrayList<>();
  private long nowMicros;
  private int finalRound;
  private boolean isStanding = true;
  private int targetCount = 1;
  private int matchedCount = 1;
  private Map<String, Object> orderBody = Map.of();
  private final Map<String, Object> receiptOverrides = new HashMap<>();

  HistoryBuilder() {
    Object table = Map.of("salt", "00", "partitioned", false, "shards", List.of(List.of(0)));
    addExchange(Kind.ROUTING_TABLE, List.of(), "", null, 200, table);
    addExchange(Kind.SESSION, List.of(), "", null, 200, Map.of("userCtx", Map.of("name", "admin")));
    addExchange(
        Kind.RECEIPT_KEY, List.of(), "", null, 200, Map.of("public_key", SIGNER.formatPublicKey()));
  }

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
    return addWrite(kind, createBody(ID, writeId, writeId, parent), status, revision);
  }

  /** Adds a write with the subject of w1. */
  HistoryBuilder addMatchingPut(String writeId, String parent, int status, String revision) {
    return addWrite(Kind.PUT, createBody(ID, writeId, "w1", parent), status, revision);
  }

  /** Saves another id with the subject of w1. */
  HistoryBuilder addMatchInSecondDocument() {
    return addWrite(Kind.PUT, createBody("second", "second", "w1", null), 201, "1-s");
  }

  /** Adds a write with the subject of {@code subjectWriteId}, which gets 403. */
  HistoryBuilder addForbiddenPut(String subjectWriteId, String parent, String reason) {
    return addExchange(
        Kind.PUT,
        "",
        createBody(ID, "forbidden", subjectWriteId, parent),
        403,
        Map.of("error", "forbidden", "reason", reason));
  }

  private HistoryBuilder addWrite(Kind kind, Object body, int status, String revision) {
    return addExchange(
        kind, "", body, status, revision == null ? Map.of() : Map.of("rev", revision));
  }

  private static Object createBody(
      String id, String writeId, String subjectWriteId, String parent) {
    Map<String, Object> body =
        new HashMap<>(
            Map.of("_id", id, "write", writeId, "subject", SUBJECT_PREFIX + subjectWriteId));
    if (parent != null) {
      body.put("_rev", parent);
    }
    return body;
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

  HistoryBuilder addViewQuery(Kind kind, String... revisions) {
    List<?> values =
        Arrays.stream(revisions).map(revision -> Map.of("id", ID, "rev", revision)).toList();
    List<?> rowValues = kind == Kind.VIEW_ROWS ? values : List.of(values);
    return addExchange(
        kind,
        "",
        null,
        200,
        Map.of("rows", rowValues.stream().map(value -> Map.of("value", value)).toList()));
  }

  /** Adds a {@code _find} that lists the second document before the first. */
  HistoryBuilder addReversedFind() {
    Object rows = List.of(Map.of("_id", "second", "_rev", "1-s"), Map.of("_id", ID, "_rev", "1-a"));
    return addExchange(
        Kind.FIND_INDEXED, List.of(ID, "second"), "", null, 200, Map.of("docs", rows));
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

  /** Adds the whole feed of a partition that consists of {@code onlyId}. */
  HistoryBuilder addPartitionChanges(String onlyId, String... revisions) {
    Object rows =
        Arrays.stream(revisions).map(revision -> createChange(ID, "t", revision)).toList();
    return addExchange(
        Kind.CHANGES,
        List.of(onlyId),
        "/db/_partition/clinic/_changes?since=0",
        null,
        200,
        Map.of("results", rows, "last_seq", "t", "pending", 0));
  }

  /** Adds a {@code _purge_diff} of 1-a. */
  HistoryBuilder addPurgeDiff(List<String> purged, String... leaves) {
    Object request = Map.of(ID, List.of(Map.of("start", 1, "ids", List.of("a"))));
    return addExchange(
        Kind.PURGE_DIFF, "", request, 200, Map.of(ID, Map.of("purged", purged, "leaves", leaves)));
  }

  HistoryBuilder addForeignIdRow(Object row) {
    return addExchange(Kind.FOREIGN_ID, "", null, 200, List.of(row));
  }

  /** Adds a purge of the leaf {@code revision} that leaves the leaf {@code remaining}. */
  HistoryBuilder addPartialPurge(String revision, String remaining) {
    Object named = Map.of(ID, List.of(revision));
    return addExchange(
        Kind.PURGE,
        "",
        named,
        201,
        Map.of("purged", named, "remaining", Map.of(ID, List.of(remaining))));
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
    Object body = Map.of("_rev", "1-a", "_revisions", Map.of("start", 1, "ids", List.of("a")));
    return addExchange(Kind.REPLAY, "", Map.of("docs", List.of(body)), 201, rows);
  }

  /** Adds a replication of 2-b, a child of 1-a, with a row for each error. */
  HistoryBuilder addReplicatedChild(String... errors) {
    Object rows = Arrays.stream(errors).map(error -> Map.of("error", error)).toList();
    Object body = Map.of("write", "w2", "_revisions", Map.of("start", 2, "ids", List.of("b", "a")));
    return addExchange(Kind.CONFLICT, "", Map.of("docs", List.of(body)), 201, rows);
  }

  /** Adds a replication of 2-c, a child of 1-a with the subject of w1. */
  HistoryBuilder addMatchingBranch(String... errors) {
    return addBranch(Arrays.stream(errors).map(error -> Map.of("error", error)).toList());
  }

  HistoryBuilder addBranchThatOrderRefuses() {
    return addBranch(List.of(Map.of("error", "forbidden", "reason", ORDER_REASON)));
  }

  private HistoryBuilder addBranch(Object rows) {
    Object body =
        Map.of(
            "write",
            "w3",
            "subject",
            SUBJECT_PREFIX + "w1",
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
    return addErasureOrder(Map.of(), 202);
  }

  HistoryBuilder addErasureOrder(Map<String, Object> body, int status) {
    isStanding = (boolean) body.getOrDefault("standing", true);
    return addOrder(Kind.ERASURE_ORDER, body, status);
  }

  HistoryBuilder addSelectorOrder(String writeId) {
    return addSelectorOrder(writeId, 1_000, 202);
  }

  HistoryBuilder addSelectorOrder(String writeId, int maxMatchCount, int status) {
    Object selector = Map.of("subject", SUBJECT_PREFIX + writeId);
    return addOrder(
        Kind.SELECTOR_ORDER, Map.of("selector", selector, "max_matches", maxMatchCount), status);
  }

  private HistoryBuilder addOrder(Kind kind, Map<String, Object> body, int status) {
    orderBody = body;
    return addExchange(
        kind, "/db/_erasures", body, status, status == 202 ? Map.of("id", ORDER_ID) : Map.of());
  }

  HistoryBuilder addOrderList(String reference) {
    Object receipt =
        createReceipt("running")
            .put("reference", reference)
            .without(List.of("database", "digest_key", "key_id", "signature"));
    return addExchange(Kind.ORDER_LIST, "", null, 200, Map.of("erasures", List.of(receipt)));
  }

  /** Adds an exchange of which only the status matters. */
  HistoryBuilder addStatus(Kind kind, int status) {
    return addExchange(kind, "", null, status, Map.of());
  }

  /** Sets the member "standing" of the next receipts. */
  HistoryBuilder setStanding(boolean isStanding) {
    this.isStanding = isStanding;
    return this;
  }

  HistoryBuilder addReceipt(String state) {
    return addExchange(Kind.RECEIPT, "/db/_erasures/" + ORDER_ID, null, 200, createReceipt(state));
  }

  HistoryBuilder addReceipt(String state, int targetCount) {
    this.targetCount = targetCount;
    return addReceipt(state);
  }

  /** With the status 200, the response is a receipt with the state {@code erased}. */
  HistoryBuilder addRelease(int status) {
    isStanding &= status != 200;
    return addExchange(
        Kind.ORDER_RELEASE,
        "/db/_erasures/" + ORDER_ID + "/release",
        null,
        status,
        status == 200 ? createReceipt("erased") : Map.of());
  }

  /** Sets the member "matched_count" of the next receipts of an order by ids. */
  HistoryBuilder setMatchedCount(int count) {
    matchedCount = count;
    return this;
  }

  /** Replaces a member of the next receipts. {@code value} may be null. */
  HistoryBuilder setReceiptMember(String name, Object value) {
    receiptOverrides.put(name, value);
    return this;
  }

  private ObjectNode createReceipt(String state) {
    JsonMapper mapper = JsonMapper.shared();
    DigestKey key = DigestKey.deriveForOrder(new byte[16], ORDER_ID);
    boolean hasSelector = orderBody.containsKey("selector");
    boolean isRunning = state.equals("running");
    boolean isFailed = state.equals("failed");
    boolean isReleased = !isStanding && !isRunning && !isFailed;
    boolean stands = isStanding && !isFailed;
    int count = hasSelector && (isRunning || isFailed) ? 0 : targetCount;
    List<String> targetIds = Stream.of(ID, "second").limit(count).toList();
    String scope = hasSelector ? "targets_and_matches" : "targets";
    ObjectNode receipt =
        mapper
            .createObjectNode()
            .put("id", ORDER_ID)
            .put("database", "db")
            .put("reference", (String) orderBody.getOrDefault("reference", ""))
            .put("user", "admin")
            .put("kind", hasSelector ? "selector" : "ids")
            .put("leaves_only", hasSelector ? Boolean.FALSE : null)
            .put("state", state)
            .put("standing", stands)
            .put("standing_scope", stands ? scope : null)
            .put("created_at", RECEIPT_TIME)
            .put("saved_at", isRunning ? null : RECEIPT_TIME)
            .put("erased_at", state.equals("erased") ? RECEIPT_TIME : null)
            .put("released_at", isReleased ? RECEIPT_TIME : null)
            .put("released_by", isReleased ? "admin" : null)
            .put("target_count", count)
            .put("matched_count", hasSelector ? count : matchedCount)
            .put("purged_count", isRunning ? 0 : count)
            .put("retained_count", 0)
            .put("unknown_count", 0)
            .put(
                "target_digest",
                isRunning ? null : key.digestTargets(key.multiplyIds(BigInteger.ONE, targetIds)))
            .put(
                "selector_digest",
                hasSelector
                    ? key.digestSelector(
                        Selector.parseExact(mapper.writeValueAsBytes(orderBody.get("selector"))))
                    : null)
            .put("digest_key", key.formatHex())
            .put("error", isFailed ? "The selector exceeds `max_matches`." : null);
    receipt.putArray("shards").add(0);
    List.of("legal_holds", "owed", "unerased_disks").forEach(receipt::putArray);
    ObjectNode overrides = mapper.valueToTree(receiptOverrides);
    // Only a wrong signature fails its check.
    return SIGNER.signReceipt(receipt.setAll(overrides)).setAll(overrides);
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
    return addExchange(kind, List.of(ID), path, request, status, response);
  }

  private HistoryBuilder addExchange(
      Kind kind, List<String> ids, String path, Object request, int status, Object response) {
    JsonMapper mapper = JsonMapper.shared();
    exchanges.add(
        new RecordedExchange(
            kind,
            0,
            finalRound,
            nowMicros,
            nowMicros + 10,
            "node",
            ids,
            "",
            path,
            mapper.valueToTree(request),
            status,
            mapper.valueToTree(response)));
    nowMicros += 20;
    return this;
  }
}
