package io.purgedb.erasure;

import io.purgedb.model.Document;
import io.purgedb.rule.Rule;
import java.util.BitSet;
import java.util.List;

/**
 * The shards that should have the selector of a rule, and lack it.
 *
 * @param rule the merge of the rule's states in all shards
 */
public record RuleGap(Rule rule, BitSet shardIndexes) {
  /**
   * Returns the shards that store the rule of the order of {@code receipt}, if a split has made
   * them more than the one shard of its partition. Otherwise the list is empty.
   */
  public static List<Integer> listSplitShards(Document receipt, int shardCount) {
    HashedPartition partition =
        OrderRecords.parseRecord(receipt).withShardCount(shardCount).submission().partition();
    return partition == null || partition.shardSpan() == null ? List.of() : partition.listShards();
  }
}
