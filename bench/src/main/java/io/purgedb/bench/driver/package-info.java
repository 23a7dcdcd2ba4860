/**
 * The protocol-independent interface to a database. A connection and its listener are confined to
 * one event loop.
 */
@NullMarked
package io.purgedb.bench.driver;

import org.jspecify.annotations.NullMarked;
