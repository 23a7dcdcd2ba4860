package io.purgedb.coordinator.erasure;

import io.purgedb.model.Partition;
import io.purgedb.selector.NfcTrees;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Selects receipts.
 *
 * @param reference compared after NFC; null accepts any
 * @param partition if not null, only the orders of this partition are read
 */
public record ReceiptFilter(
    @Nullable String reference, Set<Receipt.State> states, @Nullable Partition partition) {
  public static final ReceiptFilter NONE = new ReceiptFilter(null, Set.of(Receipt.State.values()));

  public ReceiptFilter(@Nullable String reference, Set<Receipt.State> states) {
    this(reference, states, null);
  }

  boolean acceptsReceipt(Receipt receipt) {
    return states.contains(receipt.state())
        && (reference == null
            || NfcTrees.normalizeText(reference)
                .equals(NfcTrees.normalizeText(receipt.reference())));
  }

  boolean acceptsOnlyOpenOrders() {
    return Set.of(Receipt.State.RUNNING, Receipt.State.SAVED, Receipt.State.HELD)
        .containsAll(states);
  }
}
