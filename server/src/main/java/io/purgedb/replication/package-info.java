/**
 * The shard copies of one worker as members of their replica sets: they answer quorum messages,
 * admit edits, run anti-entropy, and recover or reseed. Everything runs on the event loop of the
 * worker.
 */
@NullMarked
package io.purgedb.replication;

import org.jspecify.annotations.NullMarked;
