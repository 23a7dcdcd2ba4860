package io.purgedb.selector;

import io.purgedb.model.DatabaseException;

/** Limits the work of one selector on one document. A step tests one condition on one value. */
public final class StepBudget {
  private static final long MAX_STEP_COUNT = 100_000_000;

  private long remainingCount;

  private StepBudget(long stepCount) {
    remainingCount = stepCount;
  }

  static StepBudget createLimited() {
    return new StepBudget(MAX_STEP_COUNT);
  }

  static StepBudget createUnlimited() {
    return new StepBudget(Long.MAX_VALUE);
  }

  /** Throws status 400 if fewer than {@code stepCount} steps remain. */
  void consumeSteps(long stepCount) {
    remainingCount -= stepCount;
    if (remainingCount < 0) {
      throw DatabaseException.createBadRequest(
          "The selector needs more than " + MAX_STEP_COUNT + " steps for one document.");
    }
  }
}
