package io.purgedb.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.MetadataCommand;
import io.purgedb.cluster.RepositoryProperties;
import io.purgedb.cluster.RepositoryProperties.Repository;
import io.purgedb.runtime.Futures;
import io.purgedb.shard.StateScan;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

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
    AuditedOrders restored = new AuditedOrders();
    AuditedOrders former = new AuditedOrders();
    return readOrders(StateReader.listShards(staging), restored)
        .thenCompose(_ -> readOrders(formerShards, former))
        .thenCompose(
            _ -> {
              long addedLimit = restored.computeTimeLimit(former);
              long unlistedLimit = former.computeTimeLimit(new AuditedOrders());
              return Futures.runInSequence(
                  List.copyOf(entries.entrySet()),
                  entry ->
                      lowerTime(
                          entry.getKey(),
                          entry.getValue(),
                          Math.min(
                              addedLimit, findFormerTime(entry.getValue()).orElse(unlistedLimit))));
            });
  }

  private CompletableFuture<?> readOrders(List<StateReader.Source> shards, AuditedOrders orders) {
    return context
        .reader()
        .scanSources(
            shards,
            StateScan.Scope.ERASURE_RECORDS,
            (_, records) -> {
              orders.addReceipts(records);
              return completedFuture(true);
            });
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
}
