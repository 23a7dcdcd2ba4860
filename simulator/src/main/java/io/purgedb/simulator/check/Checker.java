package io.purgedb.simulator.check;

import io.purgedb.simulator.cluster.SimulatedCopy;
import io.purgedb.simulator.history.HistoryListener;
import java.util.List;

/** Checks one invariant against responses, the state of the copies, or both. */
interface Checker extends HistoryListener {
  /** Runs periodically, with the copies of all running nodes. It must not change them. */
  default void checkCopies(List<SimulatedCopy> copies) {}

  /** Runs after the faults and clients have stopped. It may run the scheduler. */
  default void checkFinalState() {}
}
