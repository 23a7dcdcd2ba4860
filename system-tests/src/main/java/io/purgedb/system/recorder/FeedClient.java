package io.purgedb.system.recorder;

import io.purgedb.system.history.Exchange;
import io.purgedb.system.history.Exchange.Kind;
import java.util.List;
import java.util.random.RandomGenerator;
import tools.jackson.databind.JsonNode;

/** Follows the change feed. It takes each page from a random URL, and may resume inside a page. */
final class FeedClient {
  private final List<RecordingClient> clients;
  private final RandomGenerator random;
  private String token = "0";

  FeedClient(List<RecordingClient> clients, RandomGenerator random) {
    this.clients = clients;
    this.random = random;
  }

  /** Returns whether the page ended at the head of the feed. */
  boolean readPage() {
    RecordingClient client = clients.get(random.nextInt(clients.size()));
    int limit = random.nextBoolean() ? random.nextInt(1, 8) : 200;
    String suffix = "/_changes?style=all_docs&include_docs=true&limit=" + limit + "&since=" + token;
    Exchange page = client.sendRequest(Kind.CHANGES, List.of(), "GET", suffix, null);
    if (page.status() != 200) {
      return false;
    }
    JsonNode rows = page.response().required("results");
    if (!rows.isEmpty() && random.nextInt(4) == 0) {
      token = rows.required(random.nextInt(rows.size())).required("seq").stringValue();
      return false;
    }
    token = page.response().required("last_seq").stringValue();
    return page.response().required("pending").longValue() == 0;
  }
}
