/** Reads documents by id range or id list, in batches of bounded size. */
@NullMarked
package io.purgedb.coordinator.range;

import org.jspecify.annotations.NullMarked;
