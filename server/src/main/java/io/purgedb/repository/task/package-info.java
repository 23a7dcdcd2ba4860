/**
 * The work of a repository's backup or restore on one shard, which the command or a node runs. A
 * task blocks its thread. It gets the key of one table, and never that of the manifest.
 */
@NullMarked
package io.purgedb.repository.task;

import org.jspecify.annotations.NullMarked;
