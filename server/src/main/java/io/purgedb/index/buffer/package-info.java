/** The memory buffers of an index, which hold documents until their flush. No I/O. */
@NullMarked
package io.purgedb.index.buffer;

import org.jspecify.annotations.NullMarked;
