/**
 * Quorum reads, read repair and the admission of edits. Everything runs on the event loop of the
 * worker.
 */
@NullMarked
package io.purgedb.replication.quorum;

import org.jspecify.annotations.NullMarked;
