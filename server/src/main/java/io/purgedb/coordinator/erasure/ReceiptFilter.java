package io.purgedb.coordinator.erasure;

import io.purgedb.selector.NfcTrees;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Selects receipts.
 *
 * @param reference compared after NFC; null accepts any
 */
public record ReceiptFilter(@Nullable String reference, Set<Receipt.State> states) {
  public static final ReceiptFilter NONE = new ReceiptFilter(null, Set.of(Receipt.State.values()));

  boolean acceptsReceipt(Receipt receipt) {
    return states.contains(receipt.state())
        && (reference == null
            || NfcTrees.normalizeText(reference)
                .equals(NfcTrees.normalizeText(receipt.reference())));
  }

  boolean acceptsOnlyOpenOrders() {
    return Set.of(Receipt.State.RUNNING, Receipt.State.SAVED).containsAll(states);
  }
}
