/**
 * Obtains one answer for each shard of a query. A result completes on the event loop of any worker.
 */
@NullMarked
package io.purgedb.coordinator.fanout;

import org.jspecify.annotations.NullMarked;
