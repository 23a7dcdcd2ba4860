package io.purgedb.coordinator.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.MetadataCommand;
import io.purgedb.cluster.RepositoryProperties;
import io.purgedb.cluster.RepositoryProperties.Repository;
import io.purgedb.coordinator.erasure.ErasureService;
import io.purgedb.coordinator.erasure.Receipt;
import io.purgedb.model.RegistryRecords;
import io.purgedb.runtime.Futures;
import io.purgedb.shard.StateScan;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * The repositories of a replaced or deleted database lack the purges of the orders that only the
 * files in {@code staging} have finished. Their times must precede those orders. A time from a file
 * says nothing about the orders of that database, so the time that it has recorded takes
 * precedence. Idempotent.
 *
 * @param formerDatabases the frozen, replaced database, or the retained registries
 * @param formerShards those of {@code formerDatabases}
 * @param owner the database whose properties the restored one will have
 */
record RepositoryTimeLimit(
    BackupContext context,
    List<DatabaseInfo> formerDatabases,
    List<StateReader.Source> formerShards,
    DatabaseInfo owner,
    DatabaseInfo staging) {

  CompletableFuture<?> limitTimes() {
    Map<String, Repository> entries = RepositoryProperties.parseEntries(owner);
    if (entries.isEmpty()) {
      return completedFuture(null);
    }
    Map<String, Receipt> addedReceiptsById = new HashMap<>();
    LongSummaryStatistics formerOrderTimes = new LongSummaryStatistics();
    return visitAuditedReceipts(
            StateReader.listShards(staging),
            receipt -> addedReceiptsById.put(receipt.id(), receipt))
        .thenCompose(
            _ ->
                visitAuditedReceipts(
                    formerShards,
                    known -> {
                      formerOrderTimes.accept(computeSecondBefore(known));
                      addedReceiptsById.computeIfPresent(
                          known.id(),
                          (_, added) ->
                              added.retainedCount() < known.retainedCount() ? added : null);
                    }))
        .thenCompose(
            _ -> {
              long addedLimit =
                  addedReceiptsById.values().stream()
                      .mapToLong(RepositoryTimeLimit::computeSecondBefore)
                      .reduce(Long.MAX_VALUE, Math::min);
              return Futures.runInSequence(
                  List.copyOf(entries.entrySet()),
                  entry ->
                      lowerTime(
                          entry.getKey(),
                          entry.getValue(),
                          Math.min(
                              addedLimit,
                              findFormerTime(entry.getValue()).orElse(formerOrderTimes.getMin()))));
            });
  }

  private static long computeSecondBefore(Receipt receipt) {
    return Instant.parse(Objects.requireNonNull(receipt.savedAt())).getEpochSecond() - 1;
  }

  private static long getEpochSecond(Repository repository) {
    return Instant.parse(repository.purgedThrough()).getEpochSecond();
  }

  private OptionalLong findFormerTime(Repository repository) {
    return formerDatabases.stream()
        .map(
            database ->
                RepositoryProperties.listRepositories(database).stream()
                    .filter(repository::isSameRepository)
                    .mapToLong(RepositoryTimeLimit::getEpochSecond)
                    .max())
        .flatMapToLong(OptionalLong::stream)
        .min();
  }

  private CompletableFuture<?> lowerTime(String name, Repository entry, long maxEpochSecond) {
    return getEpochSecond(entry) <= maxEpochSecond
        ? completedFuture(null)
        : context
            .metadata()
            .submit(
                new MetadataCommand.SetDatabaseProperty(
                    owner.id(), name, Long.toString(maxEpochSecond)));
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
