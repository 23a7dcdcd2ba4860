package io.purgedb.cluster.lifecycle;

/**
 * The role of a database that is linked to one in the peer cluster. The metadata stores the names.
 *
 * <pre>
 * planned promotion   primary: PRIMARY, DRAINING, DEMOTED, STANDBY
 *                     standby: STANDBY, PRIMARY
 * forced promotion    standby: STANDBY, PROMOTING, RESUMING_ORDERS, AWAITING_HANDOVER, PRIMARY
 *                     primary: PRIMARY, HANDING_OVER, (UNRESOLVED), DEMOTED, STANDBY
 * lost successor      former primary: HANDING_OVER or UNRESOLVED, no link
 * </pre>
 */
public enum LinkPhase {
  /** Streams its changes to the standby. */
  PRIMARY,
  /** Refuses edits, and streams its last changes. A failure returns it to {@link #PRIMARY}. */
  DRAINING,
  /** A standby that has yet to tell its peer to become the primary. */
  DEMOTED,
  /** Receives the stream. */
  STANDBY,
  /** Refuses the stream, and resets the erasure orders that it has received only in part. */
  PROMOTING,
  /** Serves, and starts the unfinished erasure orders. */
  RESUMING_ORDERS,
  /** Serves without a standby, and accepts what the former primary had not streamed. */
  AWAITING_HANDOVER,
  /** A former primary that sends what it had not streamed, and is then emptied. */
  HANDING_OVER,
  /** A former primary whose handover needs a decision of the operator. */
  UNRESOLVED;

  public boolean isServing() {
    return hasStandby() || acceptsHandover();
  }

  public boolean acceptsEdits() {
    return isServing() && this != DRAINING;
  }

  public boolean hasStandby() {
    return this == PRIMARY || this == DRAINING;
  }

  public boolean acceptsStream() {
    return this == STANDBY || this == DEMOTED;
  }

  public boolean acceptsHandover() {
    return this == RESUMING_ORDERS || this == AWAITING_HANDOVER;
  }

  public boolean isFormerPrimary() {
    return this == HANDING_OVER || this == UNRESOLVED;
  }
}
