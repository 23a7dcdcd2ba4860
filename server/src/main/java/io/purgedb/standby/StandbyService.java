package io.purgedb.standby;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.purgedb.admin.AdminJson;
import io.purgedb.backup.BackupContext;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.LinkRules;
import io.purgedb.cluster.MetadataCommand;
import io.purgedb.cluster.MetadataService;
import io.purgedb.cluster.RestoreRules;
import io.purgedb.cluster.lifecycle.DatabaseState;
import io.purgedb.cluster.lifecycle.DatabaseState.Linked;
import io.purgedb.cluster.lifecycle.LinkPhase;
import io.purgedb.coordinator.job.JobRunner;
import io.purgedb.model.DatabaseException;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The operator's requests about standbys. Each may be repeated after status 503. */
public final class StandbyService {
  private static final long POLL_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final int MAX_POLL_COUNT = 200;

  private final BackupContext context;
  private final MetadataService metadata;
  private final PeerCluster peer;
  private final LinkJobs jobs;
  private final PeerResponder responder;
  private final LagMonitor monitor;

  /** Starts the jobs that the node {@code nodeId} owns, and makes its orders wait for standbys. */
  public StandbyService(BackupContext context, PeerCluster peer, JobRunner runner, int nodeId) {
    this.context = context;
    this.peer = peer;
    metadata = context.metadata();
    jobs = new LinkJobs(context, peer, runner, nodeId);
    responder = new PeerResponder(context, jobs);
    monitor = new LagMonitor(context, jobs);
    context
        .erasures()
        .getLinkedOrders()
        .setStandbyAudit(
            (link, orders) ->
                PeerProtocol.callPeer(
                        peer, link, PeerProtocol.AUDIT_ORDERS, new PeerProtocol.SavedOrders(orders))
                    .thenApply(PeerProtocol.ErasedOrders::orders));
  }

  public PeerResponder getResponder() {
    return responder;
  }

  public CompletableFuture<List<LinkStatus>> listStatuses() {
    return monitor.listStatuses();
  }

  /** Creates a standby of the database {@code name} in the peer cluster, and starts to fill it. */
  public CompletableFuture<?> addStandby(String name) {
    return readDatabase(name).thenCompose(this::addStandby);
  }

  private CompletableFuture<DatabaseInfo> addStandby(DatabaseInfo database) {
    if (!(database.getState() instanceof Linked)) {
      return createLink(database);
    }
    return getSession(database, LinkPhase::hasStandby, "")
        .callPeer(PeerProtocol.READ_CHECKPOINT, true)
        .thenApply(_ -> database)
        .exceptionallyCompose(
            failure ->
                PeerProtocol.hasReason(failure, PeerProtocol.UNKNOWN_LINK_REASON)
                    ? createLink(database)
                    : failedFuture(failure));
  }

  /** The standby of a former link may still exist, unless its own cluster denies that. */
  private CompletableFuture<DatabaseInfo> createLink(DatabaseInfo database) {
    LinkRules.checkLinkChangeable(metadata.getCurrent(), database);
    return readPeerClusterId()
        .thenCompose(
            peerId -> {
              boolean isDetached =
                  database.getState() instanceof Linked former
                      && !LinkIds.namesCluster(former.linkId(), peerId);
              Linked link =
                  createPrimary(
                      LinkIds.createId(database, metadata.getCurrent().clusterId(), peerId));
              return PeerProtocol.callPeer(
                      peer,
                      link,
                      PeerProtocol.CREATE,
                      new PeerProtocol.Creation(
                          database.name(), database.getShardCount(), database.hashKey()))
                  .thenCompose(
                      _ ->
                          isDetached
                              ? metadata.submit(createDetachment(database))
                              : completedFuture(metadata.getCurrent()))
                  .thenCompose(_ -> jobs.startPhase(database, link));
            });
  }

  private static Linked createPrimary(String linkId) {
    return new Linked(linkId, 0, LinkPhase.PRIMARY, Linked.NO_OWNER, 0);
  }

  private CompletableFuture<String> readPeerClusterId() {
    return PeerProtocol.callPeer(peer, createPrimary(""), PeerProtocol.READ_CLUSTER_ID, true);
  }

  /** On the primary: erases the standby, and ends the link. */
  public CompletableFuture<?> removeStandby(String name) {
    return readDatabase(name)
        .thenCompose(
            database -> {
              if (!(database.getState() instanceof Linked)) {
                return completedFuture(database);
              }
              LinkSession session =
                  getSession(
                      database,
                      LinkPhase.PRIMARY::equals,
                      " Run the command on the primary, or use --force.");
              return session
                  .callPeer(PeerProtocol.DROP, true)
                  .thenCompose(_ -> mayPeerRetainDocuments(session.getLink()))
                  .thenCompose(isDetached -> endLink(session, isDetached));
            });
  }

