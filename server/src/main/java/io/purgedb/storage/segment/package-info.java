/**
 * The {@link io.purgedb.storage.Store} on a record log: its copies, recovery, registry maintenance
 * and snapshots. All state belongs to one event loop; offloaded tasks receive only positions and
 * buffers.
 */
@NullMarked
package io.purgedb.storage.segment;

import org.jspecify.annotations.NullMarked;
