package io.purgedb.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.DeletionRules;
import io.purgedb.cluster.MetadataCommand;
import io.purgedb.cluster.MetadataService;
import io.purgedb.cluster.lifecycle.DatabaseState;
import io.purgedb.coordinator.job.Job;
import io.purgedb.migration.suppression.LegacySuppression;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.RegistryRecords;
import io.purgedb.shard.StateScan;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Retains the registry of a database that is being deleted, and drops it; see {@link
 * DeletionRules}.
 */
final class DeletionJob implements Job<DatabaseState, DeletionJob.Effect, DeletionJob.Effect> {
  /** The event of an effect is that effect. */
  enum Effect {
    RETAIN_REGISTRY,
    DROP_DATABASE
  }

  private final BackupContext context;
  private final MetadataService metadata;
  private final DatabaseInfo deleting;

  DeletionJob(BackupContext context, DatabaseInfo deleting) {
    this.context = context;
    this.metadata = context.metadata();
    this.deleting = deleting;
  }

  @Override
  public Step<DatabaseState, Effect> step(DatabaseState state, @Nullable Effect completed) {
    return switch (completed) {
      case null -> new Step<>(state, Effect.RETAIN_REGISTRY);
      case RETAIN_REGISTRY -> new Step<>(state, Effect.DROP_DATABASE);
      case DROP_DATABASE -> new Step<>(state, null);
    };
  }

  @Override
  public CompletableFuture<Effect> runEffect(Effect effect, long fencingToken) {
    CompletableFuture<?> completion =
        switch (effect) {
          case RETAIN_REGISTRY ->
              context
                  .freezes()
                  .freezeCopies(metadata.getCurrent().getCurrentState(deleting), deleting.id())
                  .thenCompose(this::retainPurges);
          case DROP_DATABASE ->
              metadata
                  .submit(new MetadataCommand.TrackDatabase(deleting.id()))
                  .thenCompose(
                      _ -> metadata.submit(new MetadataCommand.FinishDeletion(deleting.id())));
        };
    return completion.thenApply(_ -> effect);
  }

  /** Returns the retained registry, which it creates unless it exists. */
  CompletableFuture<DatabaseInfo> createRetainedRegistry() {
    return metadata
        .submit(new MetadataCommand.RetainRegistry(deleting.id()))
        .thenApply(
            state -> {
              DatabaseInfo retained =
                  DeletionRules.findRetained(
                      state, state.getCurrentState(deleting).getPublicName());
              if (retained == null) {
                throw DatabaseException.createDatabaseNotFound();
              }
              return retained;
            });
  }

  /** Every rule has a receipt, so a database without a purge record has no rule either. */
  private CompletableFuture<Boolean> retainPurges(List<StateReader.Source> sources) {
    return context
        .reader()
        .scanSources(
            sources,
            StateScan.Scope.REGISTRY_AND_HIDDEN,
            (_, states) -> completedFuture(states.stream().noneMatch(this::isPurgeRecord)))
        .thenCompose(
            hasNoPurges ->
                hasNoPurges
                    ? new DeviceTransfer(context).hasDevices(sources)
                    : completedFuture(true))
        .thenCompose(
            hasRecords ->
                hasRecords
                    ? createRetainedRegistry()
                        .thenCompose(retained -> fillRegistry(sources, retained))
                    : completedFuture(true));
  }

  private boolean isPurgeRecord(Document state) {
    return RegistryRecords.isErasureRecord(state)
        || (!state.covers().isEmpty() && !LegacySuppression.isCounter(deleting, state));
  }

  private CompletableFuture<Boolean> fillRegistry(
      List<StateReader.Source> sources, DatabaseInfo retained) {
    return context
        .transfer()
        .copyRegistry(sources, StateScan.Scope.REGISTRY_AND_HIDDEN, retained)
        .thenCompose(rules -> context.transfer().markDiscardedHistory(sources, rules, retained))
        .thenCompose(_ -> new DeviceTransfer(context).copyDevices(sources, retained))
        .thenCompose(_ -> context.openLegacySuppression(retained).hasEntries())
        .thenCompose(
            hasEntries ->
                hasEntries ? recordFormerDocuments(sources, retained) : completedFuture(true));
  }

  private CompletableFuture<Boolean> recordFormerDocuments(
      List<StateReader.Source> sources, DatabaseInfo retained) {
    LegacySuppression legacy = context.openLegacySuppression(retained);
    StateWriter writer = context.writer();
    return context
        .reader()
        .scanSources(
            sources,
            StateScan.Scope.ALL,
            (_, states) ->
                writer
                    .storeStates(retained, legacy.createFormerDocumentStates(states))
                    .thenApply(_ -> true))
        .thenCompose(_ -> writer.storeStates(retained, List.of(legacy.createCompletionState())))
        .thenApply(_ -> true);
  }
}
