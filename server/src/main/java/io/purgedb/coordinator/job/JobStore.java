package io.purgedb.coordinator.job;

import java.util.concurrent.CompletableFuture;

/** The durable state of one job. */
public interface JobStore<S> {
  /** The current state, and a token that exceeds those of all former owners. */
  record Ownership<S>(S state, long fencingToken) {}

  /** Makes the caller the owner. Fails with status 404 if the job no longer exists. */
  CompletableFuture<Ownership<S>> acquireOwnership();

  /**
   * Stores {@code state}, with which the next owner then starts. Fails with status 409 if {@code
   * fencingToken} is no longer the owner's.
   */
  CompletableFuture<?> saveState(S state, long fencingToken);
}
