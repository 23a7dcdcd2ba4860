package io.purgedb.coordinator.standby;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.cluster.ClusterMetadata;
import io.purgedb.cluster.MetadataCommand;
import io.purgedb.coordinator.backup.BackupContext;
import io.purgedb.coordinator.backup.ReplicationCheckpoints;
import io.purgedb.coordinator.backup.RuleBatch;
import io.purgedb.coordinator.backup.StateReader;
import io.purgedb.model.Document;
import io.purgedb.model.RegistryRecords;
import io.purgedb.shard.ShardPosition;
import io.purgedb.shard.StateScan;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Predicate;

/** Sends a promoted database what its former primary had not streamed. It may be repeated. */
final class Handover {
  private static final int MAX_CONCURRENT_SCAN_COUNT = 8;

  private final LinkSession session;
  private final Resolution resolution;
  private final List<StateReader.Source> sources;
  private final List<ShardPosition> positions;
  private final Set<String> unresolvedIds = Collections.synchronizedSet(new TreeSet<>());

  private Handover(
      LinkSession session,
      Resolution resolution,
      List<StateReader.Source> sources,
      Checkpoint checkpoint) {
    this.session = session;
    this.resolution = resolution;
    this.sources = sources;
    positions = checkpoint.positions();
  }

  /** Returns the ids of the unresolved documents. Without any, the database may be emptied. */
  static CompletableFuture<List<String>> runHandover(LinkSession session, Resolution resolution) {
    BackupContext context = session.context();
    return context
        .freezes()
        .freezeCopies(
            context.metadata().getCurrent().getCurrentState(session.database()),
            session.database().lifecycle().stateVersion())
        .thenCombine(
            session.callPeer(PeerProtocol.READ_CHECKPOINT, true),
            (sources, checkpoint) -> new Handover(session, resolution, sources, checkpoint))
        .thenCompose(Handover::sendChanges);
  }

  /** The erasure records go last, because the peer continues their orders. */
  private CompletableFuture<List<String>> sendChanges() {
    return scanChanges(StateScan.Scope.RULES, this::sendRules)
        .thenCompose(
            _ ->
                sendStates(
                    state ->
                        !RegistryRecords.isErasureRecord(state)
                            && !ReplicationCheckpoints.isCheckpoint(state)))
        .thenCompose(_ -> unresolvedIds.isEmpty() ? finishHandover() : completedFuture(null))
        .thenApply(_ -> List.copyOf(unresolvedIds));
  }

  private CompletableFuture<ClusterMetadata> finishHandover() {
    return sendStates(RegistryRecords::isErasureRecord)
        .thenCompose(
            _ ->
                session
                    .context()
                    .metadata()
                    .submit(new MetadataCommand.TrackDatabase(session.database().id())));
  }

  private CompletableFuture<?> sendRules(int shardIndex, List<Document> records) {
    RuleBatch batch = RuleBatch.selectRules(shardIndex, records, Set.of());
    return batch.rules().isEmpty()
        ? completedFuture(null)
        : session.callPeer(PeerProtocol.HAND_OVER_RULES, batch);
  }

  private CompletableFuture<?> sendStates(Predicate<Document> isIncluded) {
    return scanChanges(
        StateScan.Scope.ALL_UNCONFIRMED,
        (_, page) ->
            session.sendWithChunks(
                page.stream().filter(isIncluded).toList(),
                states ->
                    session
                        .callPeer(
                            PeerProtocol.HAND_OVER_STATES,
                            new PeerProtocol.HandoverBatch(states, resolution))
                        .thenAccept(unresolvedIds::addAll)));
  }

  private CompletableFuture<?> scanChanges(
      StateScan.Scope scope, BiFunction<Integer, List<Document>, CompletableFuture<?>> visitor) {
    StateReader reader = session.context().reader();
    return reader.mapSources(
        sources,
        MAX_CONCURRENT_SCAN_COUNT,
        source ->
            reader.scanChanges(
                source,
                scope,
                positions.get(source.shardIndex()),
                page -> visitor.apply(source.shardIndex(), page)));
  }
}
