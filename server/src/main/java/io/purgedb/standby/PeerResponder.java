package io.purgedb.standby;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.purgedb.backup.BackupContext;
import io.purgedb.cluster.ClusterMetadata;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.LinkRules;
import io.purgedb.cluster.MetadataCommand;
import io.purgedb.cluster.MetadataService;
import io.purgedb.cluster.RestoreRules;
import io.purgedb.cluster.lifecycle.DatabaseState.Linked;
import io.purgedb.cluster.lifecycle.LinkPhase;
import io.purgedb.cluster.raft.Codecs;
import io.purgedb.erasure.LinkedOrders;
import io.purgedb.model.DatabaseException;
import io.purgedb.replication.quorum.RestoreProtocol;
import io.purgedb.shard.ShardQuery;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import tools.jackson.core.JacksonException;

/** Answers the {@link PeerProtocol} on one node. */
public final class PeerResponder {
  /**
   * Decides whether a database in the state {@code link} answers a sender in the term {@code term}.
   */
  @FunctionalInterface
  private interface Guard {
    boolean acceptsTerm(Linked link, long term);
  }

  private static final Guard STREAM =
      (link, term) -> link.term() == term && link.phase().acceptsStream();
  private static final Guard HANDOVER =
      (link, term) -> link.term() == term + 1 && link.phase().acceptsHandover();
  private static final Guard STREAM_OR_HANDOVER =
      (link, term) -> STREAM.acceptsTerm(link, term) || HANDOVER.acceptsTerm(link, term);
  private static final Guard PRIMARY =
      (link, term) -> link.term() == term && link.phase().hasStandby();
  private static final Guard ACTIVATION =
      (link, term) ->
          STREAM.acceptsTerm(link, term - 1)
              || PRIMARY.acceptsTerm(link, term)
              || (link.term() == term && link.phase() == LinkPhase.AWAITING_HANDOVER);

  private static final Guard FENCE =
      (link, term) ->
          link.term() == term && (link.phase().hasStandby() || link.phase().isFormerPrimary());
  private static final Guard ANNOUNCEMENT =
      (link, term) ->
          link.term() < term || (link.term() == term && link.phase() == LinkPhase.STANDBY);

  private final BackupContext context;
  private final MetadataService metadata;
  private final LinkJobs jobs;
  private final Map<Integer, BiFunction<PeerProtocol.Header, ByteBuf, CompletableFuture<byte[]>>>
      handlersByMethodId = new HashMap<>();

  PeerResponder(BackupContext context, LinkJobs jobs) {
    this.context = context;
    this.jobs = jobs;
    metadata = context.metadata();
    addMethod(PeerProtocol.CREATE, this::createStandby);
    addMethod(PeerProtocol.DROP, (header, _) -> dropStandby(header));
    addMethod(
        PeerProtocol.HAS_UNERASED_DISKS,
        (_, _) -> context.erasures().getLinkedOrders().hasUnerasedDisks());
    addMethod(
        PeerProtocol.READ_CLUSTER_ID,
        (_, _) -> metadata.readLatest().thenApply(ClusterMetadata::clusterId));
    addStreamMethods();
    addQuery(PeerProtocol.PREPARE_ACTIVATION, ACTIVATION, this::prepareActivation);
    addCommand(PeerProtocol.ACTIVATE, ACTIVATION, (session, _) -> activateDatabase(session));
    addCommand(PeerProtocol.DEMOTE, PRIMARY, (session, _) -> demoteDatabase(session));
    addCommand(PeerProtocol.FENCE, FENCE, (session, _) -> fenceDatabase(session));
    addCommand(
        PeerProtocol.PROMOTE,
        STREAM,
        (session, _) ->
            jobs.startPhase(
                session.database(), session.getLink().withNextTerm(LinkPhase.PROMOTING)));
    addQuery(PeerProtocol.ANNOUNCE_PROMOTION, ANNOUNCEMENT, this::followPromotion);
    addHandoverMethods();
  }

