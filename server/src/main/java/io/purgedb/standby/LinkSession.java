package io.purgedb.standby;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.purgedb.backup.BackupContext;
import io.purgedb.cluster.ClusterMetadata;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.LinkRules;
import io.purgedb.cluster.MetadataCommand;
import io.purgedb.cluster.lifecycle.DatabaseState;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.HiddenIds;
import io.purgedb.model.RegistryRecords;
import io.purgedb.model.RuleId;
import io.purgedb.model.Timelines;
import io.purgedb.transfer.ChunkTransfer;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The calls that a database makes to its peer while its state is {@code database}. */
record LinkSession(BackupContext context, PeerCluster peer, DatabaseInfo database) {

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
   * Passes {@code states} to {@code sender}, each after its chunks.
   *
   * @param chunkFinder asks the peer which chunks of a state it needs
   */
  CompletableFuture<Void> sendWithChunks(
      List<Document> states,
      Function<Document, CompletableFuture<PeerProtocol.MissingChunks>> chunkFinder,
      Function<List<Document>, CompletableFuture<?>> sender) {
    ChunkTransfer.Target target =
        new ChunkTransfer.Target() {
          @Override
          public CompletableFuture<?> storeStates(List<Document> batch) {
            return sender.apply(batch);
          }

          @Override
          public CompletableFuture<ChunkTransfer.Upload> beginUpload(Document owner) {
            return chunkFinder
                .apply(owner)
                .thenApply(
                    missing ->
                        new ChunkTransfer.Upload(
                            LongArrayList.wrap(missing.chunkIds()),
                            (_, bytes) ->
                                callPeer(
                                    PeerProtocol.STORE_CHUNK,
                                    new PeerProtocol.Chunk(
                                        owner.key(), missing.removalDigest(), bytes)),
                            () -> sender.apply(List.of(owner))));
          }
        };
    return new ChunkTransfer(
            (owner, chunkId) -> context.readChunk(database, owner, chunkId), target)
        .copyStates(states);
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
