package io.purgedb.cli;

import io.purgedb.coordinator.admin.AdminJson;
import io.purgedb.coordinator.erasure.Receipt;
import io.purgedb.model.Document;
import io.purgedb.model.RegistryRecords;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Tracks the {@link RegistryRecords} that a restore merges. Thread-safe. */
final class RegistryObserver {
  private final LongSet suppressionDigests = new LongOpenHashSet();
  private final Set<String> unfinishedOrderIds = new TreeSet<>();
  private final Set<String> finishedOrderIds = new TreeSet<>();

  /** Returns {@code states}. */
  synchronized List<Document> recordStates(List<Document> states) {
    for (Document state : states) {
      if (RegistryRecords.isSuppressionRecord(state)) {
        suppressionDigests.add(state.computeDigest());
      } else if (RegistryRecords.isReceipt(state)) {
        Receipt receipt =
            AdminJson.MAPPER.readValue(state.leaves().getFirst().content().body(), Receipt.class);
        (receipt.erasedAt() == null ? unfinishedOrderIds : finishedOrderIds).add(receipt.id());
      }
    }
    return states;
  }

  /** Returns the orders of which an unfinished receipt was merged. */
  synchronized List<String> listUnfinishedOrderIds() {
    return List.copyOf(unfinishedOrderIds);
  }

  /** Returns whether a final receipt of {@code orderId} was merged. */
  synchronized boolean isOrderFinished(String orderId) {
    return finishedOrderIds.contains(orderId);
  }

  /** Returns a count that grows with each new or changed suppression record. */
  synchronized int getSuppressionStateCount() {
    return suppressionDigests.size();
  }
}
