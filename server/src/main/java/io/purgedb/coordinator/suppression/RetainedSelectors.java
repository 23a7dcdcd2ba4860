package io.purgedb.coordinator.suppression;

import io.purgedb.cluster.DatabaseInfo;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The orders without a suppression entry that may still purge late leaves. Thread-safe. */
@FunctionalInterface
public interface RetainedSelectors {
  /** Returns at least the searches with a fence number of at most {@code maxFenceNumber}. */
  CompletableFuture<List<LateLeafPurger.Search>> listSearches(
      DatabaseInfo database, int maxFenceNumber);
}
