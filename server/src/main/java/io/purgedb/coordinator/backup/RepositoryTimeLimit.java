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
 * The repositories of the frozen database {@code replaced} lack the purges of the orders that only
 * the files in {@code staging} have finished. Their times must precede those orders. Idempotent.
 */
record RepositoryTimeLimit(BackupContext context, DatabaseInfo replaced, DatabaseInfo staging) {
  /** Changes the properties of {@code replaced}, which its successor inherits. */
  CompletableFuture<?> limitTimes() {
    if (RepositoryProperties.parseEntries(replaced).isEmpty()) {
      return completedFuture(null);
    }
    Map<String, Receipt> addedReceiptsById = new HashMap<>();
    return visitAuditedReceipts(staging, receipt -> addedReceiptsById.put(receipt.id(), receipt))
        .thenCompose(
            _ ->
                visitAuditedReceipts(
                    replaced,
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
        RepositoryProperties.parseEntries(replaced).entrySet().stream()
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
                        replaced.id(), name, Long.toString(maxEpochSecond))));
  }

  /** Calls {@code visitor} on the loop. A later audit gives every other receipt a later time. */
  private CompletableFuture<?> visitAuditedReceipts(
      DatabaseInfo database, Consumer<Receipt> visitor) {
    return context
        .reader()
        .scanSources(
            StateReader.listShards(database),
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
