/** Plans {@code _find} queries and merges their results. */
@NullMarked
package io.purgedb.coordinator.find;

import org.jspecify.annotations.NullMarked;
