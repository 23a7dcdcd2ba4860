/**
 * Reads backups, and runs restores and deletions as jobs whose state is in the metadata.
 * Thread-safe; a future completes on the loop of a worker or of the metadata service.
 */
@NullMarked
package io.purgedb.backup;

import org.jspecify.annotations.NullMarked;
