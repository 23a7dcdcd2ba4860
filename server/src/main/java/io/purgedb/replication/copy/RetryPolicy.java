package io.purgedb.replication.copy;

import io.purgedb.model.DatabaseException;
import io.purgedb.model.ShardId;
import io.purgedb.runtime.Backoff;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.scheduler.WorkClass;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/** Decides whether and when a quorum operation tries again. */
public final class RetryPolicy {
  /** How long an operation waits while most of its shard's nodes are unreachable. */
  private static final long NO_QUORUM_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** How long it waits once they have been so for seconds: enough for one more ping to return. */
  private static final long PROBE_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(30);

  /** Younger operations retry because of contention or a failover, and need no budget. */
  private static final long LATE_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final Backoff BACKOFF = new Backoff(Duration.ofMillis(1), Duration.ofMillis(200));

  private final EventLoop loop;
  private final long timeoutNanos;
  private final Predicate<ShardId> isShardDropped;

  public RetryPolicy(EventLoop loop, ReplicationConfig config, Predicate<ShardId> isShardDropped) {
    this.isShardDropped = isShardDropped;
    this.loop = loop;
    this.timeoutNanos = config.requestTimeout().toNanos();
  }

  /**
   * Runs {@code attempt} after a random backoff that grows with the operation's age, or fails
   * {@code result} with status 503 and the reason of {@code cause} if the operation has timed out,
   * or the shard was dropped or has no {@link RetryBudget} left.
   */
  public void retry(
      ReplicaSet replicaSet,
      long startNanos,
      DatabaseException cause,
      CompletableFuture<?> result,
      Runnable attempt) {
    long ageNanos = loop.getNanos() - startNanos;
    long remainingNanos = getTimeoutNanos(replicaSet) - ageNanos;
    if (remainingNanos <= 0 || isShardDropped.test(replicaSet.getShard())) {
      result.completeExceptionally(
          DatabaseException.createUnavailable(
              Refusals.isBlocked(cause)
                  ? cause.getReason()
                  : "Shard " + replicaSet.getShard() + " has no quorum. " + cause.getReason()));
    } else if (ageNanos > LATE_RETRY_NANOS
        && !isBulk()
        && !replicaSet.retryBudget.tryAcquirePermit(loop.getNanos())) {
      result.completeExceptionally(Refusals.createOverloaded(replicaSet.getShard(), cause));
    } else {
      long backoffNanos = BACKOFF.computeDelayNanos(ageNanos);
      loop.schedule(Math.min(loop.getRandom().nextLong(backoffNanos), remainingNanos), attempt);
    }
  }

  /**
   * Returns whether the current operation belongs to a bulk request. Those wait out an overload:
   * their windows bound the retries, and one refusal would make the client resend a whole batch.
   */
  public boolean isBulk() {
    return loop.getWorkClass() == WorkClass.BULK;
  }

  private long getTimeoutNanos(ReplicaSet replicaSet) {
    if (replicaSet.hasReachableQuorum() || replicaSet.mayRegainQuorum()) {
      return timeoutNanos;
    }
    return Math.min(
        timeoutNanos, replicaSet.isMajorityDown() ? PROBE_TIMEOUT_NANOS : NO_QUORUM_TIMEOUT_NANOS);
  }
}
