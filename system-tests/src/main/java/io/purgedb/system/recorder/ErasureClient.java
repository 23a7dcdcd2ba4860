package io.purgedb.system.recorder;

import io.purgedb.system.harness.Polling;
import io.purgedb.system.history.RecordedExchange;
import io.purgedb.system.history.RecordedExchange.Kind;
import io.purgedb.system.history.RecordedExchange.Outcome;
import io.purgedb.system.history.RecordedOrder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Submits and releases erasure orders and polls their receipts, each through a random URL. */
final class ErasureClient {
  private static final int ORDERS_PER_SELECTOR_ORDER = 4;
  private static final int DEFAULT_MAX_MATCH_COUNT = 1_000;

  /** After this many lists without it, an order with an unknown outcome is no longer searched. */
  private static final int MAX_EMPTY_LIST_COUNT = 3;

  private enum ReleaseMode {
    AT_SUBMISSION,
    /** Some requests reach the order while it is running. */
    AFTER_SAVED,
    AFTER_ERASED,
    NEVER
  }

  private static final class UnfinishedOrder {
    final String reference;

    /** Sends a write that the order affects. Runs after each change of the receipt's state. */
    final Runnable probe;

    ReleaseMode releaseMode;
    @Nullable String id;
    String state = "running";
    int emptyListCount;

    UnfinishedOrder(String reference, ReleaseMode releaseMode, Runnable probe) {
      this.reference = reference;
      this.releaseMode = releaseMode;
      this.probe = probe;
    }
  }

  private final List<RecordingClient> clients;
  private final ContendedKeys keys;
  private final RandomGenerator random;
  private final List<UnfinishedOrder> unfinishedOrders = new ArrayList<>();
  private final Queue<String> requestedSubjects = new ConcurrentLinkedQueue<>();
  private int submitCount;
  private int referenceCount;
  private int probeCount;
  private volatile boolean sendsSelectorOrders;

  ErasureClient(List<RecordingClient> clients, ContendedKeys keys, RandomGenerator random) {
    this.clients = clients;
    this.keys = keys;
    this.random = random;
  }

  /** Records the responses with which the checkers compare every receipt. */
  void recordReferenceData() {
    RecordingClient client = clients.getFirst();
    readUntilDefinite(client, Kind.ROUTING_TABLE, "/_routing");
    readUntilDefinite(client.withDatabasePath(""), Kind.SESSION, "/_session");
    readUntilDefinite(client.withDatabasePath(""), Kind.RECEIPT_KEY, "/_receipt_key");
  }

  private static void readUntilDefinite(RecordingClient client, Kind kind, String suffix) {
    Polling.waitUntil(
        "a response to " + suffix,
        () -> client.sendRequest(kind, List.of(), "GET", suffix, null),
        exchange -> exchange.status() < 500);
  }

  void enableSelectorOrders() {
    sendsSelectorOrders = true;
  }

  /** Makes an order for {@code subject} the next operation, if selector orders are enabled. */
  void requestOrder(String subject) {
    if (sendsSelectorOrders) {
      requestedSubjects.add(subject);
    }
  }

  /** Prefers the newest order, so that the history bounds the time of its purges closely. */
  void runOperation() {
    String subject = requestedSubjects.poll();
    if (subject != null) {
      if (!submitSubjectOrder(subject, DEFAULT_MAX_MATCH_COUNT)) {
        requestedSubjects.add(subject);
      }
    } else if (unfinishedOrders.isEmpty() || random.nextInt(10) == 0) {
      submitOrder();
    } else {
      int orderCount = unfinishedOrders.size();
      int index = random.nextBoolean() ? orderCount - 1 : random.nextInt(orderCount);
      if (advanceOrder(unfinishedOrders.get(index))) {
        unfinishedOrders.remove(index);
      }
    }
  }

  /** Sends the next request of each unfinished order, and returns whether all are finished. */
  boolean advanceAllOrders() {
    unfinishedOrders.removeIf(this::advanceOrder);
    return unfinishedOrders.isEmpty();
  }

  private void submitOrder() {
    if (++submitCount % ORDERS_PER_SELECTOR_ORDER != 0 || !sendsSelectorOrders) {
      submitIdOrder();
    } else if (random.nextInt(3) == 0) {
      submitOldDocumentOrder();
    } else {
      // The other clients are writing this subject. Some orders exceed their bound.
      submitSubjectOrder(
          keys.takeSharedSubject(),
          random.nextInt(3) == 0 ? random.nextInt(1, 4) : DEFAULT_MAX_MATCH_COUNT);
    }
  }

