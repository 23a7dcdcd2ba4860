/**
 * Connection pools, open- and closed-loop scheduling, retries and latency recording. Each worker is
 * confined to one event loop; the main thread collects its measurements.
 */
@NullMarked
package io.purgedb.bench.engine;

import org.jspecify.annotations.NullMarked;
