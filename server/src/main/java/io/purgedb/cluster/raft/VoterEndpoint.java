package io.purgedb.cluster.raft;

import io.microraft.RaftEndpoint;

/** A node, as MicroRaft names it. */
record VoterEndpoint(int nodeId) implements RaftEndpoint {
  static int getNodeId(RaftEndpoint endpoint) {
    return ((VoterEndpoint) endpoint).nodeId();
  }

  @Override
  public Object getId() {
    return nodeId;
  }
}
