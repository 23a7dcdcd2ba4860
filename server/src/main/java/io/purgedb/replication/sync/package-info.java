/**
 * Anti-entropy, barriers, recovery, reseed, moves and checkpoint expiry. Everything runs on the
 * event loop of the worker.
 */
@NullMarked
package io.purgedb.replication.sync;

import org.jspecify.annotations.NullMarked;
