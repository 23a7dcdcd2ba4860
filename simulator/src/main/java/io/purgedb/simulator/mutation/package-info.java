/**
 * Evidence that the tests can fail: each {@link io.purgedb.simulator.mutation.RemovedRule} edits a
 * copy of the server's source, which is compiled in memory and never shipped.
 */
package io.purgedb.simulator.mutation;
