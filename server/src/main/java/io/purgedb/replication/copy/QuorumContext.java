package io.purgedb.replication.copy;

import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.ShardId;
import io.purgedb.runtime.Callback;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.Futures;
import io.purgedb.runtime.SingleFlight;
import io.purgedb.runtime.scheduler.WorkClass;
import io.purgedb.transport.HedgePolicy;
import io.purgedb.transport.PeerHealth;
import io.purgedb.transport.Rpc;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** What the operations of one worker share. */
public final class QuorumContext {
  /** A restored database has the document keys of the one that it replaces, in other shards. */
  public record RepairKey(ShardId shard, DocumentKey key) {}

  /** With these hedge delays, a read that is hedged on either hop can still finish within 50 ms. */
  private static final Duration TARGET_QUORUM_DELAY = Duration.ofMillis(14);

  private static final Duration TARGET_FORWARDING_DELAY = Duration.ofMillis(22);

  /** The other work classes have no latency limit, and queue for longer. */
  private static final Duration TARGET_NON_READ_DELAY = Duration.ofMillis(50);

  private final EventLoop loop;
  private final Rpc rpc;
  private final RetryPolicy retryPolicy;
  private final BooleanSupplier hasLevel7;
  private final Map<WorkClass, PeerHealth> quorumHealthByClass;
  private final Map<WorkClass, PeerHealth> forwardingHealthByClass;
  private final Map<WorkClass, SingleFlight<RepairKey, Document>> repairsByClass =
      new EnumMap<>(WorkClass.class);

  public QuorumContext(
      EventLoop loop, Rpc rpc, RetryPolicy retryPolicy, BooleanSupplier hasLevel7) {
    this.hasLevel7 = hasLevel7;
    this.loop = loop;
    this.rpc = rpc;
    this.retryPolicy = retryPolicy;
    quorumHealthByClass = createHealthByClass(rpc, TARGET_QUORUM_DELAY);
    forwardingHealthByClass = createHealthByClass(rpc, TARGET_FORWARDING_DELAY);
  }

  private static Map<WorkClass, PeerHealth> createHealthByClass(Rpc rpc, Duration targetReadDelay) {
    Map<WorkClass, PeerHealth> healthByClass = new EnumMap<>(WorkClass.class);
    for (WorkClass workClass : WorkClass.values()) {
      Duration targetDelay = workClass == WorkClass.READ ? targetReadDelay : TARGET_NON_READ_DELAY;
      healthByClass.put(workClass, new PeerHealth(rpc, HedgePolicy.createAdaptive(targetDelay)));
    }
    return healthByClass;
  }

  public EventLoop loop() {
    return loop;
  }

  public Rpc rpc() {
    return rpc;
  }

  /** Returns whether the cluster has feature level 7. */
  public boolean hasLevel7() {
    return hasLevel7.getAsBoolean();
  }

  public RetryPolicy retryPolicy() {
    return retryPolicy;
  }

  /**
   * Returns the observations of calls that one copy answers by itself, for the current work class.
   */
  public PeerHealth getQuorumHealth() {
    return Objects.requireNonNull(quorumHealthByClass.get(loop.getWorkClass()));
  }

  /**
   * Returns the observations of calls for which a copy asks its peers, for the current work class.
   */
  public PeerHealth getForwardingHealth() {
    return Objects.requireNonNull(forwardingHealthByClass.get(loop.getWorkClass()));
  }

  /** Returns the read repairs of the current work class. */
  public SingleFlight<RepairKey, Document> getRepairs() {
    return repairsByClass.computeIfAbsent(loop.getWorkClass(), _ -> new SingleFlight<>());
  }

  /** See {@link Futures#attachCallback}. */
  public <T> void handleOutcome(
      CompletableFuture<T> future, Consumer<T> onSuccess, Consumer<DatabaseException> onFailure) {
    Futures.attachCallback(loop, future, Callback.create(onSuccess, onFailure));
  }
}
