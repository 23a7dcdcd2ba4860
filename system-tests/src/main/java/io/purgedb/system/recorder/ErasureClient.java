package io.purgedb.system.recorder;

import io.purgedb.system.history.RecordedExchange;
import io.purgedb.system.history.RecordedExchange.Kind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Submits erasure orders and polls their receipts, each request through a random URL. */
final class ErasureClient {
  private static final int ORDERS_PER_SELECTOR_ORDER = 10;

  private final List<RecordingClient> clients;
  private final ContendedKeys keys;
  private final RandomGenerator random;
  private final List<String> unfinishedOrderIds = new ArrayList<>();

  /** For each selector order, the replication of a matching revision that follows its erasure. */
  private final Map<String, Runnable> replicationByOrderId = new HashMap<>();

  private int submitCount;
  private volatile boolean sendsSelectorOrders;

  ErasureClient(List<RecordingClient> clients, ContendedKeys keys, RandomGenerator random) {
    this.clients = clients;
    this.keys = keys;
    this.random = random;
  }

  void enableSelectorOrders() {
    sendsSelectorOrders = true;
  }

  /** Prefers the newest order, so that the history bounds the time of its purges closely. */
  void runOperation() {
    if (unfinishedOrderIds.isEmpty() || random.nextInt(10) == 0) {
      submitOrder();
    } else {
      int orderCount = unfinishedOrderIds.size();
      String orderId =
          unfinishedOrderIds.get(
              random.nextBoolean() ? orderCount - 1 : random.nextInt(orderCount));
      if (pollReceipt(orderId)) {
        unfinishedOrderIds.remove(orderId);
      }
    }
  }

  /** Reads the receipt of each unfinished order, and returns whether all are erased. */
  boolean pollAllReceipts() {
    unfinishedOrderIds.removeIf(this::pollReceipt);
    return unfinishedOrderIds.isEmpty();
  }

  private void submitOrder() {
    if (sendsSelectorOrders && ++submitCount % ORDERS_PER_SELECTOR_ORDER == 0) {
      submitSelectorOrder();
      return;
    }
    List<String> ids =
        IntStream.range(0, 2)
            .mapToObj(_ -> ContendedKeys.formatId(keys.selectWriteKey(random)))
            .distinct()
            .toList();
    sendOrder(Kind.ERASURE_ORDER, ids, "ids", ids);
  }

  /** Selects the current body of an old key, or one that is probably superseded. */
  private void submitSelectorOrder() {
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
    ObjectNode child =
        ContendedKeys.attachToHistory(
            ContendedKeys.createBody(key, "device" + key).set("subject", subject),
            document,
            /* isChild= */ true,
            random);
    sendOrder(
            Kind.SELECTOR_ORDER,
            List.of(ContendedKeys.formatId(key)),
            "selector",
            Map.of("subject", subject))
        .ifPresent(
            orderId ->
                replicationByOrderId.put(
                    orderId, () -> selectClient().replicateDocument(Kind.CONFLICT, key, child)));
  }

  /** Returns the id of the order if it was accepted. */
  private Optional<String> sendOrder(
      Kind kind, List<String> ids, String targetName, Object target) {
    Object body = Map.of(targetName, target, "reference", "recorder");
    RecordedExchange order = selectClient().sendRequest(kind, ids, "POST", "/_erasures", body);
    if (order.status() != 202) {
      return Optional.empty();
    }
    unfinishedOrderIds.add(order.response().required("id").stringValue());
    return Optional.of(unfinishedOrderIds.getLast());
  }

  /** Returns whether the order is erased, and then runs its pending replication. */
  private boolean pollReceipt(String orderId) {
    RecordedExchange receipt =
        selectClient().sendRequest(Kind.RECEIPT, List.of(), "GET", "/_erasures/" + orderId, null);
    boolean isErased = receipt.response().path("state").asString().equals("erased");
    if (isErased) {
      Optional.ofNullable(replicationByOrderId.remove(orderId)).ifPresent(Runnable::run);
    }
    return isErased;
  }

  private RecordingClient selectClient() {
    return clients.get(random.nextInt(clients.size()));
  }
}
