package io.purgedb.index.view;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Defers reductions that depend on each other, so that a {@link Reducer} gets few, large batches.
 */
final class ReductionPlan {
  /** A value that exists at the latest after the next {@link #computePending}. */
  record Reduction(int height, CompletableFuture<byte[]> value) {
    static Reduction createComputed(byte[] value) {
      return new Reduction(0, completedFuture(value));
    }
  }

  private record Step(List<ViewRow> rows, List<Reduction> parts, Reduction result) {}

  private static final int MAX_PENDING_BYTES = 512 << 10;

  private final Reducer reducer;
  private final SortedMap<Integer, List<Step>> stepsByHeight = new TreeMap<>();
  private long pendingBytes;

  ReductionPlan(Reducer reducer) {
    this.reducer = reducer;
  }

  Reduction reduceRows(List<ViewRow> rows) {
    Reduction result = addStep(rows, List.of(), 0);
    rows.forEach(row -> pendingBytes += row.getSizeBytes());
    if (pendingBytes > MAX_PENDING_BYTES) {
      computePending();
    }
    return result;
  }

  Reduction combineReductions(List<Reduction> parts) {
    return parts.size() == 1
        ? parts.getFirst()
        : addStep(
            List.of(), parts, 1 + parts.stream().mapToInt(Reduction::height).max().orElseThrow());
  }

  void computePending() {
    for (List<Step> steps : stepsByHeight.values()) {
      List<byte[]> values =
          reducer.reduceInputs(steps.stream().map(ReductionPlan::createInput).toList());
      for (int index = 0; index < steps.size(); index++) {
        steps.get(index).result.value.complete(values.get(index));
      }
    }
    stepsByHeight.clear();
    pendingBytes = 0;
  }

  private Reduction addStep(List<ViewRow> rows, List<Reduction> parts, int height) {
    Reduction result = new Reduction(height, new CompletableFuture<>());
    stepsByHeight
        .computeIfAbsent(height, _ -> new ArrayList<>())
        .add(new Step(rows, parts, result));
    return result;
  }

  private static Reducer.Input createInput(Step step) {
    return new Reducer.Input(
        step.rows, step.parts.stream().map(part -> part.value.resultNow()).toList());
  }
}
