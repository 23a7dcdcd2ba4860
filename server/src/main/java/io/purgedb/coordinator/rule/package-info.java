/** The operations that orders, backups and restores run on the rules of a shard. Thread-safe. */
@NullMarked
package io.purgedb.coordinator.rule;

import org.jspecify.annotations.NullMarked;
