package io.purgedb.replication.copy;

import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.ShardId;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.SingleFlight;
import io.purgedb.runtime.scheduler.WorkClass;
import io.purgedb.transport.Rpc;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** What the operations of one worker share. */
public final class QuorumContext {
  /** The observed latency of one type of call in one work class. */
  public record Hop(HedgeTimer timer, ResponseTimes responseTimes) {}

  /** A restored database has the document keys of the one that it replaces, in other shards. */
  public record RepairKey(ShardId shard, DocumentKey key) {}

  /** With these hedge delays, a read that is hedged on either hop can still finish within 50 ms. */
  private static final long TARGET_QUORUM_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(14);

  private static final long TARGET_FORWARDING_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(22);

  /** The other work classes have no latency limit, and queue for longer. */
  private static final long TARGET_NON_READ_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final EventLoop loop;
  private final Rpc rpc;
  private final RetryPolicy retryPolicy;
  private final Map<WorkClass, Hop> quorumHops;
  private final Map<WorkClass, Hop> forwardingHops;
  private final Map<WorkClass, SingleFlight<RepairKey, Document>> repairsByClass =
      new EnumMap<>(WorkClass.class);

  public QuorumContext(EventLoop loop, Rpc rpc, RetryPolicy retryPolicy) {
    this.loop = loop;
    this.rpc = rpc;
    this.retryPolicy = retryPolicy;
    quorumHops = createHops(loop, TARGET_QUORUM_DELAY_NANOS);
    forwardingHops = createHops(loop, TARGET_FORWARDING_DELAY_NANOS);
  }

  private static Map<WorkClass, Hop> createHops(EventLoop loop, long targetReadDelayNanos) {
    Map<WorkClass, Hop> hops = new EnumMap<>(WorkClass.class);
    for (WorkClass workClass : WorkClass.values()) {
      long targetDelayNanos =
          workClass == WorkClass.READ ? targetReadDelayNanos : TARGET_NON_READ_DELAY_NANOS;
      hops.put(
          workClass,
          new Hop(new HedgeTimer(loop, targetDelayNanos), new ResponseTimes(loop.getNanos())));
    }
    return hops;
  }

  public EventLoop loop() {
    return loop;
  }

  public Rpc rpc() {
    return rpc;
  }

  public RetryPolicy retryPolicy() {
    return retryPolicy;
  }

  /** Returns the timer of {@link #getQuorumHop}. */
  public HedgeTimer hedgeTimer() {
    return getQuorumHop().timer();
  }

  /** Returns the hop of calls that one copy answers by itself, for the current work class. */
  public Hop getQuorumHop() {
    return Objects.requireNonNull(quorumHops.get(loop.getWorkClass()));
  }

  /** Returns the hop of calls for which a copy asks its peers, for the current work class. */
  public Hop getForwardingHop() {
    return Objects.requireNonNull(forwardingHops.get(loop.getWorkClass()));
  }

  /** Returns the read repairs of the current work class. */
  public SingleFlight<RepairKey, Document> getRepairs() {
    return repairsByClass.computeIfAbsent(loop.getWorkClass(), _ -> new SingleFlight<>());
  }

  /**
   * Passes the outcome of {@code future} to one of the callbacks. Any exception other than a {@link
   * DatabaseException} from {@code future} is a defect and stops the node, where a plain stage
   * would hide it.
   */
  public <T> void handleOutcome(
      CompletableFuture<T> future, Consumer<T> onSuccess, Consumer<DatabaseException> onFailure) {
    future.whenComplete(
        (value, failure) -> {
          try {
            if (failure == null) {
              onSuccess.accept(value);
            } else if (DatabaseException.unwrap(failure) instanceof DatabaseException error) {
              onFailure.accept(error);
            } else {
              loop.halt(failure);
            }
          } catch (RuntimeException defect) {
            loop.halt(defect);
          }
        });
  }
}
