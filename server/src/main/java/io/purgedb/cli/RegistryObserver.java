package io.purgedb.cli;

import io.purgedb.model.Document;
import io.purgedb.model.RegistryRecords;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;

/** Tracks the {@link RegistryRecords} that a restore merges. Thread-safe. */
final class RegistryObserver {
  private final LongSet suppressionDigests = new LongOpenHashSet();

  /** Returns {@code states}. */
  synchronized List<Document> recordStates(List<Document> states) {
    for (Document state : states) {
      if (RegistryRecords.isSuppressionRecord(state)) {
        suppressionDigests.add(state.computeDigest());
      }
    }
    return states;
  }

  /** Returns a count that grows with each new or changed suppression record. */
  synchronized int getSuppressionStateCount() {
    return suppressionDigests.size();
  }
}
