/** Keeps the index definitions in the metadata equal to the design documents. */
@NullMarked
package io.purgedb.coordinator.design;

import org.jspecify.annotations.NullMarked;
