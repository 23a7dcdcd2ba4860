package io.purgedb.admin;

import io.purgedb.model.ShardId;
import io.purgedb.storage.ShardStore;
import io.purgedb.storage.Store;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** The sequential reads of one worker's log. The copies of one verification share one. */
final class ChecksumPasses {
  private static final int MAX_RUN_COUNT = 16;

  private final Store store;
  private final LinkedHashMap<Integer, CompletableFuture<Set<ShardId>>> passesByRunId =
      new LinkedHashMap<>();

  ChecksumPasses(Store store) {
    this.store = store;
  }

  /** Completes with the copies that lost a record during the pass of {@code runId}. */
  CompletableFuture<Set<ShardId>> joinPass(int runId) {
    CompletableFuture<Set<ShardId>> pass = passesByRunId.computeIfAbsent(runId, _ -> startPass());
    if (passesByRunId.size() > MAX_RUN_COUNT) {
      passesByRunId.pollFirstEntry();
    }
    return pass;
  }

  private CompletableFuture<Set<ShardId>> startPass() {
    Map<ShardStore, Long> integrityIds =
        store.getShards().stream()
            .collect(Collectors.toMap(copy -> copy, ShardStore::getIntegrityId));
    return store
        .verifyLogChecksums()
        .thenApply(
            _ ->
                integrityIds.entrySet().stream()
                    .filter(entry -> entry.getKey().getIntegrityId() != entry.getValue())
                    .map(entry -> entry.getKey().getShard())
                    .collect(Collectors.toSet()));
  }
}
