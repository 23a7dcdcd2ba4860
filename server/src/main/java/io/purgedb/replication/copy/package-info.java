/**
 * The state of the local shard copies, their peers and their replica sets. Everything runs on the
 * event loop of the worker.
 */
@NullMarked
package io.purgedb.replication.copy;

import org.jspecify.annotations.NullMarked;
