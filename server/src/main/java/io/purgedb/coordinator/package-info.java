/**
 * Turns client requests into quorum operations on shard copies. A document request runs on the
 * worker that owns its shard; a query fans out to all workers.
 */
@NullMarked
package io.purgedb.coordinator;

import org.jspecify.annotations.NullMarked;
