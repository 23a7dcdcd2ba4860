package io.purgedb.bench.workload;

import io.purgedb.bench.check.Operation;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Visits slots [{@code startSlot}, {@code endSlot}) once, in ranges of {@code rangeSize}. */
public final class SlotSweep implements OperationSource {
  /** Emits the operations, if any, for slots [{@code startSlot}, {@code endSlot}). */
  @FunctionalInterface
  interface RangeVisitor {
    void visitRange(int startSlot, int endSlot, Consumer<Operation> output);
  }

  private final Queue<Operation> operations = new ArrayDeque<>();
  private final int startSlot;
  private final int endSlot;
  private final int rangeSize;
  private final RangeVisitor visitor;
  private int nextSlot;

  SlotSweep(int startSlot, int endSlot, int rangeSize, RangeVisitor visitor) {
    this.startSlot = startSlot;
    this.endSlot = endSlot;
    this.rangeSize = rangeSize;
    this.visitor = visitor;
    this.nextSlot = startSlot;
  }

  @Override
  public synchronized @Nullable Operation createOperation(RandomGenerator random, long nowNanos) {
    while (operations.isEmpty() && nextSlot < endSlot) {
      int rangeStart = nextSlot;
      nextSlot = Math.min(rangeStart + rangeSize, endSlot);
      visitor.visitRange(rangeStart, nextSlot, operations::add);
    }
    return operations.poll();
  }

  public synchronized int getVisitedCount() {
    return nextSlot - startSlot;
  }

  public int getSlotCount() {
    return endSlot - startSlot;
  }
}
