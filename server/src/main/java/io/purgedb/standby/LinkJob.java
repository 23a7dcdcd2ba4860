package io.purgedb.standby;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.purgedb.backup.BackupContext;
import io.purgedb.backup.StateReader;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.MetadataCommand;
import io.purgedb.cluster.lifecycle.DatabaseState.Linked;
import io.purgedb.cluster.lifecycle.LinkPhase;
import io.purgedb.coordinator.job.Job;
import io.purgedb.coordinator.job.JobStore;
import io.purgedb.erasure.SavedOrder;
import io.purgedb.model.DatabaseException;
import io.purgedb.replication.quorum.RestoreProtocol;
import io.purgedb.rule.Rule;
import io.purgedb.rule.RuleCodec;
import io.purgedb.rule.RuleSelector;
import io.purgedb.runtime.scheduler.WorkClass;
import io.purgedb.shard.StateScan;
import io.purgedb.transfer.RuleBatch;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Does the work of one {@link LinkPhase}, and stores the next. The version of the state is the
 * fencing token, and the peer refuses the messages of an earlier term.
 */
final class LinkJob implements Job<Linked, LinkPhase, Linked>, JobStore<Linked> {
  private static final Logger LOGGER = LoggerFactory.getLogger(LinkJob.class);
  private static final long PASS_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** A planned promotion refuses edits for at most this long. */
  static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(20);

  private final LinkSession session;
  private final BackupContext context;
  private final Linked link;
  private final long stateVersion;
  private final LagRecorder lag;
  private final CompletableFuture<Linked> nextState = new CompletableFuture<>();
  private volatile String lastError = "";

  LinkJob(LinkSession session) {
    this.session = session;
    context = session.context();
    link = session.getLink();
    stateVersion = session.database().lifecycle().stateVersion();
    lag = new LagRecorder(session);
  }

  static boolean hasWork(LinkPhase phase) {
    return phase != LinkPhase.STANDBY && phase != LinkPhase.UNRESOLVED;
  }

  @Override
  public Step<Linked, LinkPhase> step(Linked state, @Nullable Linked next) {
    return next == null ? new Step<>(state, state.phase()) : new Step<>(next, null);
  }

  @Override
  public CompletableFuture<Ownership<Linked>> acquireOwnership() {
    return completedFuture(new Ownership<>(link, stateVersion));
  }

  @Override
  public CompletableFuture<?> saveState(Linked state, long fencingToken) {
    if (!session.isCurrent()) {
      return completedFuture(null);
    }
    return session
        .changeState(state, null)
        .thenRun(
            () ->
                LOGGER.info(
                    "Database {} is in the phase {}", session.database().id(), state.phase()));
  }

  @Override
  public CompletableFuture<Linked> runEffect(LinkPhase phase, long fencingToken) {
    if (phase == LinkPhase.DRAINING) {
      context
          .loop()
          .schedule(
              DRAIN_TIMEOUT.toNanos(), () -> nextState.complete(link.withPhase(LinkPhase.PRIMARY)));
    }
    startAttempt();
    return nextState;
  }

  /** Repeats until an attempt returns another state, or the stored state has changed. */
  private void startAttempt() {
    if (nextState.isDone() || !session.isCurrent()) {
      nextState.complete(link);
      return;
    }
    completedFuture(session.database())
        .thenCompose(this::runPhase)
        .whenCompleteAsync(
            (next, failure) -> {
              if (failure != null) {
                handleFailure(DatabaseException.unwrap(failure));
              } else if (next.equals(link)) {
                lastError = "";
              } else {
                nextState.complete(next);
              }
              if (link.phase().acceptsEdits() && !nextState.isDone()) {
                lag.storeOrigin(failure != null);
              }
              context
                  .loop()
                  .schedule(
                      WorkClass.BULK,
                      failure == null ? PASS_DELAY_NANOS : RETRY_DELAY_NANOS,
                      this::startAttempt);
            },
            context.loop());
  }

  private void handleFailure(Throwable cause) {
    // The message of an unexpected exception could quote a document.
    String reason = cause.getClass().getName();
    if (cause instanceof DatabaseException error) {
      reason = error.getReason();
      if (link.phase().hasStandby() && error.getError().equals(PeerProtocol.PROMOTED_ERROR)) {
        nextState.complete(link.withPhase(LinkPhase.HANDING_OVER));
      }
    }
    if (!reason.equals(lastError)) {
      lastError = reason;
      LOGGER.warn(
          "Database {} waits in the phase {}: {}", session.database().id(), link.phase(), reason);
    }
  }

