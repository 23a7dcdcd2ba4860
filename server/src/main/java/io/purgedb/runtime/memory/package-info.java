/** The node's memory budget, which all event loops share. No I/O. */
@NullMarked
package io.purgedb.runtime.memory;

import org.jspecify.annotations.NullMarked;
