package io.purgedb.replication.copy;

import io.purgedb.storage.ShardStore;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Keeps a copy without peers out of service after it lost records, until an operator accepts that.
 * Nothing can repair it, so it would answer with an earlier state, or accept a purged revision.
 *
 * <p>Its attribute holds the loss id and the integrity id with which the copy may serve.
 */
public final class LossGuard {
  private static final String ATTRIBUTE = "accepted_loss";

  private LossGuard() {}

  /**
   * Records the ids with which a copy that has no such record yet was last known to be complete.
   */
  static void initialize(ShardStore store, long lossId, long integrityId) {
    if (store.getAttribute(ATTRIBUTE) == null) {
      store.setAttribute(ATTRIBUTE, encodeIds(lossId, integrityId));
    }
  }

  static boolean hasUnacceptedLoss(ShardStore store) {
    return !Arrays.equals(
        store.getAttribute(ATTRIBUTE), encodeIds(store.getLossId(), store.getIntegrityId()));
  }

  public static void acceptLoss(ShardStore store) {
    store.setAttribute(ATTRIBUTE, encodeIds(store.getLossId(), store.getIntegrityId()));
  }

  private static byte[] encodeIds(long lossId, long integrityId) {
    return ByteBuffer.allocate(2 * Long.BYTES).putLong(lossId).putLong(integrityId).array();
  }
}
