package io.purgedb.storage.log;

import io.purgedb.runtime.io.Marker;

/**
 * The proof that a data directory is current: the continuity id and the last synced position of its
 * log, in a {@link Marker}, which a restore of the directory does not roll back.
 */
public final class SyncMarker {
  private static final int CONTINUITY_FIELD = 0;
  private static final int POSITION_FIELD = 1;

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
    marker.set(CONTINUITY_FIELD, 0);
  }
}
