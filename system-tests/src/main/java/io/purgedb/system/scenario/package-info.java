/**
 * The commands of bin/scenario. Each runs on the calling thread, starts its own clients, and throws
 * an AssertionError if a condition fails.
 */
@NullMarked
package io.purgedb.system.scenario;

import org.jspecify.annotations.NullMarked;
