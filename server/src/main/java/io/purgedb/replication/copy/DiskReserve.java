package io.purgedb.replication.copy;

import io.purgedb.model.HiddenIds;
import io.purgedb.model.Revision;
import io.purgedb.storage.Store;

/** Decides which new leaves and chunks a worker stores while its disk is below the reserve. */
final class DiskReserve {
  /** What repairs may store, plus one document, once {@link Store#hasReserveSpace} is false. */
  private static final long MAX_REPAIR_BYTES = 1 << 20;

  private final Store store;
  private final int localNodeId;
  private long repairBytes;

  DiskReserve(Store store, int localNodeId) {
    this.store = store;
    this.localNodeId = localNodeId;
  }

  /**
   * Throws status 507 unless {@code copy} may store {@code revision} of the document {@code id}.
   * The records of erasure orders and the changes of existing users may use the reserve.
   */
  void checkLeafSpace(
      ShardCopy copy, byte[] id, Revision revision, long sizeBytes, MergePolicy policy) {
    boolean hasPriority = HiddenIds.isHidden(id) || (copy.holdsUsers && revision.generation() > 1);
    if (!hasPriority || !(store.hasReserveSpace(sizeBytes) || store.hasReadySpace(sizeBytes))) {
      checkSpace(sizeBytes, policy);
    }
  }

  /** Throws status 507 unless {@code policy} permits {@code sizeBytes} more. */
  void checkSpace(long sizeBytes, MergePolicy policy) {
    if (store.hasSpaceForWrites()) {
      repairBytes = 0;
    } else if (!policy.mayUseReserve()
        || !(store.hasReserveSpace(sizeBytes) || tryUseReadySpace(sizeBytes))) {
      throw Refusals.createDiskFull(localNodeId);
    }
  }

  private boolean tryUseReadySpace(long sizeBytes) {
    boolean isAdmitted = repairBytes < MAX_REPAIR_BYTES && store.hasReadySpace(sizeBytes);
    repairBytes += isAdmitted ? sizeBytes : 0;
    return isAdmitted;
  }
}
