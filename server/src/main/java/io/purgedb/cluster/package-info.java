/**
 * Cluster metadata: membership, placement and databases, replicated by a Raft group and cached
 * durably on every node. The records are immutable and may be shared between threads. {@link
 * io.purgedb.cluster.MetadataService} is thread-safe; everything behind it belongs to the metadata
 * event loop, and uses the method ids 64 to 69 on its own network channel.
 */
@NullMarked
package io.purgedb.cluster;

import org.jspecify.annotations.NullMarked;
