package io.purgedb.erasure;

import io.purgedb.model.Document;
import io.purgedb.model.RegistryRecords;
import java.util.List;

/**
 * An order with the purges that it had saved while legal holds retained {@code retainedCount}
 * targets.
 */
public record SavedOrder(String id, long retainedCount) {
  SavedOrder(OrderRecord order) {
    this(order.getId(), order.getRetention().retainedCount());
  }

  /** Returns the orders whose receipts are among {@code states}, and are saved but not erased. */
  public static List<SavedOrder> selectFrom(List<Document> states) {
    return states.stream()
        .filter(RegistryRecords::isReceipt)
        .map(OrderRecords::parseRecord)
        .filter(order -> order.phase() instanceof OrderRecord.Saved)
        .map(SavedOrder::new)
        .toList();
  }
}
