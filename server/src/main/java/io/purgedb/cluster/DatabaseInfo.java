package io.purgedb.cluster;

import io.purgedb.model.DocumentKey;
import io.purgedb.model.ShardId;
import java.util.List;
import java.util.Map;

/**
 * A database and the placement of its shards.
 *
 * @param id the metadata version that created the database, so it is never reused
 * @param hashKey the random, immutable key of {@link DocumentKey#compute}
 * @param placement for each shard, the node id of each copy; the position in that list is the
 *     copy's index, and stays the same when another copy moves
 * @param revsLimit the number of revisions that a leaf's history retains at least
 * @param properties JSON values by name, such as the security object
 */
public record DatabaseInfo(
    long id,
    String name,
    byte[] hashKey,
    List<List<Integer>> placement,
    int revsLimit,
    List<IndexDefinition> indexes,
    Map<String, String> properties) {

  public int getShardCount() {
    return placement.size();
  }

  public DocumentKey computeKey(byte[] documentId) {
    return DocumentKey.compute(hashKey, documentId);
  }

  public ShardId getShard(DocumentKey key) {
    return new ShardId(id, key.getShardIndex(getShardCount()));
  }
}
