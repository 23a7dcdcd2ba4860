package io.purgedb.cli;

import static io.purgedb.http.backup.BackupProtocol.decodeBody;
import static io.purgedb.http.backup.BackupProtocol.encodeBody;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.purgedb.http.backup.BackupProtocol;
import io.purgedb.model.Attachment;
import io.purgedb.model.Chunks;
import io.purgedb.model.Content;
import io.purgedb.model.Covers;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Edit;
import io.purgedb.model.EditRules;
import io.purgedb.model.HiddenIds;
import io.purgedb.model.Leaf;
import io.purgedb.model.RegistryRecords;
import io.purgedb.model.Revision;
import io.purgedb.model.RuleId;
import io.purgedb.model.RulePhase;
import io.purgedb.model.Timelines;
import io.purgedb.model.Verdict;
import io.purgedb.rule.DeferredTargets;
import io.purgedb.rule.Rule;
import io.purgedb.rule.RuleCodec;
import io.purgedb.rule.RuleSelector;
import io.purgedb.selector.Selector;
import io.purgedb.shard.ShardPosition;
import io.purgedb.shard.StateScan;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Serves the backup protocol for one shard, whose documents follow the real edit rules. */
final class MockBackupNode implements AutoCloseable {
  static final byte[] HASH_KEY = new byte[16];

  private static final int PAGE_SIZE = 8;

  /** The query of each registration of a repository. */
  final List<String> registrations = new CopyOnWriteArrayList<>();

  volatile String name = "patients";
  volatile String clusterId = "production";
  volatile Long linkTerm;
  volatile boolean isRestored;

  volatile Long formerLinkTerm;

  /** The JSON entries of the listing. */
  volatile String repositoryEntries = "";

  volatile long timeline = 77;
  volatile Integer lossMarker;
  volatile int revsLimit = 1000;

  /** Runs before each request, with the last segment of its path or the scope of its scan. */
  volatile Consumer<String> requestListener = _ -> {};

  private final HttpServer server;
  private final Map<DocumentKey, Document> states = new LinkedHashMap<>();
  private final Map<DocumentKey, Long> sequences = new HashMap<>();
  private final Map<Long, byte[]> chunks = new HashMap<>();
  private final List<Document> ruleRecords = new ArrayList<>();
  private long sequence;
  private long epochSecond;

