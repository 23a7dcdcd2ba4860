/**
 * Erasure rules: what an order leaves in each shard, and how a leaf is tested against it. No I/O.
 */
@NullMarked
package io.purgedb.rule;

import org.jspecify.annotations.NullMarked;
