package io.purgedb.backup;

import io.purgedb.erasure.ErasureService;
import io.purgedb.erasure.Receipt;
import io.purgedb.model.Document;
import io.purgedb.model.RegistryRecords;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The erased and held orders of one database or file. The repository times of that source describe
 * only these orders. A later audit gives every other receipt a later time.
 */
public final class AuditedOrders {
  private record Order(long savedEpochSecond, long retainedCount) {}

  private final Map<String, Order> ordersById = new HashMap<>();

  /** Adds the orders whose receipts are among {@code states}. */
  public void addReceipts(List<Document> states) {
    states.stream()
        .filter(RegistryRecords::isReceipt)
        .map(ErasureService::parseReceipt)
        .filter(receipt -> receipt.erasedAt() != null || receipt.heldAt() != null)
        .forEach(receipt -> ordersById.put(receipt.id(), createOrder(receipt)));
  }

  private static Order createOrder(Receipt receipt) {
    return new Order(
        Instant.parse(Objects.requireNonNull(receipt.savedAt())).getEpochSecond(),
        receipt.retainedCount());
  }

  /**
   * Returns the latest epoch second that precedes each of these orders with a purge that {@code
   * applied} lacks, or {@link Long#MAX_VALUE} if there is none.
   */
  public long computeTimeLimit(AuditedOrders applied) {
    return ordersById.entrySet().stream()
        .filter(entry -> !applied.includesOrder(entry.getKey(), entry.getValue()))
        .mapToLong(entry -> entry.getValue().savedEpochSecond - 1)
        .reduce(Long.MAX_VALUE, Math::min);
  }

  private boolean includesOrder(String id, Order order) {
    Order own = ordersById.get(id);
    return own != null && own.retainedCount <= order.retainedCount;
  }
}
