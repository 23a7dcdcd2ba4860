/**
 * Runs MicroRaft on an event loop, with a durable store, a transport over {@link
 * io.purgedb.transport.Rpc}, and recovery of a voter whose disk is not provably current. Operations
 * and snapshots are opaque bytes. Every object belongs to one event loop.
 */
@NullMarked
package io.purgedb.cluster.raft;

import org.jspecify.annotations.NullMarked;