  /** Returns whether documents may remain although the peer has no standby. */
  private CompletableFuture<Boolean> mayPeerRetainDocuments(Linked link) {
    return readPeerClusterId()
        .thenCombine(
            PeerProtocol.callPeer(peer, link, PeerProtocol.HAS_UNERASED_DISKS, true),
            (peerId, hasDisks) ->
                hasDisks
                    || (LinkIds.namesClusters(link.linkId())
                        && !LinkIds.namesCluster(link.linkId(), peerId)));
  }

  private static CompletableFuture<DatabaseInfo> endLink(LinkSession session, boolean isDetached) {
    return session.changeState(
        new DatabaseState.Serving(), isDetached ? createDetachment(session.database()) : null);
  }

  /** Makes every later receipt say that a peer may hold its documents. */
  private static MetadataCommand createDetachment(DatabaseInfo database) {
    return new MetadataCommand.SetDatabaseProperty(
        database.id(), LinkRules.DETACHED_PEER_PROPERTY, "true");
  }

  /**
   * Ends the link without the peer. That erases a database that does not serve, which fails with
   * status 409 unless {@code isErasureConfirmed}.
   */
  public CompletableFuture<?> detachDatabase(String name, boolean isErasureConfirmed) {
    return readDatabase(name)
        .thenCompose(database -> detachDatabase(database, isErasureConfirmed).thenApply(_ -> true));
  }

  private CompletableFuture<?> detachDatabase(DatabaseInfo database, boolean isErasureConfirmed) {
    if (!(database.getState() instanceof Linked link)) {
      return completedFuture(null);
    }
    if (link.isServing()) {
      return endLink(jobs.openSession(database), true);
    }
    if (!isErasureConfirmed) {
      throw DatabaseException.createConflict(
          ("This cluster is not the primary of `%s`, so the removal erases the database here,"
                  + " including the documents under a legal hold. If the other cluster is lost,"
                  + " this is the last copy: use `purgedb standby promote --force` instead."
                  + " To erase it, add --confirm-erasure.")
              .formatted(database.getPublicName()));
    }
    return RestoreRules.dropDatabase(metadata, database);
  }

  /** On the standby: exchanges the roles without loss, and completes once this cluster serves. */
  public CompletableFuture<?> promoteStandby(String name) {
    return runPromotion(name, (session, _) -> session.callPeer(PeerProtocol.DEMOTE, true));
  }

  /**
   * On the standby: serves without the primary. Fails with status 409 unless the standby is
   * complete through {@code confirmedTime}. On a former primary: ends the link, and serves.
   */
  public CompletableFuture<?> forcePromotion(String name, @Nullable Instant confirmedTime) {
    return readDatabase(name)
        .thenCompose(
            database -> {
              if (LinkRules.hasPhase(database, LinkPhase::isFormerPrimary)) {
                return resumeServing(jobs.openSession(database), confirmedTime);
              }
              // An earlier attempt may have ended the link of a former primary.
              return !(database.getState() instanceof Linked)
                      && database.properties().containsKey(LinkRules.DETACHED_PEER_PROPERTY)
                  ? trackDatabase(database)
                  : forceStandbyPromotion(name, confirmedTime);
            });
  }

  private CompletableFuture<Void> trackDatabase(DatabaseInfo database) {
    return metadata.submit(new MetadataCommand.TrackDatabase(database.id())).thenRun(() -> {});
  }

  /**
   * Ends the link. A handover may have run in part, and its decisions, repetitions and merged
   * settings are valid only while this database does not change, so no further one may follow.
   */
  private CompletableFuture<Void> resumeServing(
      LinkSession session, @Nullable Instant confirmedTime) {
    String name = session.database().getPublicName();
    return session
        .callPeer(PeerProtocol.READ_CHECKPOINT, true)
        .handle(
            (_, failure) ->
                failure == null || PeerProtocol.hasError(failure, PeerProtocol.PROMOTED_ERROR))
        .thenCompose(
            hasSuccessor -> {
              if (hasSuccessor) {
                throw DatabaseException.createConflict(
                    "`%s` is a former primary whose successor answers. Finish the rejoin with `purgedb standby rejoin`."
                        .formatted(name));
              }
              if (!Instant.EPOCH.equals(confirmedTime)) {
                throw DatabaseException.createConflict(
                    ("`%s` is a former primary, and lacks every write, purge and erasure order of its"
                            + " successor. The link ends, so no rejoin will merge them. Keep all clients from the"
                            + " successor, and confirm with --confirm-time %s.")
                        .formatted(name, Instant.EPOCH));
              }
              return endLink(session, true);
            })
        .thenCompose(this::trackDatabase);
  }

