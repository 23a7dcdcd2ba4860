/**
 * Requests that involve many shards: {@code _all_docs}, {@code _changes}, search, database
 * information and compaction, and the index definitions that design documents imply.
 *
 * <p>{@link io.purgedb.coordinator.query.QueryService} is thread-safe. It passes a query to every
 * local worker, whose router picks one copy for each of the worker's shards and sends one message
 * to each chosen node. There the responder awaits a barrier, evaluates the query, and answers once
 * what it read is synced. Routers, responders and evaluators belong to the event loop of their
 * worker; a result completes on the loop of any worker. A set of shards is a {@link
 * java.util.BitSet} of shard indexes, which is never changed once it is passed on.
 */
@NullMarked
package io.purgedb.coordinator.query;

import org.jspecify.annotations.NullMarked;
