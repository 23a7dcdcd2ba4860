package io.purgedb.system.history;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/**
 * The true state of a node during a fault. In each condition, the node is part of no quorum.
 *
 * @param holdsEveryShard whether the cluster has only three members
 * @param isLeaving whether the node's removal was requested, and may be complete at any time
 * @param lostPair the lost copies in the condition {@link Condition#ONE_OF_TWO_LOST}, or else null
 */
public record NodeState(
    int nodeId,
    Condition condition,
    boolean holdsEveryShard,
    boolean isLeaving,
    @Nullable LostPair lostPair) {
  /** Two nodes that lost their disks, and the placement while no shard moved. */
  public record LostPair(List<Integer> nodeIds, ShardMap shardMap) {
    public boolean holdsDocument(String id) {
      return shardMap.listHolderIds(id).containsAll(nodeIds);
    }
  }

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
