package io.purgedb.index.view;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.model.DatabaseException;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Defers reductions that depend on each other, so that a {@link Reducer} gets few, large batches.
 * It limits the size of each reduction, and of those that are combined at once.
 */
public final class ReductionPlan {
  /** A value that exists at the latest after the next {@link #computePending}. */
  record Reduction(int height, CompletableFuture<byte[]> value) {
    static Reduction createComputed(byte[] value) {
      return new Reduction(0, completedFuture(value));
    }
  }

  private record Step(List<ViewRow> rows, List<Reduction> parts, Reduction result) {}

  private static final int MAX_PENDING_BYTES = 512 << 10;
  private static final int MAX_REDUCTION_BYTES = 1 << 20;

  private final Reducer reducer;
  private final SortedMap<Integer, List<Step>> stepsByHeight = new TreeMap<>();
  private long pendingBytes;

  ReductionPlan(Reducer reducer) {
    this.reducer = reducer;
  }

  /** Returns the combination of each list of {@code reductionsByGroup}. It may block. */
  public static List<byte[]> combineGroups(List<List<byte[]>> reductionsByGroup, Reducer reducer) {
    ReductionPlan plan = new ReductionPlan(reducer);
    List<Reduction> results = new ArrayList<>();
    for (List<byte[]> reductions : reductionsByGroup) {
      List<Reduction> parts = new ArrayList<>();
      for (byte[] reduction : reductions) {
        parts.add(Reduction.createComputed(reduction));
        plan.combineIfLarge(parts);
      }
      results.add(plan.combineReductions(parts));
    }
    plan.computePending();
    return results.stream().map(result -> result.value.resultNow()).toList();
  }

  public static DatabaseException createOverflowError(
      String subject, long sizeBytes, long maxBytes) {
    return new DatabaseException(
        500,
        "reduce_overflow_error",
        "%s has %d bytes, and the limit is %d. Emit its members as keys, and use `group`."
            .formatted(subject, sizeBytes, maxBytes));
  }

  /**
   * Replaces {@code parts} by their combination, if their values exceed the size of two reductions.
   */
  void combineIfLarge(List<Reduction> parts) {
    long sizeBytes = 0;
    for (Reduction part : parts) {
      sizeBytes += part.value.isDone() ? part.value.resultNow().length : 0;
    }
    if (sizeBytes > 2 * MAX_REDUCTION_BYTES) {
      Reduction combined = combineReductions(parts);
      computePending();
      parts.clear();
      parts.add(combined);
    }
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
        if (values.get(index).length > MAX_REDUCTION_BYTES) {
          throw createOverflowError("A reduction", values.get(index).length, MAX_REDUCTION_BYTES);
        }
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
