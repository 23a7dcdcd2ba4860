package io.purgedb.http.erasure;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.http.SimulatedClient;
import io.purgedb.http.SimulatedClient.Reply;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** The consumer of one range, as the guide describes it. */
final class MirrorConsumer {
  static final String PATH = "/patients/_purge_consumers/mirror";

  /** The revision of each document, or null if it is blocked. */
  final Map<String, String> revisions = new HashMap<>();

  /** Each is a type, a space and an id. */
  final List<String> events = new ArrayList<>();

  String cursor;
  int reseedCount;
  private final Supplier<SimulatedClient> selectClient;

  MirrorConsumer(String cursor, Supplier<SimulatedClient> selectClient) {
    this.cursor = cursor;
    this.selectClient = selectClient;
  }

  /** Applies and commits one batch, and returns whether there is more. */
  boolean consumeBatch(int limit) {
    Reply batch = selectClient.get().sendPost(PATH + "/events?limit=" + limit, formatCursor());
    if (batch.status() == 404 || batch.status() == 410) {
      Reply reseed = selectClient.get().sendPost(PATH + "/reseed", formatCursor());
      cursor = requireSuccess(reseed).get("cursor").stringValue();
      compareDocuments(List.copyOf(revisions.keySet()));
      reseedCount++;
      return true;
    }
    applyEvents(requireSuccess(batch));
    if (batch.json().get("compare_blocked").booleanValue()) {
      compareDocuments(
          revisions.keySet().stream().filter(id -> revisions.get(id) == null).toList());
    }
    cursor = batch.json().get("cursor").stringValue();
    requireSuccess(selectClient.get().sendPut(PATH + "/checkpoint", formatCursor()));
    return batch.json().get("has_more").booleanValue();
  }

  void catchUp(int limit) {
    for (int batchCount = 0; consumeBatch(limit); batchCount++) {
      assertThat(batchCount).isLessThan(2000);
    }
  }

  private void compareDocuments(List<String> ids) {
    ObjectNode body = createBody();
    ObjectNode entries = body.putObject("revisions");
    ids.stream().sorted().forEach(id -> entries.put(id, revisions.get(id)));
    applyEvents(requireSuccess(selectClient.get().sendPost(PATH + "/compare", body.toString())));
  }

  private void applyEvents(JsonNode response) {
    for (JsonNode event : response.get("events")) {
      String id = event.get("id").stringValue();
      String type = event.get("type").stringValue();
      events.add(type + " " + id);
      assertThat(event.has("doc")).isEqualTo(type.equals("put"));
      if (type.equals("remove")) {
        revisions.remove(id);
      } else {
        revisions.put(id, event.at("/doc/_rev").stringValue(null));
      }
    }
  }

  private static JsonNode requireSuccess(Reply reply) {
    assertThat(reply.status()).as(reply.text()).isEqualTo(200);
    return reply.json();
  }

  ObjectNode createBody() {
    return JsonNodeFactory.instance.objectNode().put("cursor", cursor);
  }

  String formatCursor() {
    return createBody().toString();
  }
}
