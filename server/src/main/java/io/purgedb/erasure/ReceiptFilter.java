package io.purgedb.erasure;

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
    return (states.contains(receipt.state())
            || (states.contains(Receipt.State.HELD) && isFailedAndWaiting(receipt)))
        && (reference == null
            || NfcTrees.normalizeText(reference)
                .equals(NfcTrees.normalizeText(receipt.reference())));
  }

  /** The release of a hold purges the retained targets of a failed order too. */
  private static boolean isFailedAndWaiting(Receipt receipt) {
    return receipt.state() == Receipt.State.FAILED && receipt.retainedCount() > 0;
  }

  boolean acceptsOnlyOpenOrders() {
    return Set.of(Receipt.State.RUNNING, Receipt.State.SAVED, Receipt.State.HELD)
        .containsAll(states);
  }
}
