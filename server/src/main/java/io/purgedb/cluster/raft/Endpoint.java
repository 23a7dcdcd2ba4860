package io.purgedb.cluster.raft;

import io.microraft.RaftEndpoint;

/** A node, as MicroRaft names it. */
record Endpoint(int nodeId) implements RaftEndpoint {
  static int getNodeId(RaftEndpoint endpoint) {
    return ((Endpoint) endpoint).nodeId();
  }

  @Override
  public Object getId() {
    return nodeId;
  }
}
