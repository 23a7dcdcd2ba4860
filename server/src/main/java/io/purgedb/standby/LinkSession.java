package io.purgedb.standby;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.purgedb.backup.BackupContext;
import io.purgedb.cluster.ClusterMetadata;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.LinkRules;
import io.purgedb.cluster.MetadataCommand;
import io.purgedb.cluster.lifecycle.DatabaseState;
import io.purgedb.model.Chunks;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.HiddenIds;
import io.purgedb.model.RegistryRecords;
import io.purgedb.model.RuleId;
import io.purgedb.model.Timelines;
import io.purgedb.runtime.Futures;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/** The calls that a database makes to its peer while its state is {@code database}. */
record LinkSession(BackupContext context, PeerCluster peer, DatabaseInfo database) {
  /** The documents of one page whose chunks are in flight. */
  private static final int MAX_CONCURRENT_UPLOAD_COUNT = 4;

  DatabaseState.Linked getLink() {
    return (DatabaseState.Linked) database.getState();
  }

  boolean isCurrent() {
    return context
        .metadata()
        .getCurrent()
        .findDatabase(database.id())
        .filter(current -> current.lifecycle().equals(database.lifecycle()))
        .isPresent();
  }

  /** Fails with status 409 once the state has changed, which ends the work of a former job. */
  <Q, R> CompletableFuture<R> callPeer(PeerMethod<Q, R> method, Q request) {
    return isCurrent()
        ? PeerProtocol.callPeer(peer, getLink(), method, request)
        : failedFuture(DatabaseException.createConflict("The phase of the database has changed."));
  }

  PeerProtocol.Settings getSettings() {
    ClusterMetadata cluster = context.metadata().getCurrent();
    return PeerProtocol.Settings.selectFrom(cluster, cluster.getDatabase(database.id()));
  }

  /**
   * Fails with status 503 if the state has changed. Returns the database in the state {@code next},
   * which is a new one if it replaces a former primary.
   */
  CompletableFuture<DatabaseInfo> changeState(
      DatabaseState next, @Nullable MetadataCommand setting) {
    return context
        .metadata()
        .submit(new MetadataCommand.ChangeLink(database, next, setting))
        .thenApply(
            cluster ->
                cluster
                    .findDatabase(database.id())
                    .or(
                        () ->
                            Optional.ofNullable(
                                LinkRules.findStandby(cluster, database.getPublicName())))
                    .orElseThrow(DatabaseException::createDatabaseNotFound));
  }

  StandbyRecords openRecords(long term) {
    return new StandbyRecords(context.writer(), database, getLink().linkId(), term);
  }

  Document importState(Document state) {
    return importStates(List.of(state)).getFirst();
  }

  List<Document> importStates(List<Document> states) {
    long timeline = computeTimeline();
    return states.stream().map(state -> Timelines.importState(state, timeline)).toList();
  }

  Document exportState(Document state) {
    return Timelines.exportState(state, computeTimeline());
  }

  private long computeTimeline() {
    return database.computeTimeline(context.metadata().getCurrent().clusterId());
  }

  /**
   * Passes {@code states} to {@code sender}. One with chunks goes by itself, directly after them,
   * because the peer erases the chunks that no leaf uses.
   *
   * @param chunkFinder asks the peer which chunks of a state it needs
   */
  CompletableFuture<Void> sendWithChunks(
      List<Document> states,
      Function<Document, CompletableFuture<PeerProtocol.MissingChunks>> chunkFinder,
      Function<List<Document>, CompletableFuture<?>> sender) {
    List<Document> owners = new ArrayList<>();
    List<Document> others = new ArrayList<>();
    states.forEach(state -> (Chunks.collectIds(state).isEmpty() ? others : owners).add(state));
    return (others.isEmpty() ? completedFuture(null) : sender.apply(others))
        .thenCompose(
            _ ->
                Futures.runInSequence(
                    owners.stream()
                        .gather(Gatherers.windowFixed(MAX_CONCURRENT_UPLOAD_COUNT))
                        .toList(),
                    group ->
                        Futures.awaitAll(
                            group.stream()
                                .map(
                                    owner ->
                                        chunkFinder
                                            .apply(owner)
                                            .thenCompose(missing -> sendChunks(owner, missing))
                                            .thenCompose(_ -> sender.apply(List.of(owner))))
                                .toList())));
  }

  private CompletableFuture<Void> sendChunks(Document owner, PeerProtocol.MissingChunks missing) {
    return Futures.runInSequence(
        LongArrayList.wrap(missing.chunkIds()),
        chunkId ->
            context
                .readChunk(database, owner, chunkId)
                .thenCompose(
                    bytes ->
                        callPeer(
                            PeerProtocol.STORE_CHUNK,
                            new PeerProtocol.Chunk(owner.key(), missing.removalDigest(), bytes))));
  }

  /** Returns the receipt of {@code orderId} in the form for the peer. */
  CompletableFuture<Document> readReceipt(RuleId orderId) {
    return context
        .writer()
        .readState(
            database,
            database.computeKey(HiddenIds.createId(RegistryRecords.RECEIPT_PREFIX + orderId)))
        .thenApply(this::exportState);
  }
}
