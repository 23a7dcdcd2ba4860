/**
 * The full-text indexes and the id-order index of each shard copy. {@link
 * io.purgedb.index.IndexManager} is the entry point.
 *
 * <p>An {@code IndexFeeder} reads a copy's changes, keeps the purge checkpoint and drives an {@code
 * IndexConsumer}. That consumer is a member of a {@code SegmentIndex}: a memory buffer and
 * immutable sorted segment files, which several copies may share. Every call and every future
 * completion runs on the worker's event loop. Offloaded tasks use only immutable data, or data that
 * the loop leaves alone until they finish.
 */
@NullMarked
package io.purgedb.index;

import org.jspecify.annotations.NullMarked;
