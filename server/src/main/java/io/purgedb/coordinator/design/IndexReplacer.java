package io.purgedb.coordinator.design;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.cluster.ClusterMetadata;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.IndexDefinition;
import io.purgedb.cluster.IndexDefinition.Role;
import io.purgedb.cluster.IndexReplacements;
import io.purgedb.cluster.MetadataCommand.AdvanceIndexReplacement;
import io.purgedb.cluster.MetadataService;
import io.purgedb.coordinator.fanout.FanOut;
import io.purgedb.index.analysis.PartitionEntryAnalyzer;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.Futures;
import io.purgedb.shard.IndexInfoEvaluator;
import io.purgedb.shard.ShardMethod;
import io.purgedb.shard.ShardQuery;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * Takes the steps of {@link IndexReplacements}. Each is idempotent, so any node may take it, and
 * none has to remember it. Thread-safe.
 */
public record IndexReplacer(EventLoop loop, FanOut fanOut, MetadataService metadata) {
  /** Running queries, and nodes with older metadata, can use a retired index for this time. */
  private static final long RETIREMENT_NANOS = TimeUnit.SECONDS.toNanos(60);

  /** Takes the next step of each replacement in {@code database}. Never fails. */
  CompletableFuture<?> advanceReplacements(DatabaseInfo database) {
    for (AdvanceIndexReplacement drop :
        listSteps(metadata.getCurrent(), database, index -> index.role() == Role.RETIRED, true)) {
      // A later audit repeats a failed step.
      loop.delay(RETIREMENT_NANOS).thenCompose(_ -> dropIfRetired(database, drop));
    }
    return switchReadyIndexes(database, _ -> true);
  }

  /** Switches to each selected index that is built, or whose build is short. Never fails. */
  CompletableFuture<?> switchReadyIndexes(
      DatabaseInfo database, Predicate<IndexDefinition> isSelected) {
    return Futures.runInSequence(
        listSteps(
            metadata.getCurrent(),
            database,
            isSelected.and(index -> index.role() == Role.FORMER),
            false),
        step ->
            completedFuture(step)
                .thenCompose(_ -> isBuilt(metadata.getCurrent().getCurrentState(database), step))
                .thenCompose(isBuilt -> isBuilt ? metadata.submit(step) : completedFuture(null))
                .exceptionally(_ -> null));
  }

  /** The definition of a predecessor of {@code designId} may stem from a purged revision. */
  CompletableFuture<?> dropPredecessors(DatabaseInfo database, String designId) {
    return metadata
        .readLatest()
        .thenCompose(
            state ->
                Futures.runInSequence(
                    listSteps(
                        state, database, index -> index.designDocumentId().equals(designId), true),
                    metadata::submit));
  }

  private CompletableFuture<?> dropIfRetired(DatabaseInfo database, AdvanceIndexReplacement drop) {
    return listSteps(metadata.getCurrent(), database, index -> index.role() == Role.RETIRED, true)
            .contains(drop)
        ? metadata.submit(drop)
        : completedFuture(null);
  }

  private static List<AdvanceIndexReplacement> listSteps(
      ClusterMetadata state,
      DatabaseInfo database,
      Predicate<IndexDefinition> isSelected,
      boolean dropsPredecessor) {
    List<IndexDefinition> indexes =
        state.findDatabase(database.id()).map(DatabaseInfo::indexes).orElse(List.of());
    return indexes.stream()
        .filter(index -> !index.isCurrent() && isSelected.test(index))
        .map(
            index ->
                new AdvanceIndexReplacement(
                    database.id(),
                    index.id(),
                    Objects.requireNonNull(IndexReplacements.findCurrent(indexes, index)).id(),
                    dropsPredecessor))
        .toList();
  }

  /**
   * Asks each copy of each shard, so that the loss of a node after the switch causes no outage.
   * Another copy answers for one that is out of service.
   */
  private CompletableFuture<Boolean> isBuilt(DatabaseInfo database, AdvanceIndexReplacement step) {
    List<Long> indexIds = new ArrayList<>(List.of(step.successorId()));
    if (database.isPartitioned()
        && database.indexes().stream()
            .anyMatch(
                index ->
                    index.id() == step.successorId() && PartitionEntryAnalyzer.appliesTo(index))) {
      indexIds.add(PartitionEntryAnalyzer.getIndexId(step.successorId()));
    }
    List<CompletableFuture<Boolean>> results = new ArrayList<>();
    for (int copyIndex = 0; copyIndex < database.placement().getFirst().size(); copyIndex++) {
      for (long indexId : indexIds) {
        results.add(isBuiltOnCopies(database, indexId, copyIndex));
      }
    }
    return Futures.collectAll(results).thenApply(all -> !all.contains(false));
  }

  private CompletableFuture<Boolean> isBuiltOnCopies(
      DatabaseInfo database, long indexId, int copyIndex) {
    return fanOut
        .run(
            new ShardQuery<>(
                database,
                IndexInfoEvaluator.METHOD.withAffinity(ShardMethod.CopyAffinity.STRONG),
                ShardQuery.getAllShards(database),
                _ -> indexId,
                _ -> copyIndex))
        .thenApply(answers -> answers.stream().noneMatch(answer -> answer.result().isBuilding()));
  }
}
