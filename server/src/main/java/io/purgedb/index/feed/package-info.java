/**
 * Feeds a copy's synced changes to its indexes, and keeps their purge checkpoints. Everything runs
 * on the event loop of the worker.
 */
@NullMarked
package io.purgedb.index.feed;

import org.jspecify.annotations.NullMarked;
