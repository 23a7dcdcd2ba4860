/**
 * The cluster's side of backup and restore. The commands drive both, one bounded request at a time.
 * Thread-safe; a future completes on the loop of a worker or of the metadata service.
 */
@NullMarked
package io.purgedb.coordinator.backup;

import org.jspecify.annotations.NullMarked;
