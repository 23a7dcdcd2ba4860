/**
 * Simulated implementations of the runtime and network interfaces. Everything runs on the thread
 * that calls {@link io.purgedb.testing.Scheduler}, and all randomness derives from its seed.
 */
package io.purgedb.testing;
