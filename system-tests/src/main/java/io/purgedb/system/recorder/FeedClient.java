package io.purgedb.system.recorder;

import io.purgedb.system.history.RecordedExchange;
import io.purgedb.system.history.RecordedExchange.Kind;
import java.util.List;
import java.util.Locale;
import java.util.random.RandomGenerator;
import tools.jackson.databind.JsonNode;

/** Follows the change feed. It takes each page from a random URL, and may resume inside a page. */
final class FeedClient {
  private static final List<Kind> KINDS =
      List.of(Kind.CHANGES, Kind.CHANGES, Kind.LONGPOLL, Kind.CONTINUOUS);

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
    Kind kind = KINDS.get(random.nextInt(KINDS.size()));
    // Under load, only its limit ends a continuous feed.
    int limit = random.nextBoolean() ? random.nextInt(1, 8) : kind == Kind.CONTINUOUS ? 30 : 200;
    String suffix = "/_changes?style=all_docs&include_docs=true&limit=" + limit + "&since=" + token;
    if (kind != Kind.CHANGES) {
      suffix += "&timeout=200&feed=" + kind.name().toLowerCase(Locale.ROOT);
    }
    RecordedExchange page = client.sendRequest(kind, List.of(), "GET", suffix, null);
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
