package io.purgedb.cluster;

/**
 * A member of the cluster.
 *
 * @param id non-negative and never reused
 * @param zone the failure domain, or the empty string
 * @param host the address that other nodes connect to
 * @param port the port that other nodes connect to
 * @param isVoter whether the node votes in the metadata group
 */
public record NodeInfo(int id, String zone, String host, int port, boolean isVoter, State state) {
  /** A node that is not active receives no copies, and is removed once it has no role left. */
  public enum State {
    ACTIVE,
    /** Its copies move to other nodes. */
    LEAVING,
    /** It has handed over and erased every copy. */
    ERASED,
    /** The operator declared its data gone, so no copy waits for it. */
    LOST
  }

  /** Creates an active node. */
  public NodeInfo(int id, String zone, String host, int port, boolean isVoter) {
    this(id, zone, host, port, isVoter, State.ACTIVE);
  }

  public boolean isActive() {
    return state == State.ACTIVE;
  }

  /** A node without a zone shares none. */
  public boolean sharesZoneWith(NodeInfo other) {
    return !zone.isEmpty() && zone.equals(other.zone);
  }

  NodeInfo withState(State newState) {
    return new NodeInfo(id, zone, host, port, isVoter, newState);
  }

  NodeInfo withVoterRole(boolean hasRole) {
    return new NodeInfo(id, zone, host, port, hasRole, state);
  }
}
