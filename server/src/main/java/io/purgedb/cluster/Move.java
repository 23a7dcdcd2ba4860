package io.purgedb.cluster;

/**
 * The transfer of one shard copy to another node. A shard has at most one.
 *
 * @param id the metadata version that started the move
 * @param isCutOver false while the target pre-copies; true once the placement names the target and
 *     the source only hands over its last changes
 */
public record Move(
    long id, int shardIndex, int copyIndex, int sourceNodeId, int targetNodeId, boolean isCutOver) {
  public boolean involvesNode(int nodeId) {
    return sourceNodeId == nodeId || targetNodeId == nodeId;
  }
}
