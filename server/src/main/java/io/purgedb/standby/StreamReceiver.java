package io.purgedb.standby;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.purgedb.backup.BackupContext;
import io.purgedb.backup.StateWriter;
import io.purgedb.cluster.ConsumerMirrors;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.LegalHoldRules;
import io.purgedb.cluster.MetadataCommand;
import io.purgedb.cluster.lifecycle.DatabaseState;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.FeatureLevels;
import io.purgedb.model.StreamVersions;
import io.purgedb.replication.chunk.ChunkClient;
import io.purgedb.replication.quorum.RestoreProtocol;
import io.purgedb.runtime.Futures;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Stores what a {@link StreamPass} sends. */
record StreamReceiver(LinkSession session) {
  CompletableFuture<?> storeStates(List<Document> states) {
    BackupContext context = session.context();
    List<Document> imported = session.importStates(states);
    return Futures.concatenateAll(
            imported.stream()
                .filter(state -> state.stemVersion() > 0)
                .map(this::createVersionStates)
                .toList())
        .thenCompose(this::mergeStates)
        .thenCompose(_ -> mergeStates(imported))
        .thenCompose(_ -> context.defineIndexes(session.database(), states));
  }

  private CompletableFuture<?> mergeStates(List<Document> states) {
    return session
        .context()
        .writer()
        .storeStates(session.database(), states, RestoreProtocol.Mode.STREAM);
  }

  private CompletableFuture<List<Document>> createVersionStates(Document state) {
    return session
        .context()
        .writer()
        .readState(session.database(), state.key())
        .thenApply(stored -> StreamVersions.createVersionState(stored, state).stream().toList());
  }

  /** Omits the chunks of a purged leaf. */
  CompletableFuture<PeerProtocol.MissingChunks> findMissingChunks(Document owner) {
    return session
        .context()
        .writer()
        .readState(session.database(), owner.key())
        .thenApply(
            stored ->
                PeerProtocol.MissingChunks.compareStates(
                    stored, stored.merge(session.importState(owner))));
  }

  /** Refuses a chunk that arrives after a purge, which nothing would erase in time. */
  CompletableFuture<?> storeChunk(PeerProtocol.Chunk chunk) {
    StateWriter writer = session.context().writer();
    return writer
        .readState(session.database(), chunk.owner())
        .thenCompose(
            stored ->
                stored.computeRemovalDigest() == chunk.removalDigest()
                    ? writer.storeChunk(session.database(), stored, chunk.bytes())
                    : failedFuture(
                        DatabaseException.createUnavailable(ChunkClient.PURGE_OVERLAP_REASON)));
  }

  /** Changes one setting at a time, until all are equal. It ignores delayed {@code settings}. */
  CompletableFuture<Void> applySettings(PeerProtocol.Settings settings) {
    DatabaseState.Linked link = session.getLink();
    List<MetadataCommand> changes =
        settings.version() < link.settingsVersion() ? List.of() : listChanges(settings);
    if (changes.isEmpty()) {
      return completedFuture(null);
    }
    DatabaseState.Linked next = link.withSettingsVersion(settings.version());
    return session
        .changeState(next, changes.getFirst())
        .exceptionallyCompose(
            failure -> {
              // At the limit of the legal holds, only a removal can succeed.
              DatabaseException.requireStatus(failure, 413);
              return session.changeState(next, changes.getLast());
            })
        .thenCompose(
            database ->
                database.getState().equals(next)
                    ? new StreamReceiver(
                            new LinkSession(session.context(), session.peer(), database))
                        .applySettings(settings)
                    : failedFuture(
                        DatabaseException.createUnavailable(
                            "The phase of the standby has changed.")));
  }

  /** Removals come last, because a promotion must find a legal hold or its replacement. */
  private List<MetadataCommand> listChanges(PeerProtocol.Settings expected) {
    DatabaseInfo database = session.database();
    if (database.revsLimit() != expected.revsLimit()) {
      return List.of(new MetadataCommand.SetRevsLimit(database.id(), expected.revsLimit()));
    }
    List<MetadataCommand> lossRecords =
        LegalHoldRules.importLossRecords(
            session.context().metadata().getCurrent(), database, expected.lossRecords());
    if (!lossRecords.isEmpty()) {
      return lossRecords;
    }
    Map<String, String> actual = PeerProtocol.Settings.selectProperties(database);
    Map<String, String> target = new TreeMap<>(expected.properties());
    if (expected.consumerMirrors() != null
        && session.context().metadata().getCurrent().hasFeatureLevel(FeatureLevels.LEVEL_7)) {
      actual.putAll(ConsumerMirrors.selectProperties(database));
      target.putAll(expected.consumerMirrors());
    }
    return Stream.concat(actual.keySet().stream(), target.keySet().stream())
        .filter(name -> !Objects.equals(actual.get(name), target.get(name)))
        .map(
            name ->
                new MetadataCommand.SetDatabaseProperty(
                    database.id(),
                    name,
                    // A legal hold is never replaced.
                    name.startsWith(LegalHoldRules.PROPERTY_PREFIX) && actual.containsKey(name)
                        ? null
                        : target.get(name)))
        .sorted(Comparator.comparing(change -> change.value() == null))
        .map(MetadataCommand.class::cast)
        .toList();
  }
}
