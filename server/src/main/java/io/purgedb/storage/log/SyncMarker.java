package io.purgedb.storage.log;

import io.purgedb.runtime.io.Marker;
import io.purgedb.storage.AppliedMetadata;

/**
 * The proof that a data directory is current: the continuity id and the last synced position of its
 * log, in a {@link Marker}, which a restore of the directory does not roll back.
 *
 * <p>Once the directory was complete, the proof also has a hash of the cluster id. When such a
 * proof becomes invalid, it is <em>preserved</em> in three more fields until a directory is
 * complete again. Meanwhile it shows that any other directory lacks acknowledged changes, and
 * recognizes its own.
 */
public final class SyncMarker {
  private static final int CONTINUITY_FIELD = 0;
  private static final int POSITION_FIELD = 1;
  private static final int CLUSTER_FIELD = 2;
  private static final int PRESERVED_CONTINUITY_FIELD = 3;
  private static final int PRESERVED_POSITION_FIELD = 4;
  private static final int PRESERVED_CLUSTER_FIELD = 5;
  private static final int INSTANCE_FIELD = 6;
  private static final int METADATA_VERSION_FIELD = 7;

  private final Marker marker;
  private long continuityId;

  public SyncMarker(Marker marker) {
    this.marker = marker;
  }

  /** Returns the last synced position, or 0 if the marker is new or invalid. */
  public long getSyncedPosition() {
    return marker.get(CONTINUITY_FIELD) == 0 ? 0 : marker.get(POSITION_FIELD);
  }

  /** Returns whether a log with this id and end holds everything that was ever acknowledged. */
  public boolean provesCurrent(long logContinuityId, long endPosition) {
    return logContinuityId != 0
        && marker.get(CONTINUITY_FIELD) == logContinuityId
        && marker.get(POSITION_FIELD) <= endPosition;
  }

  /** Returns whether a log with this id and end lacks changes that were acknowledged. */
  public boolean provesRollback(long logContinuityId, long endPosition) {
    return logContinuityId != 0
        && marker.get(CONTINUITY_FIELD) == logContinuityId
        && marker.get(POSITION_FIELD) > endPosition;
  }

  /** Sets the id that the next {@link #setSyncedPosition} stores. */
  public void setContinuityId(long newContinuityId) {
    continuityId = newContinuityId;
  }

  public void setSyncedPosition(long position) {
    marker.set(POSITION_FIELD, position);
    marker.set(CONTINUITY_FIELD, continuityId);
  }

  public void invalidate() {
    if (isComplete()) {
      marker.set(PRESERVED_CONTINUITY_FIELD, marker.get(CONTINUITY_FIELD));
      marker.set(PRESERVED_POSITION_FIELD, marker.get(POSITION_FIELD));
      marker.set(PRESERVED_CLUSTER_FIELD, marker.get(CLUSTER_FIELD));
    }
    marker.set(CLUSTER_FIELD, 0);
    marker.set(CONTINUITY_FIELD, 0);
  }

  /** Invalidates the proof before a log with {@code history}, which is not current, is opened. */
  public void invalidateForLog(ContinuityHistory history, boolean hasLoss) {
    boolean isPreservedLog =
        history.includesPosition(
            marker.get(PRESERVED_CONTINUITY_FIELD), marker.get(PRESERVED_POSITION_FIELD));
    if (!hasLoss
        && history.includesPosition(marker.get(CONTINUITY_FIELD), marker.get(POSITION_FIELD))) {
      // The log has everything that this proof covers, so there is nothing to preserve.
      marker.set(CLUSTER_FIELD, 0);
    }
    invalidate();
    if (isPreservedLog) {
      discardPreservedProof();
    }
  }

  /** Returns a nonzero id of the preserved proof of {@code clusterId}, or 0 if there is none. */
  public long getPreservedProofId(String clusterId) {
    return marker.get(PRESERVED_CLUSTER_FIELD) == hashClusterId(clusterId)
        ? marker.get(PRESERVED_CONTINUITY_FIELD) + marker.get(PRESERVED_POSITION_FIELD)
        : 0;
  }

  /** Records that this directory is complete, and discards the preserved proof of its cluster. */
  public void markComplete(String clusterId) {
    marker.set(CLUSTER_FIELD, hashClusterId(clusterId));
    if (getPreservedProofId(clusterId) != 0) {
      discardPreservedProof();
    }
  }

  /** Returns whether the proof is valid, and {@link #markComplete} was called for it. */
  public boolean isComplete() {
    return marker.get(CONTINUITY_FIELD) != 0 && marker.get(CLUSTER_FIELD) != 0;
  }

  public AppliedMetadata getAppliedMetadata() {
    return new AppliedMetadata(marker.get(INSTANCE_FIELD), marker.get(METADATA_VERSION_FIELD));
  }

  /** The version never decreases, so it is valid for either id if the process dies in between. */
  public void recordAppliedMetadata(AppliedMetadata applied) {
    marker.set(
        METADATA_VERSION_FIELD, Math.max(marker.get(METADATA_VERSION_FIELD), applied.version()));
    marker.set(INSTANCE_FIELD, applied.instanceId());
  }

  private void discardPreservedProof() {
    marker.set(PRESERVED_CLUSTER_FIELD, 0);
    marker.set(PRESERVED_CONTINUITY_FIELD, 0);
  }

  /** Never 0, which is the value of a new marker. */
  private static long hashClusterId(String clusterId) {
    return (long) clusterId.hashCode() << 1 | 1;
  }
}
