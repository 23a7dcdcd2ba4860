package io.purgedb.erasure;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Edit;
import io.purgedb.model.Routing;
import io.purgedb.model.RuleId;
import io.purgedb.model.ShardSplit;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One document of an order by ids.
 *
 * @param largeSizeBytes the size of the document when it was read, or null if that was small
 * @param epoch if present, the purge covers this epoch and no later one, and names no order
 * @param routingBits for an absent id, its shard among {@link #ROUTING_SHARD_COUNT}, which {@code
 *     key} does not imply; null otherwise
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
record Target(
    DocumentKey key,
    @Nullable Integer largeSizeBytes,
    @Nullable Integer epoch,
    @Nullable Integer routingBits) {
  /** A multiple of every shard count that a reshard can have. */
  private static final int ROUTING_SHARD_COUNT = 1 << 16;

  private static final int MAX_SMALL_BYTES = 32 << 10;

  /** Each copy loads a document to purge it. A group has at most 256 small documents. */
  private static final int MAX_GROUP_BYTES = 256 * MAX_SMALL_BYTES;

  Target(DocumentKey key, @Nullable Integer largeSizeBytes, @Nullable Integer epoch) {
    this(key, largeSizeBytes, epoch, null);
  }

  /** Divides {@code targets} into consecutive groups whose purges may run concurrently. */
  static List<List<Target>> groupBySize(List<Target> targets) {
    List<List<Target>> groups = new ArrayList<>();
    long remainingBytes = 0;
    for (Target target : targets) {
      int sizeBytes = Objects.requireNonNullElse(target.largeSizeBytes, MAX_SMALL_BYTES);
      if (sizeBytes > remainingBytes) {
        groups.add(new ArrayList<>());
        remainingBytes = MAX_GROUP_BYTES;
      }
      groups.getLast().add(target);
      remainingBytes -= sizeBytes;
    }
    return groups;
  }

  static Target createForDocument(Document document) {
    int sizeBytes = document.getContentSizeBytes();
    return new Target(document.key(), sizeBytes > MAX_SMALL_BYTES ? sizeBytes : null, null);
  }

  /** Returns whether the order found the document, and purges all of its epochs. */
  boolean wasStored() {
    return routingBits == null && epoch == null;
  }

  Target withRoutingBits(byte[] hashKey, String id) {
    DocumentKey finestKey = Routing.computeKey(hashKey, ROUTING_SHARD_COUNT, id.getBytes(UTF_8));
    return new Target(key, largeSizeBytes, epoch, finestKey.getShardIndex(ROUTING_SHARD_COUNT));
  }

  /** Returns the target under each key that it can have after {@code split}. */
  List<Target> listSuccessors(ShardSplit split) {
    List<DocumentKey> keys = split.listNewKeys(key);
    int shardCount = split.newShardCount();
    return keys.stream()
        .filter(
            newKey ->
                routingBits == null
                    || keys.size() == 1
                    || newKey.getShardIndex(shardCount)
                        == routingBits / (ROUTING_SHARD_COUNT / shardCount))
        .map(this::withKey)
        .toList();
  }

  Target withKey(DocumentKey newKey) {
    return new Target(newKey, largeSizeBytes, epoch, routingBits);
  }

  /**
   * Returns a purge that changes nothing when it is repeated, however late. {@code id} may be
   * empty, because the copies supply the id of an existing document to the purge feed.
   */
  Edit createPurge(String id, RuleId orderId) {
    return epoch != null
        ? new Edit.PurgeAll(id.getBytes(UTF_8), epoch, key)
        : new Edit.PurgeAll(id.getBytes(UTF_8), Edit.PurgeAll.CURRENT_EPOCH, key, orderId);
  }
}
