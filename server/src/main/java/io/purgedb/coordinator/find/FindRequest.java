package io.purgedb.coordinator.find;

import io.purgedb.model.Partition;
import io.purgedb.selector.Selector;
import io.purgedb.selector.SortField;
import io.purgedb.shard.Bookmark;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A {@code _find} query.
 *
 * @param partition null, or the partition to whose ids {@code selector} is restricted
 * @param requestedIndex {@code use_index}: empty, a design document id, or that and an index name
 * @param allowsFallback whether another index or a full scan may answer
 */
public record FindRequest(
    @Nullable Partition partition,
    Selector selector,
    List<SortField> sort,
    List<String> requestedIndex,
    boolean allowsFallback,
    @Nullable Bookmark bookmark,
    long skipCount,
    long limit) {
  /** Returns whether {@link #requestedIndex} is this index, or its design document. */
  boolean namesIndex(String designId, String name) {
    return !requestedIndex.isEmpty()
        && List.of(designId, name).subList(0, requestedIndex.size()).equals(requestedIndex);
  }
}
