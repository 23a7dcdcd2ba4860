/** Merges the rows and reductions of a view from its shards. */
package io.purgedb.coordinator.view;
