/**
 * Starts node processes through {@code bin/purgedb}, injects process faults and sends requests to
 * them. Faults are injected by one thread; any thread may send requests.
 */
@NullMarked
package io.purgedb.system.harness;

import org.jspecify.annotations.NullMarked;
