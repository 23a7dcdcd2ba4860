package io.purgedb.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.cluster.ClusterMetadata;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.DeletionRules;
import io.purgedb.cluster.IndexDefinition;
import io.purgedb.cluster.MetadataCommand;
import io.purgedb.cluster.MetadataService;
import io.purgedb.cluster.RestoreRules;
import io.purgedb.cluster.ServerUuid;
import io.purgedb.cluster.lifecycle.DatabaseState;
import io.purgedb.cluster.lifecycle.DatabaseState.Staging;
import io.purgedb.cluster.lifecycle.RestorePhase;
import io.purgedb.coordinator.job.Job;
import io.purgedb.model.DatabaseException;
import io.purgedb.replication.quorum.UnresolvedDocument;
import io.purgedb.runtime.Futures;
import io.purgedb.shard.StateScan;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Advances a restore through each {@link RestorePhase} that is not an upload, and publishes it. */
final class RestoreJob implements Job<DatabaseState, RestoreJob.Effect, RestoreJob.Event> {
  sealed interface Effect {
    /** Waits until a request of the client changes {@code state}. */
    record AwaitClient(DatabaseState state) implements Effect {}

    record MergeRegistries(Staging state) implements Effect {}

    record Freeze(Staging state) implements Effect {}

    record Complete(Staging state) implements Effect {}

    record Reshard(Staging state) implements Effect {}

    record FinishReshard(Staging state) implements Effect {}

    record Publish() implements Effect {}

    record ConfirmPublication() implements Effect {}

    /** Resumes the unfinished erasure orders, and makes replicators resend their documents. */
    record FollowUp() implements Effect {}

    record Discard() implements Effect {}
  }

  sealed interface Event {
    record Advanced(DatabaseState state) implements Event {}

    record Completed() implements Event {}

    /** No node serves the replaced database. */
    record Confirmed() implements Event {}

    record ClientTimedOut() implements Event {}

    record Dropped() implements Event {}
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(RestoreJob.class);

  private static final Duration POLL_PERIOD = Duration.ofMillis(50);

  /** Counts polls instead of time, so that a pause of this node adds nothing. */
  private static final long MAX_POLL_COUNT = Duration.ofMinutes(5).dividedBy(POLL_PERIOD);

  private final BackupContext context;
  private final MetadataService metadata;
  private final long databaseId;

  /** Present once this owner has started to copy the database of a reshard. */
  private @Nullable ReshardCopy reshardCopy;

  RestoreJob(BackupContext context, long databaseId) {
    this.context = context;
    this.metadata = context.metadata();
    this.databaseId = databaseId;
  }

  @Override
  public Step<DatabaseState, Effect> step(DatabaseState state, @Nullable Event event) {
    return switch (event) {
      case null -> new Step<>(state, selectFirstEffect(state));
      case Event.Advanced(DatabaseState next) -> new Step<>(next, selectFirstEffect(next));
      case Event.Completed _ -> new Step<>(state, new Effect.Publish());
      case Event.Confirmed _ -> new Step<>(new DatabaseState.Published(), new Effect.FollowUp());
      case Event.ClientTimedOut _ -> new Step<>(state, new Effect.Discard());
      case Event.Dropped _ -> new Step<>(state, null);
    };
  }

  private static @Nullable Effect selectFirstEffect(DatabaseState state) {
    return switch (state) {
      case Staging staging ->
          switch (staging.phase()) {
            case RECEIVING_REGISTRY, RECEIVING_DOCUMENTS, LISTING_UNRESOLVED ->
                new Effect.AwaitClient(state);
            case MERGING_REGISTRY -> new Effect.MergeRegistries(staging);
            case FREEZING -> new Effect.Freeze(staging);
            case COMPLETING -> new Effect.Complete(staging);
            case RESHARDING -> new Effect.Reshard(staging);
            case FINISHING_RESHARD -> new Effect.FinishReshard(staging);
            case PUBLISHING, PUBLISHING_RESHARD -> new Effect.Publish();
            case ORPHANED -> new Effect.Discard();
          };
      case DatabaseState.RestoreFailed _ -> new Effect.AwaitClient(state);
      case DatabaseState.Published _ -> new Effect.ConfirmPublication();
      case DatabaseState.Serving _,
          DatabaseState.Deleting _,
          DatabaseState.Retained _,
          DatabaseState.Linked _ ->
          null;
    };
  }

