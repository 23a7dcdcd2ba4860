package io.purgedb.index;

import io.purgedb.model.DocumentKey;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A search of several copies of one database.
 *
 * @param afterKey only hits above it are returned, but all are counted
 * @param getHitLimit maps a shard index to the number of hits to return
 * @param speculationLimit if the copies have no more matches together, all are returned
 */
public record SearchRequest(
    long indexId,
    Query query,
    @Nullable DocumentKey afterKey,
    IntUnaryOperator getHitLimit,
    int speculationLimit) {}
