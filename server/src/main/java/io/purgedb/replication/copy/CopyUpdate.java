package io.purgedb.replication.copy;

import io.purgedb.cluster.ClusterMetadata;
import java.util.Collection;
import java.util.List;

/**
 * The copies that a worker has created or updated for {@code metadata}.
 *
 * @param isComplete whether {@code copies} are all of the worker's copies. Otherwise the others are
 *     unchanged, except for {@code droppedCopies}, and none has moved
 */
public record CopyUpdate(
    ClusterMetadata metadata,
    Collection<ShardCopy> copies,
    List<ShardCopy> droppedCopies,
    boolean isComplete) {}
