package io.purgedb.simulator.history;

/** Receives each event after the {@link History} has recorded it. */
public interface HistoryListener {
  default void onEditStart(EditRequest request) {}

  default void onEditResponse(EditRequest request) {}

  default void onObservation(Observation observation) {}
}
