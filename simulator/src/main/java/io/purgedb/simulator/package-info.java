/**
 * Runs the production workers of a cluster on one thread, from one seed. Only {@link
 * io.purgedb.simulator.SeedBatch} starts threads, and its runs share no state.
 */
package io.purgedb.simulator;