  private CompletableFuture<Void> forceStandbyPromotion(
      String name, @Nullable Instant confirmedTime) {
    return runPromotion(
        name,
        (session, checkpoint) -> {
          Instant time = Instant.ofEpochMilli(checkpoint.completeThroughMillis());
          if (confirmedTime == null || confirmedTime.isAfter(time)) {
            throw DatabaseException.createConflict(
                ("The standby of `%s` may lack the writes and purges after %s. Keep all clients from"
                        + " the former primary, and confirm with --confirm-time %s.")
                    .formatted(name, time, time));
          }
          return fencePrimary(session)
              .thenCompose(_ -> readDatabase(name))
              .thenCompose(
                  database ->
                      database.getState() instanceof Linked link
                              && link.term() == session.getLink().term()
                              && link.phase().acceptsStream()
                          ? jobs.startPhase(database, link.withNextTerm(LinkPhase.PROMOTING))
                          : completedFuture(database));
        });
  }

  /** A primary that answers stops, sends its last changes, and then continues the promotion. */
  private CompletableFuture<Boolean> fencePrimary(LinkSession session) {
    long databaseId = session.database().id();
    return session
        .callPeer(PeerProtocol.FENCE, true)
        .exceptionally(_ -> false)
        .thenComposeAsync(
            isFenced ->
                pollUntil(
                    () ->
                        !isFenced
                            || !LinkRules.hasPhase(
                                metadata.getCurrent().getDatabase(databaseId),
                                LinkPhase::acceptsStream),
                    LinkJob.DRAIN_TIMEOUT.toNanos() / POLL_PERIOD_NANOS),
            context.loop());
  }

  /** On a former primary: repeats the handover, and returns the cause of each unresolved id. */
  public CompletableFuture<NavigableMap<String, String>> resolveHandover(
      String name, Resolution resolution) {
    return readDatabase(name)
        .thenCompose(
            database -> {
              if (LinkRules.hasPhase(database, LinkPhase::acceptsStream)) {
                return completedFuture(Collections.emptyNavigableMap());
              }
              LinkSession session =
                  getSession(
                      database,
                      LinkPhase::isFormerPrimary,
                      " Run the command on the former primary.");
              return Handover.runHandover(session, resolution)
                  .thenCompose(
                      causes ->
                          causes.isEmpty()
                              ? jobs.startPhase(
                                      database, session.getLink().withNextTerm(LinkPhase.DEMOTED))
                                  .thenApply(_ -> causes)
                              : completedFuture(causes));
            });
  }

  private CompletableFuture<Void> runPromotion(
      String name, BiFunction<LinkSession, Checkpoint, CompletableFuture<?>> start) {
    return readDatabase(name)
        .thenCompose(
            database -> {
              if (LinkRules.hasPhase(
                  database, phase -> phase.isServing() || phase == LinkPhase.PROMOTING)) {
                return completedFuture(true);
              }
              LinkSession session = getSession(database, LinkPhase::acceptsStream, "");
              return session
                  .openRecords(session.getLink().term())
                  .readCheckpoint()
                  .thenCompose(
                      checkpoint -> {
                        if (!checkpoint.hasFirstCopy()) {
                          throw DatabaseException.createConflict(
                              "The standby of `%s` has not finished its first copy."
                                  .formatted(name));
                        }
                        return start.apply(session, checkpoint).thenApply(_ -> true);
                      });
            })
        .thenComposeAsync(_ -> pollUntil(() -> acceptsEdits(name), MAX_POLL_COUNT), context.loop())
        .thenAccept(
            isPromoted -> {
              if (!isPromoted) {
                throw DatabaseException.createUnavailable("The promotion is still running.");
              }
            });
  }

  private boolean acceptsEdits(String name) {
    DatabaseInfo database = metadata.getCurrent().findServingDatabase(name);
    return database != null && LinkRules.hasPhase(database, LinkPhase::acceptsEdits);
  }

  /** Returns whether {@code condition} became true. Call it on the loop. */
  private CompletableFuture<Boolean> pollUntil(BooleanSupplier condition, long remainingPollCount) {
    boolean isTrue = condition.getAsBoolean();
    return isTrue || remainingPollCount == 0
        ? completedFuture(isTrue)
        : context
            .loop()
            .delay(POLL_PERIOD_NANOS)
            .thenCompose(_ -> pollUntil(condition, remainingPollCount - 1));
  }

  private CompletableFuture<DatabaseInfo> readDatabase(String name) {
    return metadata
        .readLatest()
        .thenApply(
            cluster ->
                Optional.ofNullable(cluster.findServingDatabase(name))
                    .or(() -> Optional.ofNullable(LinkRules.findStandby(cluster, name)))
                    .orElseThrow(DatabaseException::createDatabaseNotFound));
  }

  private LinkSession getSession(
      DatabaseInfo database, Predicate<LinkPhase> isExpected, String advice) {
    if (!(database.getState() instanceof Linked link)) {
      throw DatabaseException.createConflict(
          "The database `%s` has no standby and is none.".formatted(database.name()));
    }
    if (!isExpected.test(link.phase())) {
      throw DatabaseException.createConflict(
          "The database `%s` is in the phase `%s`.%s"
              .formatted(database.getPublicName(), AdminJson.formatConstant(link.phase()), advice));
    }
    return jobs.openSession(database);
  }
}
