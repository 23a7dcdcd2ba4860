/**
 * Keeps a standby of a database in the peer cluster, and promotes it. One node of the primary
 * pushes the changes in <em>passes</em>; the standby stores the checkpoint. All classes are
 * thread-safe.
 */
@NullMarked
package io.purgedb.standby;

import org.jspecify.annotations.NullMarked;
