package io.purgedb.system.recorder;

import io.purgedb.system.history.RecordedExchange;
import io.purgedb.system.history.RecordedExchange.Kind;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.random.RandomGenerator;
import tools.jackson.databind.JsonNode;

/** Follows change feeds. It takes each page from a random URL, and may resume inside a page. */
final class FeedClient {
  private static final List<Kind> KINDS =
      List.of(Kind.CHANGES, Kind.CHANGES, Kind.LONGPOLL, Kind.CONTINUOUS);

  private final List<RecordingClient> clients;
  private final RandomGenerator random;
  private final Map<List<String>, String> tokensByIds = new HashMap<>();

  FeedClient(List<RecordingClient> clients, RandomGenerator random) {
    this.clients = clients;
    this.random = random;
  }

  /** Returns whether the page ended at the head of the feed. */
  boolean readPage() {
    return readPage(selectClient(), List.of(), "");
  }

  /** Continues the feed of the partition of {@code key}, through either of its paths. */
  void readPartitionPage(int key) {
    List<String> ids = ContendedKeys.listPartitionIds(key);
    if (random.nextBoolean()) {
      readPage(selectClient().withPartition(key), ids, "");
    } else {
      readPage(selectClient(), ids, "&partition=" + ContendedKeys.formatPartition(key));
    }
  }

  private RecordingClient selectClient() {
    return clients.get(random.nextInt(clients.size()));
  }

  private boolean readPage(RecordingClient client, List<String> ids, String parameters) {
    String token = tokensByIds.getOrDefault(ids, "0");
    Kind kind = KINDS.get(random.nextInt(KINDS.size()));
    // Under load, only its limit ends a continuous feed.
    int limit = random.nextBoolean() ? random.nextInt(1, 8) : kind == Kind.CONTINUOUS ? 30 : 200;
    String suffix =
        "/_changes?style=all_docs&include_docs=%b&limit=%d&since=%s"
            .formatted(ids.isEmpty() || random.nextBoolean(), limit, token);
    if (kind != Kind.CHANGES) {
      suffix += "&timeout=200&feed=" + kind.name().toLowerCase(Locale.ROOT);
    }
    RecordedExchange page = client.sendRequest(kind, ids, "GET", suffix + parameters, null);
    if (page.status() != 200) {
      return false;
    }
    JsonNode rows = page.response().required("results");
    if (!rows.isEmpty() && random.nextInt(4) == 0) {
      tokensByIds.put(
          ids, rows.required(random.nextInt(rows.size())).required("seq").stringValue());
      return false;
    }
    tokensByIds.put(ids, page.response().required("last_seq").stringValue());
    return page.response().required("pending").longValue() == 0;
  }
}
