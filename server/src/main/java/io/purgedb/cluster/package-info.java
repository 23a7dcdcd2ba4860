/**
 * Cluster metadata: membership, placement and databases, replicated by a Raft group and cached
 * durably on every node. The records are immutable and may be shared between threads.
 */
@NullMarked
package io.purgedb.cluster;

import org.jspecify.annotations.NullMarked;
