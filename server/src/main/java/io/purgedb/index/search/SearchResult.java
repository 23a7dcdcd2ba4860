package io.purgedb.index.search;

import io.purgedb.model.DocumentKey;
import java.util.List;

/**
 * The matches of a {@link Query} in one copy.
 *
 * @param totalHitCount the exact number of matching documents, whatever the limit and start key
 * @param keys the first matches in {@link DocumentKey} order, which across shards is shard order
 * @param updateSequence the result reflects every change up to it. A document with a higher update
 *     sequence may no longer match; see {@code IndexManager#matches}
 */
public record SearchResult(long totalHitCount, List<DocumentKey> keys, long updateSequence) {}