  @Override
  public CompletableFuture<Event> runEffect(Effect effect, long fencingToken) {
    DatabaseInfo database = metadata.getCurrent().getDatabase(databaseId);
    boolean isReplacement = database.lifecycle().replacedId() != 0;
    return switch (effect) {
      case Effect.AwaitClient(DatabaseState state) -> {
        CompletableFuture<Event> event = new CompletableFuture<>();
        pollState(state, database.lifecycle().stateVersion(), 0, event);
        yield event;
      }
      case Effect.MergeRegistries(Staging state) ->
          convertFailure(() -> mergeRegistries(database, state));
      case Effect.Freeze(Staging state) ->
          convertFailure(
              () ->
                  StepRetries.callWithRetries(
                          context.loop(),
                          () ->
                              isReplacement
                                  ? context.freezes().freezeMembers(databaseId)
                                  : completedFuture(null))
                      .thenApply(
                          _ -> new Event.Advanced(state.withPhase(RestorePhase.COMPLETING))));
      case Effect.Complete(Staging state) ->
          convertFailure(() -> completeDatabase(database, state));
      case Effect.Reshard(Staging state) -> convertFailure(() -> startReshard(database, state));
      case Effect.FinishReshard(Staging state) -> convertFailure(() -> finishReshard(state));
      case Effect.Publish _ -> publishDatabase(database.lifecycle().replacedId());
      case Effect.ConfirmPublication _ ->
          isReplacement
              ? context
                  .freezes()
                  .confirmPublication(databaseId)
                  .thenApply(_ -> new Event.Confirmed())
              : completedFuture(new Event.Confirmed());
      case Effect.FollowUp _ ->
          context
              .resumeOrders(database)
              .thenCompose(
                  _ -> metadata.submit(ServerUuid.createChangeCommand(metadata.getCurrent())))
              .thenApply(_ -> new Event.Advanced(new DatabaseState.Serving()));
      case Effect.Discard _ -> {
        LOGGER.warn("Discarding restore {}, which has no client", databaseId);
        yield RestoreRules.discardStagingDatabase(metadata, database)
            .thenApply(_ -> new Event.Dropped());
      }
    };
  }

  /** A staging database delays erasure orders. Only availability depends on this timeout. */
  private void pollState(
      DatabaseState expected, long stateVersion, long pollCount, CompletableFuture<Event> event) {
    DatabaseInfo database = metadata.getCurrent().findDatabase(databaseId).orElse(null);
    if (database == null) {
      event.complete(new Event.Dropped());
    } else if (!database.getState().equals(expected)) {
      event.complete(new Event.Advanced(database.getState()));
    } else if (pollCount == MAX_POLL_COUNT) {
      event.complete(new Event.ClientTimedOut());
    } else {
      long version = database.lifecycle().stateVersion();
      long nextCount = version == stateVersion ? pollCount + 1 : 0;
      context
          .loop()
          .schedule(POLL_PERIOD.toNanos(), () -> pollState(expected, version, nextCount, event));
    }
  }

  /** The unfinished orders of the replaced database still change, so they follow its freeze. */
  private CompletableFuture<Event> mergeRegistries(DatabaseInfo staging, Staging state) {
    ClusterMetadata cluster = metadata.getCurrent();
    DatabaseInfo replaced = RestoreRules.findReplacedDatabase(cluster, staging);
    List<StateReader.Source> retainedShards = listRetainedShards(cluster, staging);
    List<StateReader.Source> replacedShards =
        replaced == null ? List.of() : StateReader.listShards(replaced);
    RegistryTransfer transfer = context.transfer();
    return transfer
        .copyRegistry(retainedShards, StateScan.Scope.REGISTRY_AND_HIDDEN, staging)
        .thenCompose(_ -> new DeviceTransfer(context).copyDevices(retainedShards, staging))
        .thenCompose(_ -> transfer.copyRegistry(replacedShards, StateScan.Scope.REGISTRY, staging))
        .thenApply(
            rules ->
                new Event.Advanced(
                    state
                        .withRuleDigest(rules.getRuleDigest())
                        .withPhase(RestorePhase.RECEIVING_REGISTRY)));
  }

  private static List<StateReader.Source> listRetainedShards(
      ClusterMetadata cluster, DatabaseInfo staging) {
    return DeletionRules.listRetained(cluster, staging.hashKey()).stream()
        .flatMap(retained -> StateReader.listShards(retained).stream())
        .toList();
  }

  private CompletableFuture<Event> startReshard(DatabaseInfo staging, Staging state) {
    reshardCopy = new ReshardCopy(context, staging);
    return reshardCopy
        .copyDatabase()
        .thenApply(_ -> new Event.Advanced(state.withPhase(RestorePhase.FINISHING_RESHARD)));
  }

  /** A new owner would copy everything again while edits are refused. */
  private CompletableFuture<Event> finishReshard(Staging state) {
    if (reshardCopy == null) {
      throw DatabaseException.createConflict(
          "A node failed during the last step. Repeat the command.");
    }
    return reshardCopy.copyLastChanges().thenApply(_ -> closeReplacedDatabase(state));
  }

