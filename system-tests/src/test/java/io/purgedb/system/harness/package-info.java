/**
 * Starts node processes through {@code bin/purgedb}, injects process faults and sends requests to
 * them. Confined to the test thread.
 */
@NullMarked
package io.purgedb.system.harness;

import org.jspecify.annotations.NullMarked;
