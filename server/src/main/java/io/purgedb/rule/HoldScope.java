package io.purgedb.rule;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.purgedb.model.Partition;
import io.purgedb.model.Routing;
import io.purgedb.selector.Selector;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.Base64;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The documents that a legal hold covers: those that meet all of its conditions. It has no id, no
 * partition name and no value of an equality, so it may outlive their erasure.
 *
 * @param idHashes in Base64, the sorted {@link Routing#hashId} of each id; empty for any id
 * @param partitionHash as in {@link Rule}
 * @param selector null for any content
 */
public record HoldScope(String idHashes, long partitionHash, @Nullable SplitSelector selector) {
  public static HoldScope createForIds(byte[] hashKey, List<String> ids) {
    ByteBuffer hashes = ByteBuffer.allocate(Long.BYTES * ids.size());
    ids.stream()
        .mapToLong(id -> Routing.hashId(hashKey, id.getBytes(UTF_8)))
        .sorted()
        .forEach(hashes::putLong);
    return new HoldScope(
        Base64.getEncoder().encodeToString(hashes.array()), Rule.ALL_PARTITIONS, null);
  }

  /** {@code selector} is a result of {@link Selector#parseExact}. */
  public static HoldScope createForMatches(
      byte[] hashKey, @Nullable Partition partition, @Nullable Selector selector) {
    return new HoldScope(
        "",
        partition == null
            ? Rule.ALL_PARTITIONS
            : new JsonHasher(hashKey).hashPartition(partition.getLowerBound()),
        selector == null ? null : SplitSelector.splitSelector(selector, hashKey));
  }

  /** Returns whether the metadata holds conditions as text, until the hold is released. */
  public boolean hasPlainSelector() {
    return selector != null && selector.plainJson() != null;
  }

  public long[] decodeIdHashes() {
    LongBuffer buffer = ByteBuffer.wrap(Base64.getDecoder().decode(idHashes)).asLongBuffer();
    long[] hashes = new long[buffer.remaining()];
    buffer.get(hashes);
    return hashes;
  }
}