  private CompletableFuture<Event> completeDatabase(DatabaseInfo staging, Staging state) {
    DatabaseInfo replaced = RestoreRules.findReplacedDatabase(metadata.getCurrent(), staging);
    return (replaced == null
            ? completedFuture(true)
            : context
                .transfer()
                .copyFinalRegistry(replaced, staging, state.ruleDigest(), state.dropsUnresolved()))
        .thenCompose(
            isComplete -> {
              if (!isComplete) {
                throw DatabaseException.createConflict(
                    "A purge during the restore made a revision of the backup ambiguous. Repeat the restore to list its document.");
              }
              return StepRetries.callWithRetries(context.loop(), () -> applyFinalRegistry(state));
            })
        .thenCompose(
            _ ->
                replaced == null
                    ? completedFuture(null)
                    : new HeldDocumentTransfer(context, replaced, staging).copyDocuments())
        .thenCompose(
            _ ->
                StepRetries.callWithRetries(
                    context.loop(),
                    () -> limitRepositoryTimes(replaced, staging).thenApply(_ -> true)))
        .thenCompose(
            _ ->
                replaced == null
                    ? completedFuture(new Event.Completed())
                    : new DeviceTransfer(context)
                        .copyDevices(StateReader.listShards(replaced), staging)
                        .thenApply(_ -> closeReplacedDatabase(state)));
  }

  private CompletableFuture<?> limitRepositoryTimes(
      @Nullable DatabaseInfo replaced, DatabaseInfo staging) {
    if (replaced != null) {
      return new RepositoryTimeLimit(
              context, List.of(replaced), StateReader.listShards(replaced), replaced, staging)
          .limitTimes();
    }
    ClusterMetadata cluster = metadata.getCurrent();
    List<DatabaseInfo> registries = DeletionRules.listAllRetained(cluster, staging.hashKey());
    return !registries.isEmpty()
        ? new RepositoryTimeLimit(
                context, registries, listRetainedShards(cluster, staging), staging, staging)
            .limitTimes()
        : completedFuture(null);
  }

  private static Event closeReplacedDatabase(Staging state) {
    return new Event.Advanced(
        state.withPhase(
            state.phase().isReshard() ? RestorePhase.PUBLISHING_RESHARD : RestorePhase.PUBLISHING));
  }

  /** Removes the indexes of the design documents that were purged since their upload. */
  private CompletableFuture<List<UnresolvedDocument>> applyFinalRegistry(Staging state) {
    DatabaseInfo staging = metadata.getCurrent().getDatabase(databaseId);
    return Futures.awaitAll(
            staging.indexes().stream()
                .map(IndexDefinition::designDocumentId)
                .distinct()
                .map(designId -> context.indexes().synchronize(staging, designId))
                .toList())
        .thenCompose(
            _ -> context.openLegacySuppression(staging).createRestoreStates(state.backupNumber()))
        .thenCompose(states -> context.writer().storeStates(staging, states));
  }

  /**
   * The command completes once no node serves the replaced database. After status 503 it may be
   * applied, so only the latest state tells whether the restore has failed.
   */
  private CompletableFuture<Event> publishDatabase(long replacedId) {
    return StepRetries.callWithRetries(
            context.loop(),
            () ->
                (replacedId == 0
                        ? completedFuture(metadata.getCurrent())
                        : metadata.submit(new MetadataCommand.TrackDatabase(replacedId)))
                    .thenCompose(
                        _ -> metadata.submit(new MetadataCommand.FinishRestore(databaseId))))
        .<Event>thenApply(_ -> new Event.Confirmed())
        .exceptionallyCompose(
            failure ->
                metadata
                    .readLatest()
                    .thenApply(cluster -> cluster.getDatabase(databaseId).getState())
                    .thenApply(
                        state ->
                            state instanceof Staging
                                ? createFailureEvent(failure)
                                : new Event.Advanced(state)));
  }

  /**
   * A failed restore ends its freeze, so no lasting fault keeps the replaced database read-only.
   */
  private static CompletableFuture<Event> convertFailure(
      Supplier<CompletableFuture<Event>> effect) {
    return completedFuture(effect)
        .thenCompose(Supplier::get)
        .exceptionally(RestoreJob::createFailureEvent);
  }

  /** The message of an unexpected exception could quote a document. */
  private static Event createFailureEvent(Throwable failure) {
    Throwable cause = DatabaseException.unwrap(failure);
    return new Event.Advanced(
        new DatabaseState.RestoreFailed(
            cause instanceof DatabaseException error
                ? error.getReason()
                : cause.getClass().getName()));
  }
}
