/**
 * The {@link io.purgedb.storage.Store} on a record log: record contents, recovery, erasure,
 * compaction and snapshots. All state belongs to one event loop; offloaded tasks receive only
 * positions and buffers.
 */
@NullMarked
package io.purgedb.storage.segment;

import org.jspecify.annotations.NullMarked;
