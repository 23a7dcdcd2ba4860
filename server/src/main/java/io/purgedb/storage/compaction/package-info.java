/** Reclaims the space of obsolete log records. It runs on the event loop of its store. */
@NullMarked
package io.purgedb.storage.compaction;

import org.jspecify.annotations.NullMarked;