  MockBackupNode() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    server.createContext("/", this::handleExchange);
    server.start();
  }

  ConnectionOptions createConnection() {
    ConnectionOptions connection = new ConnectionOptions();
    connection.url = "http://127.0.0.1:" + server.getAddress().getPort();
    connection.password = "password";
    return connection;
  }

  synchronized Document getState(String id) {
    return getState(id.getBytes(UTF_8));
  }

  synchronized void putState(Document state) {
    states.put(state.key(), state);
    sequences.put(state.key(), ++sequence);
  }

  /** Removes the document without a change, as the loss of two disks does. */
  synchronized void loseDocument(String id) {
    states.remove(getState(id).key());
  }

  /** Updates the winner, with {@code text} as the body's value and as an attachment. */
  synchronized Revision saveDocument(String id, String text) {
    Document state = getState(id);
    byte[] bytes = text.getBytes(UTF_8);
    Chunks.Hash hash = Chunks.computeHash(state.key(), bytes);
    chunks.put(hash.id(), bytes);
    Attachment attachment =
        new Attachment(
            "file",
            "text/plain",
            1,
            "md5-" + text,
            false,
            bytes.length,
            new Attachment.Chunked(
                1 << 16,
                new long[] {hash.id()},
                new long[] {hash.checksumHigh(), hash.checksumLow()}),
            0,
            List.of());
    Leaf winner = state.getWinner();
    applyEdit(
        new Edit.Update(
            id.getBytes(UTF_8),
            winner == null ? null : winner.revision(),
            createContent(text).withAttachments(List.of(attachment))));
    return getState(id).getWinner().revision();
  }

  synchronized Revision addConflict(String id, long hash) {
    Revision revision = new Revision(1, hash, hash);
    applyEdit(new Edit.Replicate(id.getBytes(UTF_8), List.of(revision), createContent("c" + hash)));
    return revision;
  }

  synchronized void purgeRevision(String id, Revision revision) {
    applyEdit(new Edit.Purge(id.getBytes(UTF_8), List.of(revision)));
  }

  synchronized void purgeDocument(String id) {
    applyEdit(new Edit.PurgeAll(id.getBytes(UTF_8)));
  }

  /** Runs an order by ids. */
  synchronized RuleId eraseDocument(String id) {
    RuleId orderId = saveReceipt();
    purgeDocument(id);
    putState(getState(id).applyCovers(Covers.createClosed(0, 0, orderId)));
    return orderId;
  }

  /** Saves the rule of an order by ids. */
  synchronized void addIdRule(RuleId orderId, RulePhase phase) {
    ruleRecords.add(RuleCodec.encodeRecord(new Rule(orderId, phase, new RuleSelector.None())));
  }

  /** Saves an order for {@code text}, which no current document may have. */
  synchronized void addRule(String text) {
    addRule(saveReceipt(), text);
  }

  synchronized void addRule(RuleId orderId, String text) {
    RuleSelector selector =
        RuleSelector.hashSelector(Selector.parseExact(createContent(text).body()), HASH_KEY);
    ruleRecords.add(RuleCodec.encodeRecord(new Rule(orderId, RulePhase.ENFORCED, selector)));
  }

  /** Purges {@code id} as the deferred target of a released order that selects {@code text}. */
  synchronized void purgeDeferredTarget(String id, String text) {
    RuleId orderId = eraseDocument(id);
    RuleSelector selector =
        RuleSelector.hashSelector(Selector.parseExact(createContent(text).body()), HASH_KEY);
    ruleRecords.add(
        RuleCodec.encodeRecord(
            new Rule(orderId, RulePhase.RELEASED, selector)
                .withDeferredTargets(DeferredTargets.fromKeys(Stream.of(getState(id).key())))));
  }

  /** Saves an order by ids that retains {@code id}, which the database lacks. */
  synchronized RuleId retainMissingTarget(String id) {
    RuleId orderId = saveReceipt();
    ruleRecords.add(
        RuleCodec.encodeRecord(
            new Rule(orderId, RulePhase.ENFORCED, new RuleSelector.None())
                .withDeferredTargets(DeferredTargets.createMissing(List.of(getState(id).key())))));
    return orderId;
  }

  @Override
  public void close() {
    server.stop(0);
  }

  /** Returns the stored record of a selector order. */
  static Content createReceipt(RuleId orderId, boolean isSaved) {
    String json =
        """
        {"submission":{"id":"%s","reference":"","kind":"selector","is_leaves_only":false,
          "is_standing":true,"created_at":"","names_design_document":false,"shards":[0],
          "is_legacy":false},
         "outcome":{"target_count":0,"matched_count":0,"purged_count":0,"has_no_rule":false},
         "phase":%s}"""
            .formatted(
                orderId,
                isSaved
                    ? "{\"name\":\"Saved\",\"saved_at\":\"1970-01-01T00:00:00Z\",\"owed\":[]}"
                    : "{\"name\":\"Accepted\"}");
    return new Content(false, json.getBytes(UTF_8), new byte[0]);
  }

  synchronized void putReceipt(RuleId orderId, boolean isSaved) {
    putReceipt(orderId, createReceipt(orderId, isSaved));
  }

  synchronized void putReleasedReceipt(RuleId orderId) {
    String release = "{\"release\":{\"released_at\":\"1970-01-01T00:00:00Z\"},";
    String json = release + new String(createReceipt(orderId, true).body(), UTF_8).substring(1);
    putReceipt(orderId, new Content(false, json.getBytes(UTF_8), new byte[0]));
  }

  synchronized void requestRelease(RuleId orderId) {
    applyEdit(new Edit.Update(createReleaseId(orderId), null, createContent("release")));
  }

  synchronized void finishRelease(RuleId orderId) {
    putReleasedReceipt(orderId);
    applyEdit(new Edit.PurgeAll(createReleaseId(orderId), 0));
  }

  static byte[] createReleaseId(RuleId orderId) {
    return HiddenIds.createId("erasure/open/" + orderId + "/release");
  }

  private void putReceipt(RuleId orderId, Content receipt) {
    byte[] id = HiddenIds.createId(RegistryRecords.RECEIPT_PREFIX + orderId);
    Leaf winner = getState(id).getWinner();
    applyEdit(new Edit.Update(id, winner == null ? null : winner.revision(), receipt));
  }

  private RuleId saveReceipt() {
    RuleId orderId = new RuleId(0, sequence + 1);
    putReceipt(orderId, true);
    return orderId;
  }

  private static Content createContent(String text) {
    return new Content(false, ("{\"text\":\"" + text + "\"}").getBytes(UTF_8), new byte[0]);
  }

  private Document getState(byte[] id) {
    DocumentKey key = DocumentKey.compute(HASH_KEY, id);
    return states.getOrDefault(key, Document.createAbsent(key));
  }

  private void applyEdit(Edit edit) {
    Document state = getState(edit.id());
    if (EditRules.evaluate(state, edit, revsLimit) instanceof Verdict.Admitted admitted) {
      putState(admitted.mutation().applyTo(state));
    }
  }

  private synchronized void handleExchange(HttpExchange exchange) throws IOException {
    try (exchange) {
      try {
        byte[] body = createResponse(exchange);
        // A kept connection would delay each small response by the delayed acknowledgment.
        exchange.getResponseHeaders().set("Connection", "close");
        exchange.sendResponseHeaders(200, body.length);
        exchange.getResponseBody().write(body);
      } catch (DatabaseException error) {
        exchange.sendResponseHeaders(error.getStatus(), -1);
      }
    }
  }

  private byte[] createResponse(HttpExchange exchange) throws IOException {
    String segment = exchange.getRequestURI().getPath().replaceFirst(".*/", "");
    byte[] body = exchange.getRequestBody().readAllBytes();
    if (segment.equals("states")) {
      StateScan.Request request = decodeBody(StateScan.Request.CODEC, body);
      requestListener.accept(request.scope().name());
      return encodeBody(StateScan.Page.CODEC, readPage(request));
    }
    requestListener.accept(segment);
    if (segment.equals("repository") && exchange.getRequestMethod().equals("PUT")) {
      registrations.add(exchange.getRequestURI().getQuery());
    }
    return switch (segment) {
      case "_backup" ->
          encodeBody(
              BackupProtocol.HEADER,
              new BackupProtocol.Header(
                  1, name, Instant.ofEpochSecond(++epochSecond), HASH_KEY, 1, revsLimit, Map.of()));
      case "chunk" -> readChunk(decodeBody(BackupProtocol.CHUNK_ADDRESS, body));
      case "repository" ->
          """
          {"cluster_id":"%s","link_id":%s,"link_term":%s,"is_restored":%b,"loss_marker":%s,
           "former_link":%s,"repositories":[%s]}"""
              .formatted(
                  clusterId,
                  linkTerm == null ? null : "\"link\"",
                  linkTerm,
                  isRestored,
                  lossMarker,
                  formerLinkTerm == null
                      ? null
                      : "{\"id\":\"link\",\"term\":" + formerLinkTerm + "}",
                  repositoryEntries)
              .getBytes(UTF_8);
      default ->
          "{\"number\":1,\"uuid\":\"%s\",\"vendor\":{\"version\":\"unpackaged\"}}"
              .formatted(clusterId)
              .getBytes(UTF_8);
    };
  }

  private byte[] readChunk(BackupProtocol.ChunkAddress address) {
    if (!Chunks.collectIds(states.get(address.owner())).contains(address.chunkId())) {
      throw DatabaseException.createUnavailable("The chunk is erased.");
    }
    return chunks.get(address.chunkId());
  }

  private StateScan.Page readPage(StateScan.Request request) {
    StateScan.Cursor cursor = request.cursor();
    List<Document> all =
        request.scope() == StateScan.Scope.RULES ? ruleRecords : List.copyOf(states.values());
    boolean isStart = cursor.head().sequences().length == 0;
    int endIndex = isStart ? all.size() : cursor.endOrdinal();
    int nextIndex =
        request.scope() == StateScan.Scope.ALL
            ? Math.min(cursor.nextOrdinal() + PAGE_SIZE, endIndex)
            : endIndex;
    List<Document> page = all.subList(cursor.nextOrdinal(), nextIndex);
    ShardPosition head = isStart ? new ShardPosition(0, new long[] {sequence}) : cursor.head();
    return new StateScan.Page(
        new StateScan.Cursor(0, 0, nextIndex, endIndex, 0, 0, 0, head),
        request.scope() == StateScan.Scope.RULES
            ? page
            : StateScan.projectStates(page, request.scope()).stream()
                .filter(state -> sequences.get(state.key()) > request.since().getSequence(0))
                .map(state -> Timelines.exportState(state, timeline))
                .toList());
  }
}
