/**
 * The checkers of the invariants. Each throws an {@link
 * io.purgedb.simulator.history.InvariantViolation}. Single-threaded.
 */
package io.purgedb.simulator.check;
