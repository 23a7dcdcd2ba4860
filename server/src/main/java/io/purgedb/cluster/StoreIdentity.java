package io.purgedb.cluster;

import org.jspecify.annotations.Nullable;

/**
 * The store that a worker runs on. The cluster property {@code _store/<node id>/<worker index>}
 * holds the id of the store that the worker registered last.
 */
public record StoreIdentity(int nodeId, int workerIndex, long storeId) {
  public boolean isRegistered(ClusterMetadata state) {
    return Long.toString(storeId).equals(findRegisteredId(state));
  }

  /** Returns whether {@code state} names another store of this worker. */
  public boolean hasOtherStore(ClusterMetadata state) {
    return findRegisteredId(state) != null && !isRegistered(state);
  }

  /** Returns a command that fails if the registration has changed since {@code state}. */
  public MetadataCommand createRegistrationCommand(ClusterMetadata state) {
    return new MetadataCommand.SetClusterProperty(
        formatPropertyName(), findRegisteredId(state), Long.toString(storeId));
  }

  private @Nullable String findRegisteredId(ClusterMetadata state) {
    return state.properties().get(formatPropertyName());
  }

  private String formatPropertyName() {
    return "_store/" + nodeId + "/" + workerIndex;
  }
}
