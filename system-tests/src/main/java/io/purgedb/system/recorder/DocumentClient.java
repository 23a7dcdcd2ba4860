package io.purgedb.system.recorder;

import static java.util.Objects.requireNonNull;

import io.purgedb.system.history.GeneratedAttachment;
import io.purgedb.system.history.RecordedExchange;
import io.purgedb.system.history.RecordedExchange.Kind;
import io.purgedb.system.history.RecordedHistory;
import io.purgedb.system.history.RecordedRevision;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Sends random reads, queries, edits and purges through one URL. */
final class DocumentClient {
  private final RecordingClient client;
  private final ContendedKeys keys;
  private final RandomGenerator random;
  private int writeCount;

  DocumentClient(RecordingClient client, ContendedKeys keys, RandomGenerator random) {
    this.client = client;
    this.keys = keys;
    this.random = random;
  }

  void runOperation() {
    if (random.nextInt(100) == 0) {
      revisitDocument(keys.selectRevisitedKey(random));
      return;
    }
    if (random.nextBoolean()) {
      changeDocument(keys.selectWriteKey(random));
      return;
    }
    int key = keys.selectReadKey(random);
    JsonNode earlier = keys.selectReadDocument(key, random);
    switch (random.nextInt(earlier == null ? 9 : 16)) {
      case 0 -> client.listGroup(key);
      case 1 -> client.searchGroup(key);
      case 2, 3 -> readDocument(key);
      case 4 -> client.readLeaves(key);
      case 5 -> client.readGroupLeaves(key);
      case 6 -> client.findGroup(key);
      case 7 -> client.findRange(key);
      case 8 -> client.queryView(key, random.nextBoolean());
      default -> useEarlierRevision(key, requireNonNull(earlier));
    }
  }

  /** Purges a live document, or else replays an earlier revision and then writes the id again. */
  private void revisitDocument(int key) {
    JsonNode current = readDocument(key);
    if (current != null && random.nextInt(4) != 0) {
      List<String> leaves =
          RecordedHistory.parseLeaves(current).stream().map(RecordedRevision::toString).toList();
      client.purgeDocument(key, random.nextBoolean() ? "*" : leaves);
      return;
    }
    JsonNode earlier = keys.selectReadDocument(key, random);
    if (earlier != null && random.nextBoolean()) {
      client.replicateDocument(Kind.REPLAY, key, replaceStubs(earlier));
    }
    changeDocument(key);
  }

  private void useEarlierRevision(int key, JsonNode earlier) {
    String id = ContendedKeys.formatId(key);
    downloadAttachments(key, earlier);
    client.sendRequest(
        Kind.PURGE_DIFF,
        List.of(id),
        "POST",
        "/_purge_diff",
        Map.of(id, List.of(earlier.required("_revisions"))));
    switch (random.nextInt(3)) {
      case 0 ->
          client.searchTerm(
              Kind.SEARCH_WRITE, List.of(id), earlier.required("write").stringValue());
      case 1 ->
          client.sendRequest(
              Kind.READ_REVISION,
              List.of(id),
              "GET",
              "/" + id + "?rev=" + earlier.required("_rev").stringValue(),
              null);
      default -> client.replicateDocument(Kind.REPLAY, key, replaceStubs(earlier));
    }
  }

  /** Edits or purges the current state, or an earlier one like a client that was offline. */
  private void changeDocument(int key) {
    int choice = random.nextInt(100);
    if (choice < 2) {
      client.purgeDocument(key, "*");
      return;
    }
    JsonNode base =
        random.nextInt(4) == 0 ? keys.selectReadDocument(key, random) : readDocument(key);
    if (base == null) {
      client.putDocument(key, createBody(key));
      return;
    }
    List<RecordedRevision> leaves = RecordedHistory.parseLeaves(base);
    String winner = leaves.getFirst().toString();
    String anyLeaf = leaves.get(random.nextInt(leaves.size())).toString();
    String id = ContendedKeys.formatId(key);
    if (choice < 10) {
      client.purgeDocument(key, leaves.stream().map(RecordedRevision::toString).toList());
    } else if (choice < 14) {
      client.purgeDocument(key, List.of(anyLeaf));
    } else if (choice < 18) {
      client.sendRequest(Kind.DELETE, List.of(id), "DELETE", "/" + id + "?rev=" + winner, null);
    } else if (choice < 22) {
      client.putDocument(key, createBody(key).put("_rev", anyLeaf).put("_deleted", true));
    } else if (choice < 30) {
      client.replicateDocument(
          Kind.CONFLICT,
          key,
          ContendedKeys.attachToHistory(createBody(key), base, random.nextInt(3) == 0, random));
    } else if (choice < 40) {
      int otherKey = keys.selectWriteKey(random);
      client.sendRequest(
          Kind.BULK_DOCS,
          List.of(id, ContendedKeys.formatId(otherKey)),
          "POST",
          "/_bulk_docs",
          Map.of("docs", List.of(createBody(key).put("_rev", winner), createBody(otherKey))));
    } else {
      ObjectNode body = createBody(key).put("_rev", choice < 50 ? anyLeaf : winner);
      if (choice >= 70 && base.has("_attachments")) {
        body.set("_attachments", base.required("_attachments"));
      }
      client.putDocument(key, body);
    }
  }

  private @Nullable JsonNode readDocument(int key) {
    RecordedExchange exchange = client.readDocument(key);
    if (exchange.status() != 200) {
      return null;
    }
    keys.addReadDocument(key, exchange.response());
    downloadAttachments(key, exchange.response());
    return exchange.response();
  }

  /** Downloads each attachment of {@code document} with a probability of one half. */
  private void downloadAttachments(int key, JsonNode document) {
    String id = ContendedKeys.formatId(key);
    for (String name : document.path("_attachments").propertyNames()) {
      if (random.nextBoolean()) {
        String suffix = "/" + id + "/" + name + "?rev=" + document.required("_rev").stringValue();
        client.sendRequest(Kind.ATTACHMENT, List.of(id), "GET", suffix, null);
      }
    }
  }

  private ObjectNode createBody(int key) {
    String writeId = "client" + client.clientIndex() + "write" + writeCount++;
    ObjectNode body = ContendedKeys.createBody(key, writeId);
    if (random.nextInt(5) == 0) {
      body.put("subject", keys.selectSharedSubject(random));
    }
    if (random.nextInt(4) == 0) {
      putData(body.putObject("_attachments").putObject(writeId), writeId);
    }
    return body;
  }

  /** Returns {@code document} with the data of its attachments, as a replicator sends it. */
  private static JsonNode replaceStubs(JsonNode document) {
    JsonNode copy = document.deepCopy();
    copy.path("_attachments").forEachEntry((name, stub) -> putData((ObjectNode) stub, name));
    return copy;
  }

  private static void putData(ObjectNode attachment, String name) {
    attachment.remove("stub");
    attachment.put(
        "data", JsonMapper.shared().writeValueAsBytes(GeneratedAttachment.createContent(name)));
  }
}
