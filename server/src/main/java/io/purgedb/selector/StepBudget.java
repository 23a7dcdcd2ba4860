package io.purgedb.selector;

import io.purgedb.model.DatabaseException;

/** Limits the work of one selector on one document. A step tests one condition on one value. */
public final class StepBudget {
  private static final long MAX_STEP_COUNT = 100_000_000;

  private static final long STEPS_PER_CHECK = 1024;
  private static final ScopedValue<Runnable> CHECK_NOT_CANCELLED = ScopedValue.newInstance();

  private final Runnable checkNotCancelled;
  private long remainingCount;
  private long nextCheckCount;

  private StepBudget(long stepCount, Runnable checkNotCancelled) {
    this.checkNotCancelled = checkNotCancelled;
    remainingCount = stepCount;
    nextCheckCount = stepCount - STEPS_PER_CHECK;
  }

  /**
   * Runs {@code task}, whose matches end as soon as {@code checkNotCancelled} throws. Those of an
   * exact selector do not.
   */
  public static void runCancellable(Runnable checkNotCancelled, Runnable task) {
    ScopedValue.where(CHECK_NOT_CANCELLED, checkNotCancelled).run(task);
  }

  static StepBudget createLimited() {
    return new StepBudget(MAX_STEP_COUNT, CHECK_NOT_CANCELLED.orElse(() -> {}));
  }

  static StepBudget createUnlimited() {
    return new StepBudget(Long.MAX_VALUE, () -> {});
  }

  /** Throws status 400 if fewer than {@code stepCount} steps remain. */
  void consumeSteps(long stepCount) {
    remainingCount -= stepCount;
    if (remainingCount < 0) {
      throw DatabaseException.createBadRequest(
          "The selector needs more than " + MAX_STEP_COUNT + " steps for one document.");
    }
    if (remainingCount <= nextCheckCount) {
      checkCancellation();
    }
  }

  void checkCancellation() {
    nextCheckCount = remainingCount - STEPS_PER_CHECK;
    checkNotCancelled.run();
  }
}