  private void submitIdOrder() {
    List<Integer> targetKeys =
        IntStream.range(0, 2).mapToObj(_ -> keys.selectWriteKey(random)).distinct().toList();
    List<String> ids = targetKeys.stream().map(ContendedKeys::formatId).toList();
    int key = targetKeys.getFirst();
    sendOrder(
        Kind.ERASURE_ORDER,
        ids,
        Map.of("ids", ids),
        () -> selectClient().putDocument(key, createProbeBody(key)));
  }

  private boolean submitSubjectOrder(String subject, int maxMatchCount) {
    return sendOrder(
        Kind.SELECTOR_ORDER,
        List.of(),
        Map.of("selector", Map.of("subject", subject), "max_matches", maxMatchCount),
        () -> {
          int key = keys.selectWriteKey(random);
          ObjectNode body = createProbeBody(key).put("subject", subject);
          selectClient()
              .readDocument(key)
              .response()
              .optional("_rev")
              .ifPresent(revision -> body.set("_rev", revision));
          selectClient().putDocument(key, body);
        });
  }

  /** Selects the current body of an old key, or one that is probably superseded. */
  private void submitOldDocumentOrder() {
    Integer key = keys.takeSelectorKey();
    if (key == null) {
      return;
    }
    JsonNode document =
        random.nextBoolean()
            ? selectClient().readDocument(key).response()
            : keys.selectReadDocument(key, random);
    if (document == null || !document.has("subject")) {
      return;
    }
    JsonNode subject = document.required("subject");
    sendOrder(
        Kind.SELECTOR_ORDER,
        List.of(),
        Map.of("selector", Map.of("subject", subject)),
        () ->
            selectClient()
                .replicateDocument(
                    Kind.CONFLICT,
                    key,
                    ContendedKeys.attachToHistory(
                        createProbeBody(key).set("subject", subject),
                        document,
                        /* isChild= */ true,
                        random)));
  }

  /** Returns whether the order was accepted. */
  private boolean sendOrder(Kind kind, List<String> ids, Map<String, ?> members, Runnable probe) {
    ReleaseMode mode = ReleaseMode.values()[random.nextInt(ReleaseMode.values().length)];
    UnfinishedOrder order = new UnfinishedOrder("recorder" + referenceCount++, mode, probe);
    Map<String, Object> body = new HashMap<>(members);
    body.put("reference", order.reference);
    if (mode == ReleaseMode.AT_SUBMISSION) {
      body.put("standing", false);
    }
    RecordedExchange submission = selectClient().sendRequest(kind, ids, "POST", "/_erasures", body);
    order.id = submission.response().path("id").stringValue(null);
    if (submission.getOutcome() != Outcome.REFUSED) {
      unfinishedOrders.add(order);
    }
    return order.id != null;
  }

  /** Returns whether the order needs no further request. */
  private boolean advanceOrder(UnfinishedOrder order) {
    if (order.id == null) {
      RecordedExchange list = sendRequest(Kind.ORDER_LIST, "GET", "?reference=" + order.reference);
      order.id = list.response().at("/erasures/0/id").stringValue(null);
      return order.id == null
          && list.status() == 200
          && ++order.emptyListCount == MAX_EMPTY_LIST_COUNT;
    }
    boolean isRelease =
        isReleaseDue(order)
            || (order.releaseMode == ReleaseMode.AFTER_SAVED && random.nextInt(4) == 0);
    RecordedExchange receipt =
        isRelease
            ? sendRequest(Kind.ORDER_RELEASE, "POST", "/" + order.id + "/release")
            : sendRequest(Kind.RECEIPT, "GET", "/" + order.id);
    if (receipt.status() != 200) {
      return false;
    }
    if (isRelease) {
      order.releaseMode = ReleaseMode.NEVER;
    }
    String state = RecordedOrder.parseState(receipt);
    if (isRelease || !state.equals(order.state)) {
      order.state = state;
      order.probe.run();
    }
    return state.equals("failed") || (state.equals("erased") && !isReleaseDue(order));
  }

  private static boolean isReleaseDue(UnfinishedOrder order) {
    return switch (order.releaseMode) {
      case AFTER_SAVED -> !order.state.equals("running");
      case AFTER_ERASED -> order.state.equals("erased");
      case AT_SUBMISSION, NEVER -> false;
    };
  }

  private RecordedExchange sendRequest(Kind kind, String method, String suffix) {
    return selectClient()
        .sendRequest(
            kind, List.of(), method, "/_erasures" + suffix, method.equals("GET") ? null : Map.of());
  }

  private ObjectNode createProbeBody(int key) {
    return ContendedKeys.createBody(key, "probe" + probeCount++);
  }

  private RecordingClient selectClient() {
    return clients.get(random.nextInt(clients.size()));
  }
}