  private CompletableFuture<Linked> runPhase(DatabaseInfo database) {
    return switch (link.phase()) {
      case PRIMARY ->
          StreamPass.runPass(session)
              .thenAcceptAsync(lag::recordPass, context.loop())
              .thenApply(_ -> link);
      case DRAINING -> drainChanges(database).thenApply(_ -> link.withNextTerm(LinkPhase.DEMOTED));
      case DEMOTED -> activatePeer().thenApply(_ -> link.withPhase(LinkPhase.STANDBY));
      case PROMOTING ->
          new PromotionPreparer(session)
              .preparePromotion()
              .thenApply(_ -> link.withPhase(LinkPhase.RESUMING_ORDERS));
      case RESUMING_ORDERS ->
          context
              .resumeOrders(database)
              .thenApply(_ -> link.withPhase(LinkPhase.AWAITING_HANDOVER));
      case AWAITING_HANDOVER ->
          session
              .callPeer(PeerProtocol.ANNOUNCE_PROMOTION, link.term())
              .thenApply(isStandby -> isStandby ? link.withPhase(LinkPhase.PRIMARY) : link);
      case HANDING_OVER ->
          Handover.runHandover(session, Resolution.NONE)
              .thenApply(
                  causesById ->
                      causesById.isEmpty()
                          ? link.withNextTerm(LinkPhase.DEMOTED)
                          : link.withPhase(LinkPhase.UNRESOLVED))
              .exceptionallyCompose(
                  failure ->
                      PeerProtocol.hasError(failure, PeerProtocol.STANDBY_ERROR)
                          ? promotePeer().thenApply(_ -> link)
                          : failedFuture(failure));
      case STANDBY, UNRESOLVED ->
          throw new IllegalStateException("the phase " + link.phase() + " has no job");
    };
  }

  /** An unsaved change that stayed behind would make this database differ from the new primary. */
  private CompletableFuture<?> drainChanges(DatabaseInfo database) {
    return context
        .freezes()
        .freezeMembers(stateVersion)
        .thenCompose(_ -> context.reader().saveChangesOfAllCopies(database))
        .thenCompose(_ -> context.erasures().getLinkedOrders().storeLossFailures(database))
        .thenCompose(_ -> StreamPass.runPass(session));
  }

  /** The second pass completes the orders that the first has found. */
  private CompletableFuture<?> promotePeer() {
    return StreamPass.runPass(session)
        .thenCompose(_ -> StreamPass.runPass(session))
        .thenCompose(_ -> awaitLeaseExpiry())
        .thenCompose(_ -> session.callPeer(PeerProtocol.PROMOTE, true));
  }

  /** A drained database can thus be promoted again, even if its peer never answers. */
  private CompletableFuture<?> storeDrainedCheckpoint() {
    StandbyRecords records = session.openRecords(link.term());
    return records
        .readCheckpoint()
        .thenComposeAsync(
            stored ->
                stored.hasFirstCopy() || isReplacement()
                    ? completedFuture(null)
                    : records.storeCheckpoint(
                        Checkpoint.createDrained(
                            context.loop().getEpochMillis(), session.database())),
            context.loop());
  }

  /** Returns whether the database is the empty one that a rejoin has created in this term. */
  private boolean isReplacement() {
    return session.database().lifecycle().instanceId().equals(link.linkId() + "/" + link.term());
  }

  private CompletableFuture<?> activatePeer() {
    return prepareOwnOrders()
        .thenCompose(_ -> storeDrainedCheckpoint())
        .thenCompose(_ -> session.callPeer(PeerProtocol.PREPARE_ACTIVATION, session.getSettings()))
        .thenCompose(
            checkpoint ->
                session.openRecords(link.term()).storeCheckpoint(checkpoint.supersedeDrained()))
        .thenCompose(_ -> awaitLeaseExpiry())
        .thenCompose(_ -> session.callPeer(PeerProtocol.ACTIVATE, true));
  }

  /** Gives the orders of a demoted database the state in which the stream would have left them. */
  private CompletableFuture<?> prepareOwnOrders() {
    DatabaseInfo database = session.database();
    List<StateReader.Source> shards = StateReader.listShards(database);
    return CompletableFuture.allOf(
        context
            .reader()
            .scanSources(
                shards,
                StateScan.Scope.ERASURE_RECORDS,
                (_, records) ->
                    session
                        .openRecords(link.term())
                        .markReceived(SavedOrder.selectFrom(records))
                        .thenApply(_ -> true)),
        context
            .reader()
            .scanSources(
                shards,
                StateScan.Scope.RULES,
                (shardIndex, records) -> {
                  List<Rule> rules =
                      records.stream()
                          .map(RuleCodec::decodeRecord)
                          .filter(rule -> rule.selector() instanceof RuleSelector.Plain)
                          .map(RuleBatch::erasePlainSelector)
                          .toList();
                  return rules.isEmpty()
                      ? completedFuture(true)
                      : context
                          .writer()
                          .storeShardRules(
                              database,
                              new RuleBatch(shardIndex, rules),
                              RestoreProtocol.Mode.STREAM)
                          .thenApply(_ -> true);
                }));
  }

  /** A node that has missed the demotion serves reads until its lease expires. */
  private CompletableFuture<?> awaitLeaseExpiry() {
    return context.metadata().submit(new MetadataCommand.RevokeLeases(session.database().id()));
  }
}
