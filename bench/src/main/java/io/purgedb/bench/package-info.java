/**
 * The load generator command. The main thread runs the phases in order and prints the results;
 * event loop threads send the requests.
 */
@NullMarked
package io.purgedb.bench;

import org.jspecify.annotations.NullMarked;
