/**
 * The in-memory indexes of one shard copy, in chunked primitive arrays, so that growth never copies
 * a whole index. They do no I/O and belong to one event loop.
 */
@NullMarked
package io.purgedb.storage.table;

import org.jspecify.annotations.NullMarked;
