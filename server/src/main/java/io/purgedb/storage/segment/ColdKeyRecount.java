package io.purgedb.storage.segment;

import io.purgedb.model.DocumentKey;
import io.purgedb.storage.ColdEntry;
import io.purgedb.storage.ColdPage;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Recomputes a copy's cold key count after damage, which removes the entries of unknown keys. It is
 * a job of {@link RegistryMaintenance}, so no file changes and no key leaves the key table
 * meanwhile.
 */
final class ColdKeyRecount {
  /** Is not empty while a recount is due. */
  private static final String ATTRIBUTE = "cold_key_recount";

  private static final int STEP_ENTRY_COUNT = 1024;

  /** The cold keys that have entered the key table since the start. */
  final Set<DocumentKey> loadedKeys = new HashSet<>();

  private final SegmentStore store;
  private final SegmentShard shard;
  private final CompletableFuture<Void> completion = new CompletableFuture<>();
  private long initialKeyCount;

  ColdKeyRecount(SegmentStore store, SegmentShard shard) {
    this.store = store;
    this.shard = shard;
  }

  static void requestRecount(SegmentShard shard) {
    shard.setAttribute(ATTRIBUTE, new byte[] {1});
  }

  static boolean isRecountDue(SegmentShard shard) {
    byte[] value = shard.getAttribute(ATTRIBUTE);
    return value != null && value.length > 0;
  }

  CompletableFuture<Void> countKeys() {
    shard.recount = this;
    runStep(0);
    return completion.whenComplete((_, _) -> shard.recount = null);
  }

  private void runStep(long afterSequence) {
    shard
        .registry
        .readLatestEntries(afterSequence, STEP_ENTRY_COUNT)
        .thenAccept(this::countPage)
        .exceptionally(
            failure -> {
              completion.completeExceptionally(failure);
              return null;
            });
  }

  private void countPage(ColdPage page) {
    for (ColdEntry entry : page.entries()) {
      DocumentKey key = entry.state().key();
      if (shard.findOrdinal(key) < 0 || loadedKeys.contains(key)) {
        initialKeyCount++;
      }
    }
    if (page.throughSequence() != ColdPage.END) {
      runStep(page.throughSequence());
      return;
    }
    shard.state.coldKeyCount = initialKeyCount - loadedKeys.size();
    shard.appendChange(() -> store.stateRecords.appendColdKeyCount(shard.state));
    shard.setAttribute(ATTRIBUTE, new byte[0]);
    completion.complete(null);
  }
}
