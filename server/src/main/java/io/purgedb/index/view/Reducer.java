package io.purgedb.index.view;

import java.util.List;

/** Reduces rows to JSON values, and such values to one. */
public interface Reducer {
  /** Either rows, or earlier reductions. The other list is empty. */
  record Input(List<ViewRow> rows, List<byte[]> reductions) {}

  /** Returns the reduction of each of {@code inputs}. A JavaScript reducer blocks. */
  List<byte[]> reduceInputs(List<Input> inputs);

  /** Returns what a client sees of the complete reduction of a group. */
  default byte[] finishReduction(byte[] reduction) {
    return reduction;
  }
}
