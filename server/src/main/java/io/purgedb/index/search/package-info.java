/** Evaluates text queries and range scans on the buffers and segments of an index. */
@NullMarked
package io.purgedb.index.search;

import org.jspecify.annotations.NullMarked;