  /** Throws status 400 if {@code message} is malformed. */
  public CompletableFuture<byte[]> answerMessage(byte[] message) {
    try {
      ByteBuf buffer = Unpooled.wrappedBuffer(message);
      PeerProtocol.Header header = PeerProtocol.HEADER.reader().apply(buffer);
      var handler = handlersByMethodId.get(header.methodId());
      if (handler == null) {
        throw DatabaseException.createBadRequest(
            "The method " + header.methodId() + " is unknown.");
      }
      return handler.apply(header, buffer);
    } catch (IndexOutOfBoundsException | IllegalArgumentException | JacksonException malformed) {
      throw DatabaseException.createBadRequest("The binary body is malformed.");
    }
  }

  private void addStreamMethods() {
    StandbyAuditor auditor = new StandbyAuditor(context);
    addQuery(
        PeerProtocol.BEGIN_PASS,
        STREAM,
        (session, settings) ->
            new StreamReceiver(session)
                .applySettings(settings)
                .thenCompose(_ -> openStreamRecords(session).readCheckpoint()));
    addCommand(
        PeerProtocol.STORE_STATES,
        STREAM,
        (session, states) -> new StreamReceiver(session).storeStates(states));
    addCommand(
        PeerProtocol.STORE_RULES,
        STREAM,
        (session, batch) ->
            context
                .writer()
                .storeShardRules(session.database(), batch, RestoreProtocol.Mode.STREAM));
    addCommand(
        PeerProtocol.STORE_CHECKPOINT,
        STREAM,
        (session, checkpoint) -> openStreamRecords(session).storeCheckpoint(checkpoint));
    addQuery(
        PeerProtocol.AUDIT_ORDERS,
        STREAM,
        (session, orders) -> auditor.auditOrders(openStreamRecords(session), orders.orders()));
    addCommand(
        PeerProtocol.MARK_RECEIVED,
        STREAM,
        (session, orders) -> openStreamRecords(session).markReceived(orders.orders()));

    addQuery(
        PeerProtocol.READ_CHECKPOINT,
        STREAM,
        (session, _) -> openStreamRecords(session).readCheckpoint());
    addQuery(
        PeerProtocol.FIND_MISSING_CHUNKS,
        STREAM,
        (session, owner) -> new StreamReceiver(session).findMissingChunks(owner));
    addCommand(
        PeerProtocol.STORE_CHUNK,
        STREAM_OR_HANDOVER,
        (session, chunk) -> new StreamReceiver(session).storeChunk(chunk));
  }

  private void addHandoverMethods() {
    LinkedOrders orders = context.erasures().getLinkedOrders();
    addQuery(HandoverProtocol.BEGIN, HANDOVER, this::beginHandover);
    addQuery(
        HandoverProtocol.STORE_PHASES,
        HANDOVER,
        (session, batch) -> new HandoverReceiver(session).storePhases(batch));
    addQuery(
        HandoverProtocol.FIND_MISSING_CHUNKS,
        HANDOVER,
        (session, batch) -> new HandoverReceiver(session).findMissingChunks(batch));
    addQuery(
        HandoverProtocol.MERGE_STATES,
        HANDOVER,
        (session, batch) -> new HandoverReceiver(session).mergeStates(batch));
    addQuery(
        HandoverProtocol.FIND_MATCHES,
        HANDOVER,
        (session, batch) ->
            orders.findMatches(session.database(), batch.shardIndex(), batch.rules()));
    addQuery(
        HandoverProtocol.REPEAT_RULE,
        HANDOVER,
        (session, request) ->
            orders.repeatRule(
                session.database(), request.shardIndex(), request.rule(), request.receipt()));
    addCommand(
        HandoverProtocol.REOPEN_ORDER,
        HANDOVER,
        (session, orderId) ->
            orders.reopenOrder(
                session.database(),
                orderId,
                key -> context.writer().readState(session.database(), key)));
    addCommand(
        HandoverProtocol.MERGE_RECEIPTS,
        HANDOVER,
        (session, receipts) -> orders.mergeReceipts(session.database(), receipts));
    addCommand(
        HandoverProtocol.ADD_RECEIPTS,
        HANDOVER,
        (session, receipts) -> orders.addReceipts(session.database(), receipts));
  }

