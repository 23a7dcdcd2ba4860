/**
 * The operation sequence of each phase. A source is shared by all event loops and is thread-safe.
 */
@NullMarked
package io.purgedb.bench.workload;

import org.jspecify.annotations.NullMarked;
