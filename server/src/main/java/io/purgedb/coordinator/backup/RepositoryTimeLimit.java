package io.purgedb.coordinator.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.MetadataCommand;
import io.purgedb.cluster.RepositoryProperties;
import io.purgedb.coordinator.erasure.ErasureService;
import io.purgedb.coordinator.erasure.Receipt;
import io.purgedb.model.RegistryRecords;
import io.purgedb.runtime.Futures;
import io.purgedb.shard.StateScan;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * The repositories of a replaced or deleted database lack the purges of the orders that only the
 * files in {@code staging} have finished. Their times must precede those orders. Idempotent.
 *
 * @param formerShards those of the frozen, replaced database, or of the retained registries
 * @param owner the database whose properties the restored one will have
 */
record RepositoryTimeLimit(
    BackupContext context,
    List<StateReader.Source> formerShards,
    DatabaseInfo owner,
    DatabaseInfo staging) {
  CompletableFuture<?> limitTimes() {
    if (RepositoryProperties.parseEntries(owner).isEmpty()) {
      return completedFuture(null);
    }
    Map<String, Receipt> addedReceiptsById = new HashMap<>();
    return visitAuditedReceipts(
            StateReader.listShards(staging),
            receipt -> addedReceiptsById.put(receipt.id(), receipt))
        .thenCompose(
            _ ->
                visitAuditedReceipts(
                    formerShards,
                    known ->
                        addedReceiptsById.computeIfPresent(
                            known.id(),
                            (_, added) ->
                                added.retainedCount() < known.retainedCount() ? added : null)))
        .thenCompose(
            _ ->
                lowerTimes(
                    addedReceiptsById.values().stream()
                        .map(receipt -> Instant.parse(Objects.requireNonNull(receipt.savedAt())))
                        .mapToLong(savedAt -> savedAt.getEpochSecond() - 1)
                        .min()
                        .orElse(Long.MAX_VALUE)));
  }

  private CompletableFuture<Void> lowerTimes(long maxEpochSecond) {
    List<String> names =
        RepositoryProperties.parseEntries(owner).entrySet().stream()
            .filter(
                entry ->
                    Instant.parse(entry.getValue().purgedThrough()).getEpochSecond()
                        > maxEpochSecond)
            .map(Map.Entry::getKey)
            .toList();
    return Futures.runInSequence(
        names,
        name ->
            context
                .metadata()
                .submit(
                    new MetadataCommand.SetDatabaseProperty(
                        owner.id(), name, Long.toString(maxEpochSecond))));
  }

  /** Calls {@code visitor} on the loop. A later audit gives every other receipt a later time. */
  private CompletableFuture<?> visitAuditedReceipts(
      List<StateReader.Source> shards, Consumer<Receipt> visitor) {
    return context
        .reader()
        .scanSources(
            shards,
            StateScan.Scope.ERASURE_RECORDS,
            (_, records) -> {
              records.stream()
                  .filter(RegistryRecords::isReceipt)
                  .map(ErasureService::parseReceipt)
                  .filter(receipt -> receipt.erasedAt() != null || receipt.heldAt() != null)
                  .forEach(visitor);
              return completedFuture(true);
            });
  }
}
