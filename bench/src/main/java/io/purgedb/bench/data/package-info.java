/**
 * Synthetic documents. A body is a function of its id and revision generation, so no body is
 * stored. Every class is immutable and thread-safe.
 */
@NullMarked
package io.purgedb.bench.data;

import org.jspecify.annotations.NullMarked;
