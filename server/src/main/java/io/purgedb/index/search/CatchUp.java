package io.purgedb.index.search;

import io.purgedb.index.feed.ManagedIndex.FedCopy;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Waits until the indexes of some copies are current. The searches that one barrier releases share
 * it, because no copy changes between them.
 */
public final class CatchUp {
  /** A copy that cannot answer is replaced by null. */
  private final List<@Nullable FedCopy> copies;

  private final List<@Nullable FedCopy> requestedCopies;
  private final long sequenceSum;
  private final CompletableFuture<List<@Nullable FedCopy>> result = new CompletableFuture<>();
  private int pendingCount = 1;

  /** Starts to wait for the elements of {@code requestedCopies} that are not null. */
  public CatchUp(List<@Nullable FedCopy> requestedCopies, long nowNanos) {
    copies = new ArrayList<>(requestedCopies);
    this.requestedCopies = requestedCopies;
    sequenceSum = sumSequences();
    for (int position = 0; position < copies.size(); position++) {
      FedCopy copy = copies.get(position);
      if (copy != null) {
        pendingCount++;
        awaitCopy(copy, position, nowNanos);
      }
    }
    countDown();
  }

  /** Returns whether this still waits for the current state of {@code otherCopies}. */
  public boolean canShare(List<@Nullable FedCopy> otherCopies) {
    return !result.isDone() && requestedCopies.equals(otherCopies) && sumSequences() == sequenceSum;
  }

  /** Completes with the requested copies, and null in place of each that cannot answer. */
  public CompletableFuture<List<@Nullable FedCopy>> getResult() {
    return result;
  }

  /** Update sequences only grow, so an equal sum means that none has changed. */
  private long sumSequences() {
    long sum = 0;
    for (FedCopy copy : requestedCopies) {
      sum += copy == null ? 0 : copy.member().copy.getUpdateSequence();
    }
    return sum;
  }

  private void awaitCopy(FedCopy copy, int position, long nowNanos) {
    copy.feeder()
        .awaitCurrent(
            true,
            nowNanos,
            refusal -> {
              if (refusal != null) {
                copies.set(position, null);
              }
              countDown();
            });
  }

  private void countDown() {
    if (--pendingCount == 0) {
      result.complete(copies);
    }
  }
}
