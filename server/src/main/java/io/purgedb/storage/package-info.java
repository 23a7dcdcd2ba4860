/**
 * The durable state of the shard copies of one worker: documents, purge log and checkpoints. It
 * knows nothing of nodes or quorums. Every call and every future completion runs on the event loop
 * of the worker, which never blocks on the disk.
 */
@NullMarked
package io.purgedb.storage;

import org.jspecify.annotations.NullMarked;
