/**
 * A checksummed record log with group commit, on pre-written and recycled segment files. It knows
 * nothing of documents. A <em>position</em> is a byte offset in the log; it only grows, and records
 * may span files. {@link io.purgedb.storage.log.Log} and {@link
 * io.purgedb.storage.log.LogSegmentFiles} belong to one event loop; the other classes block, and
 * run at start-up or on offload threads.
 */
@NullMarked
package io.purgedb.storage.log;

import org.jspecify.annotations.NullMarked;
