/** Stores and reads the erasure rules of a shard on its copies. Runs on the shard's worker. */
@NullMarked
package io.purgedb.replication.rule;

import org.jspecify.annotations.NullMarked;
