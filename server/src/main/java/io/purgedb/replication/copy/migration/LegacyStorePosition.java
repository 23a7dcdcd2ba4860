package io.purgedb.replication.copy.migration;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.purgedb.cluster.ClusterMetadata;
import io.purgedb.cluster.StoreIdentity;
import io.purgedb.storage.Store;
import java.util.Arrays;

/**
 * The cluster property {@code _store/<node id>/<worker index>/position}, in which 0.4.0 recorded a
 * store's {@code <continuity id>:<log position>}. At the first start after an upgrade, no witness
 * has a counter yet.
 */
public final class LegacyStorePosition {
  private static final String HANDLED_POSITION_ATTRIBUTE = "handled_position";

  private LegacyStorePosition() {}

  /**
   * Returns true once if {@code store} lacks its recorded position. The caller must record the loss
   * in the same event loop task.
   */
  public static boolean consumeRollbackProof(
      Store store, StoreIdentity identity, ClusterMetadata state) {
    String position =
        state
            .properties()
            .get("_store/" + identity.nodeId() + "/" + identity.workerIndex() + "/position");
    if (position == null
        || Arrays.equals(
            store.getAttribute(HANDLED_POSITION_ATTRIBUTE), position.getBytes(UTF_8))) {
      return false;
    }
    // An included position is stored too, because the continuity history has a maximum length.
    store.setAttribute(HANDLED_POSITION_ATTRIBUTE, position.getBytes(UTF_8));
    String[] fields = position.split(":", 2);
    return !store.includesPosition(Long.parseLong(fields[0]), Long.parseLong(fields[1]));
  }
}
