package io.purgedb.system.history;

import tools.jackson.databind.json.JsonMapper;

/**
 * The true state of a node during a fault. In each condition, the node is part of no quorum.
 *
 * @param holdsEveryShard whether the cluster has only three members
 */
public record NodeState(int nodeId, Condition condition, boolean holdsEveryShard) {
  public enum Condition {
    /** The process is killed, paused or isolated. */
    UNREACHABLE,
    /** It gets no reply from any peer, and is killed at the end. */
    ALONE_UNTIL_KILLED,
    /** It started on an empty or old data directory, and reaches too few peers to recover. */
    UNRECOVERED,
    /** It started on the data directory of another node. */
    FOREIGN_DIRECTORY,
    /** It and one other node started on empty data directories, without a reboot. */
    ONE_OF_TWO_LOST
  }

  public static NodeState parseExchange(RecordedExchange exchange) {
    return JsonMapper.shared().treeToValue(exchange.response(), NodeState.class);
  }
}
