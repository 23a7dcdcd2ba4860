/** The change feed of a database. */
@NullMarked
package io.purgedb.coordinator.changes;

import org.jspecify.annotations.NullMarked;
