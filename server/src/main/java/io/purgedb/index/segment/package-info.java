/**
 * The index engine: memory buffers and immutable segment files. Offloaded tasks use only immutable
 * data; all other state belongs to the event loop of the worker.
 */
@NullMarked
package io.purgedb.index.segment;

import org.jspecify.annotations.NullMarked;