  private CompletableFuture<HandoverProtocol.Start> beginHandover(
      LinkSession session, HandoverProtocol.Opening opening) {
    return openStreamRecords(session)
        .readCheckpoint()
        .thenCompose(checkpoint -> SettingsMerge.mergeSettings(session, opening, checkpoint));
  }

  private CompletableFuture<?> fenceDatabase(LinkSession session) {
    Linked link = session.getLink();
    return link.phase().isFormerPrimary()
        ? completedFuture(null)
        : jobs.startPhase(session.database(), link.withPhase(LinkPhase.HANDING_OVER));
  }

  /** A standby of an earlier term has never served, so it has nothing to hand over. */
  private CompletableFuture<Boolean> followPromotion(LinkSession session, long term) {
    Linked link = session.getLink();
    if (!link.phase().acceptsStream()) {
      return fenceDatabase(session).thenApply(_ -> false);
    }
    return link.term() == term
        ? completedFuture(true)
        : jobs.startPhase(session.database(), link.withTerm(term, LinkPhase.STANDBY))
            .thenApply(_ -> true);
  }

  /** Returns the records of the last term in which the database was a standby. */
  private static StandbyRecords openStreamRecords(LinkSession session) {
    Linked link = session.getLink();
    return session.openRecords(link.phase().acceptsStream() ? link.term() : link.term() - 1);
  }

  private CompletableFuture<Boolean> createStandby(
      PeerProtocol.Header header, PeerProtocol.Creation creation) {
    return metadata
        .readLatest()
        .thenCompose(cluster -> dropUnusedStandby(cluster, header, creation).thenApply(_ -> true))
        .thenCompose(
            _ ->
                metadata.submit(
                    new MetadataCommand.CreateStandby(
                        header.linkId(),
                        creation.name(),
                        creation.shardCount(),
                        creation.hashKey())))
        .thenApply(_ -> true);
  }

  /** A primary that failed after an earlier creation has left a standby under another link id. */
  private CompletableFuture<?> dropUnusedStandby(
      ClusterMetadata cluster, PeerProtocol.Header header, PeerProtocol.Creation creation) {
    DatabaseInfo standby = LinkRules.findStandby(cluster, creation.name());
    if (standby == null
        || !(standby.getState() instanceof Linked link)
        || link.linkId().equals(header.linkId())
        || link.term() != 0
        || link.phase() != LinkPhase.STANDBY
        || !Arrays.equals(standby.hashKey(), creation.hashKey())) {
      return completedFuture(null);
    }
    return openStreamRecords(jobs.openSession(standby))
        .readCheckpoint()
        .thenCompose(
            checkpoint ->
                checkpoint.passCount() == 0 && checkpoint.finishedShardCount() == 0
                    ? RestoreRules.dropDatabase(metadata, standby)
                    : completedFuture(cluster));
  }

  private CompletableFuture<Boolean> dropStandby(PeerProtocol.Header header) {
    return metadata
        .readLatest()
        .thenCompose(
            cluster ->
                findDatabase(cluster, header).isEmpty()
                    ? completedFuture(cluster)
                    : RestoreRules.dropDatabase(metadata, getDatabase(cluster, header, STREAM)))
        .thenApply(
            cluster -> {
              if (!RestoreRules.listDroppedDatabases(cluster).isEmpty()) {
                throw DatabaseException.createUnavailable(
                    "The nodes of the standby are still erasing its files.");
              }
              return true;
            });
  }

  /** The demoted database has all that precedes the heads only if this one has not served yet. */
  private CompletableFuture<Checkpoint> prepareActivation(
      LinkSession session, PeerProtocol.Settings settings) {
    Linked link = session.getLink();
    if (!link.phase().acceptsStream()) {
      return completedFuture(Checkpoint.createInitial(session.database()));
    }
    PeerProtocol.Header unchanged = new PeerProtocol.Header(0, link.linkId(), link.term());
    return new StreamReceiver(session)
        .applySettings(settings)
        .thenCompose(_ -> context.reader().readHeads(session.database(), ShardQuery.ANY_COPY))
        .thenCompose(
            heads ->
                metadata
                    .readLatest()
                    .thenApply(cluster -> getDatabase(cluster, unchanged, STREAM))
                    .thenApplyAsync(
                        _ -> Checkpoint.createComplete(context.loop().getEpochMillis(), heads),
                        context.loop()));
  }

