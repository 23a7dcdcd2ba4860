package io.purgedb.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.cluster.MetadataCommand;
import io.purgedb.cluster.MetadataService;
import io.purgedb.cluster.lifecycle.DatabaseState;
import io.purgedb.coordinator.job.JobStore;
import java.util.concurrent.CompletableFuture;

/**
 * Stores the state of a restore or deletion in the metadata. Ownership needs no write, because
 * {@link DatabaseState#canChangeTo} refuses the outdated states of a former owner.
 */
record DatabaseStateStore(MetadataService metadata, long databaseId)
    implements JobStore<DatabaseState> {
  @Override
  public CompletableFuture<Ownership<DatabaseState>> acquireOwnership() {
    return metadata
        .readLatest()
        .thenApply(
            cluster ->
                new Ownership<>(cluster.getDatabase(databaseId).getState(), cluster.version()));
  }

  @Override
  public CompletableFuture<?> saveState(DatabaseState state, long fencingToken) {
    // A step may have adopted the state that a client's request or an effect stored.
    return metadata.getCurrent().getDatabase(databaseId).getState().equals(state)
        ? completedFuture(null)
        : metadata.submit(new MetadataCommand.SetDatabaseState(databaseId, state));
  }
}
