/** The search workload: every class of query, checked and timed against an embedded Lucene. */
@NullMarked
package io.purgedb.bench.search;

import org.jspecify.annotations.NullMarked;