  private CompletableFuture<?> activateDatabase(LinkSession session) {
    Linked link = session.getLink();
    if (link.phase().acceptsStream()) {
      return jobs.startPhase(session.database(), link.withNextTerm(LinkPhase.PRIMARY));
    }
    return link.phase().hasStandby()
        ? completedFuture(null)
        : jobs.startPhase(session.database(), link.withPhase(LinkPhase.PRIMARY));
  }

  private CompletableFuture<?> demoteDatabase(LinkSession session) {
    DatabaseInfo database = session.database();
    return context
        .freezes()
        .checkMembers()
        .thenCompose(_ -> metadata.readLatest())
        .thenCompose(_ -> context.erasures().getLinkedOrders().storeLossFailures(database))
        .thenCompose(_ -> jobs.runPhase(database, session.getLink().withPhase(LinkPhase.DRAINING)))
        .thenRun(
            () -> {
              if (LinkRules.hasPhase(
                  metadata.getCurrent().getDatabase(database.id()), LinkPhase.PRIMARY::equals)) {
                throw DatabaseException.createConflict(
                    "The primary could not send its last changes in time, and accepts writes again. Its log has the cause.");
              }
            });
  }

  private <Q> void addCommand(
      PeerMethod<Q, Boolean> method,
      Guard guard,
      BiFunction<LinkSession, Q, CompletableFuture<?>> handler) {
    addQuery(
        method, guard, (session, request) -> handler.apply(session, request).thenApply(_ -> true));
  }

  /** The copies and the metadata check the phase again, so an outdated cache has no effect. */
  private <Q, R> void addQuery(
      PeerMethod<Q, R> method,
      Guard guard,
      BiFunction<LinkSession, Q, CompletableFuture<R>> handler) {
    addMethod(
        method,
        (header, request) ->
            completedFuture(metadata.getCurrent())
                .thenApply(cluster -> getDatabase(cluster, header, guard))
                .exceptionallyCompose(
                    _ ->
                        metadata
                            .readLatest()
                            .thenApply(cluster -> getDatabase(cluster, header, guard)))
                .thenCompose(database -> handler.apply(jobs.openSession(database), request)));
  }

  private <Q, R> void addMethod(
      PeerMethod<Q, R> method, BiFunction<PeerProtocol.Header, Q, CompletableFuture<R>> handler) {
    handlersByMethodId.put(
        method.id(),
        (header, buffer) ->
            handler
                .apply(header, method.requestCodec().reader().apply(buffer))
                .thenApply(response -> Codecs.encode(method.responseCodec().writer(), response)));
  }

  private static Optional<DatabaseInfo> findDatabase(
      ClusterMetadata cluster, PeerProtocol.Header header) {
    return LinkRules.listLinkedDatabases(cluster).stream()
        .filter(database -> ((Linked) database.getState()).linkId().equals(header.linkId()))
        .findFirst();
  }

  private static DatabaseInfo getDatabase(
      ClusterMetadata cluster, PeerProtocol.Header header, Guard guard) {
    DatabaseInfo database =
        findDatabase(cluster, header)
            .orElseThrow(() -> DatabaseException.createConflict(PeerProtocol.UNKNOWN_LINK_REASON));
    Linked link = (Linked) database.getState();
    if (guard.acceptsTerm(link, header.term())) {
      return database;
    }
    if (link.term() > header.term()
        && (link.phase() == LinkPhase.PROMOTING || link.phase().acceptsHandover())) {
      throw new DatabaseException(
          409, PeerProtocol.PROMOTED_ERROR, "The standby was promoted by force. ");
    }
    String reason = "The peer is in the phase %s of term %d.".formatted(link.phase(), link.term());
    throw STREAM.acceptsTerm(link, header.term())
        ? new DatabaseException(503, PeerProtocol.STANDBY_ERROR, reason)
        : DatabaseException.createUnavailable(reason);
  }
}
