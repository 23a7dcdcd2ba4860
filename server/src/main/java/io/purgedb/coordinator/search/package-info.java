/** Merges the results of a text query from all shards. */
@NullMarked
package io.purgedb.coordinator.search;

import org.jspecify.annotations.NullMarked;
