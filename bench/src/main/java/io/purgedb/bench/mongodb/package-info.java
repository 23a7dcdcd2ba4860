/**
 * The workload on MongoDB, for comparisons. Each request runs on a virtual thread, and its response
 * returns to the connection's event loop.
 */
@NullMarked
package io.purgedb.bench.mongodb;

import org.jspecify.annotations.NullMarked;
