/**
 * A copy's side of each query: it awaits a barrier, evaluates the query, and answers once what it
 * read is synced. Everything runs on the event loop of the worker.
 */
@NullMarked
package io.purgedb.shard;

import org.jspecify.annotations.NullMarked;
